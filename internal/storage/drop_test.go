package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func TestDropPartitionReleasesItsSpaceAndKeepsTheOthers(t *testing.T) {
	const pageCount, pageBytes = 100, 10_000
	directory, err := openTestDirectory(vfs.NewMem(), 1, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	engine := directory.Store.engine.(*pebbleEngine)
	listAllKeys := func() (keys []string) {
		require.NoError(t, engine.Scan(nil, func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		}))
		return keys
	}
	fillPartition := func(partition protocol.PartitionID) {
		_, _, err := directory.OpenLog(partition)
		require.NoError(t, err)
		store, err := directory.Store.OpenPartition(partition)
		require.NoError(t, err)
		items := []Item{
			{store.LocateHead(1, 1), []byte{1}}, {store.LocateManifestPage(merkle.Ref{}), []byte{1}},
			{store.LocatePage(1, chain.MapRecentChannels, merkle.Ref{}), []byte{1}},
		}
		for id := range protocol.ChainID(pageCount) {
			items = append(items, Item{store.LocatePage(id, chain.MapRecords, merkle.Ref{}), make([]byte, pageBytes)})
		}
		require.NoError(t, store.Import(items))
		require.NoError(t, store.SaveSavepoint(newSavepoint(1), nil, []merkle.Ref{{}}))
		require.NoError(t, store.Sync())
	}
	fillPartition(0)
	fillPartition(2)
	expectedKeys := listAllKeys()
	fillPartition(1)

	require.NoError(t, directory.DropPartition(1))

	require.Equal(t, expectedKeys, listAllKeys())
	storedBytes := int(engine.database.Metrics().Total().TablesSize)
	for _, size := range measureExtentFiles(t, engine.files, engine.path) {
		storedBytes += size
	}
	require.InEpsilon(t, 2*pageCount*pageBytes, storedBytes, 0.1)
	stored, err := directory.ListPartitions()
	require.NoError(t, err)
	require.Equal(t, []protocol.PartitionID{0, 2}, stored)
}
