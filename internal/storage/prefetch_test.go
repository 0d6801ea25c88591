package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

type lookupCountingEngine struct {
	Engine
	lookupCount int
}

func (e *lookupCountingEngine) Get(key []byte) ([]byte, error) {
	e.lookupCount++
	return e.Engine.Get(key)
}

func TestPrefetchReplacesOneLookupOfEachSelectedKey(t *testing.T) {
	engine := &lookupCountingEngine{Engine: NewMemoryEngine(nil)}
	store := openTestPartition(t, engine, nil)
	locatePage := func(id protocol.ChainID, kind chain.MapKind) Key { return store.LocatePage(id, kind, merkle.Ref{}) }
	firstPage, secondPage := locatePage(1, chain.MapOutbox), locatePage(2, chain.MapRecentChannels)
	keys := []Key{store.LocateHead(1, 5), firstPage, secondPage, locatePage(2, chain.MapRecords)}
	importKeys := func() {
		for _, key := range keys {
			require.NoError(t, store.Import([]Item{{key, key[:]}}))
		}
	}
	listPrefetched := func() (prefetched []Key) {
		for _, key := range keys {
			previousCount := engine.lookupCount
			value, err := store.Read(key)
			require.NoError(t, err)
			require.Equal(t, key[:], value)
			if engine.lookupCount == previousCount {
				prefetched = append(prefetched, key)
			}
		}
		return prefetched
	}
	importKeys()
	require.NoError(t, store.StartPrefetch().LoadPages(1<<20))
	require.Equal(t, []Key{firstPage, secondPage}, listPrefetched())
	require.Empty(t, listPrefetched())

	require.NoError(t, store.StartPrefetch().LoadPages(100))
	require.Equal(t, []Key{firstPage}, listPrefetched())

	outdated := store.StartPrefetch()
	importKeys()
	require.NoError(t, outdated.LoadPages(1<<20))
	require.Empty(t, listPrefetched(), "an import can repair the values that a scan has read")
}
