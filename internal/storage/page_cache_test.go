package storage

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func TestOnlyVerifiedPagesOfColdChannelsAreCached(t *testing.T) {
	for kind := range chain.MapKind(chain.MapKindCount) {
		shared := NewStore(NewMemoryEngine(nil), nil)
		shared.PageCache = NewPageCache(pageCacheUnitBytes)
		store, err := shared.OpenPartition(0)
		require.NoError(t, err)
		ref := merkle.Ref{Hash: merkle.ComputeHash([]byte("valid"))}
		storeAndReadPage := func(data string) ([]byte, error) {
			require.NoError(t, store.engine.Write([]Mutation{{new(store.LocatePage(1, kind, ref))[:], []byte(data)}}))
			return store.ReadPage(1, kind, ref, nil)
		}
		for range 2 {
			_, err = storeAndReadPage("corrupt")
			require.ErrorIs(t, err, merkle.ErrInvalidPage)
		}
		_, err = storeAndReadPage("valid")
		require.NoError(t, err)
		data, _ := storeAndReadPage("corrupt")
		require.Equal(t, kind == chain.MapColdChannels, string(data) == "valid", kind)
		require.NoError(t, shared.PageCache.Close())
	}
}

func TestPageCacheStaysWithinItsLimit(t *testing.T) {
	require.Zero(t, NewPageCache(pageCacheUnitBytes-1).MeasureBytes())
	cache, page := NewPageCache(3*pageCacheUnitBytes/2), make([]byte, 8<<10)
	var key Key
	for index := range uint64(3 * pageCacheUnitBytes / len(page)) {
		binary.BigEndian.PutUint64(key[:], index)
		cache.AddPage(key, page)
	}
	require.EqualValues(t, pageCacheUnitBytes, cache.MeasureBytes())
	_, hasNewest := cache.AppendPage(nil, key)
	_, hasOldest := cache.AppendPage(nil, Key{})
	require.True(t, hasNewest)
	require.False(t, hasOldest)
	require.NoError(t, cache.Close())
}
