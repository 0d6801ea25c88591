package storage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func TestDeleteChannelStateReleasesItsSpaceAndKeepsTheRest(t *testing.T) {
	const chainCount, pageBytes = 40, 256 << 10
	directory, err := OpenDirectory(vfs.NewMem(), "/", Identity{}, DefaultOptions(), nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer directory.Close()
	directory.Store.PageCache = NewPageCache(minPageCacheBytes)
	var stores [2]*PartitionStore
	for partition := range stores {
		p, err := directory.Store.OpenPartition(protocol.PartitionID(partition))
		require.NoError(t, err)
		items := []Item{
			{p.LocateManifestPage(merkle.Ref{}), []byte{1}},
			{p.LocatePage(protocol.AdminChain, chain.MapKindCount, merkle.Ref{}), []byte{1}},
			{p.LocatePage(1, chain.MapRecords, merkle.Ref{}), []byte{1}},
			{p.LocatePage(protocol.AdminChain, chain.MapOutcomes, merkle.Ref{}), []byte{1}},
		}
		for id := range protocol.ChainID(chainCount) {
			items = append(items, Item{p.LocateHead(id, 1), []byte{1}})
			for _, kind := range []chain.MapKind{chain.MapColdChannels, chain.MapOutcomes} {
				items = append(items, Item{p.LocatePage(id, kind, merkle.Ref{}), make([]byte, pageBytes)})
			}
		}
		require.NoError(t, p.Import(items))
		stores[partition] = p
	}
	p := stores[0]
	listKeys := func(store *PartitionStore) []Key {
		keys, err := store.ListKeys()
		require.NoError(t, err)
		return keys
	}

	kept := []Key{p.LocatePage(protocol.AdminChain, chain.MapKindCount, merkle.Ref{}), p.LocatePage(1, chain.MapRecords, merkle.Ref{})}
	require.Equal(t, kept, p.RemoveChannelKeys(listKeys(p)))
	p.PageCache.AddPage(p.LocatePage(1, chain.MapColdChannels, merkle.Ref{}), []byte{1})
	require.NotZero(t, p.PageCache.MeasureBytes())
	for range 2 {
		require.NoError(t, p.DeleteChannelState())
	}
	require.Zero(t, p.PageCache.MeasureBytes())
	require.Equal(t, kept, listKeys(p))
	require.Len(t, listKeys(stores[1]), 4+3*chainCount)

	require.NoError(t, stores[1].DeleteChannelState())
	require.NoError(t, stores[1].Sync())
	require.Eventually(t, func() bool { return p.pebble.database.Metrics().Total().TablesSize < chainCount*pageBytes }, time.Minute, time.Millisecond)
}
