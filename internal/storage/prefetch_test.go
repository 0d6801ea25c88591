package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/chain"
	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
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
	old, early, replaced, late := store.LocateHead(1, 5), store.LocateHead(2, 300), store.LocateHead(3, 400), store.LocateHead(3, 900)
	page, recordPage := store.LocatePage(2, chain.MapChannels, merkle.Ref{}), store.LocatePage(2, chain.MapRecords, merkle.Ref{})
	keys := []Key{old, early, replaced, late, page, recordPage}
	importKeys := func() {
		for _, key := range keys {
			require.NoError(t, store.Import([]Item{{key, key[:]}}))
		}
	}
	loadValues := func(prefetch *Prefetch, maxBytes int) {
		isCurrent := func(id protocol.ChainID, height protocol.BatchHeight) bool { return id != 3 || height != 400 }
		require.NoError(t, prefetch.LoadValues(300, 900, isCurrent, maxBytes))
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
	loadValues(store.StartPrefetch(), 1<<20)
	require.Equal(t, []Key{early, late, page}, listPrefetched())
	require.Empty(t, listPrefetched())

	loadValues(store.StartPrefetch(), 100)
	require.Equal(t, []Key{late}, listPrefetched())

	outdated := store.StartPrefetch()
	importKeys()
	loadValues(outdated, 1<<20)
	require.Empty(t, listPrefetched(), "an import can repair the values that a scan has read")
}
