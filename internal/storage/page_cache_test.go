package storage

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func TestOnlyVerifiedPagesOfColdChannelsAreCached(t *testing.T) {
	for kind := range chain.MapKind(chain.MapKindCount) {
		shared := NewStore(NewMemoryEngine(nil), nil)
		shared.PageCache = NewPageCache(minPageCacheBytes)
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
	require.Zero(t, NewPageCache(minPageCacheBytes-1).MeasureBytes())
	cache, page := NewPageCache(3*minPageCacheBytes/2), make([]byte, 8<<10)
	var key Key
	for index := range uint64(3 * minPageCacheBytes / len(page)) {
		binary.BigEndian.PutUint64(key[:], index)
		cache.AddPage(key, page)
	}
	require.EqualValues(t, 3*minPageCacheBytes/2, cache.MeasureBytes())
	_, hasNewest := cache.AppendPage(nil, key)
	_, hasOldest := cache.AppendPage(nil, Key{})
	require.True(t, hasNewest)
	require.False(t, hasOldest)
	require.NoError(t, cache.Close())
}

// The pages fill the ring three times, so reads run while their entries are overwritten.
func TestPageCacheReturnsOnlyThePageOfAKeyWhileItEvicts(t *testing.T) {
	const pageCount, maxPageBytes, stepsPerGoroutine = 12_000, 8 << 10, 20_000
	cache := NewPageCache(minPageCacheBytes)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random, hitCount := rand.New(rand.NewPCG(seed, 0)), 0
			for range stepsPerGoroutine {
				var key Key
				index := random.Uint64N(pageCount)
				binary.BigEndian.PutUint64(key[:], index)
				expected := bytes.Repeat(key[6:8], int(index*7919%maxPageBytes/2))
				actual, found := cache.AppendPage(nil, key)
				if !found {
					cache.AddPage(key, expected)
					continue
				}
				hitCount++
				if !bytes.Equal(expected, actual) {
					t.Errorf("page %d has other content", index)
					return
				}
			}
			assert.Greater(t, hitCount, stepsPerGoroutine/4)
		})
	}
	group.Wait()
	require.Greater(t, cache.next, 3*cache.lineCount)
	require.NoError(t, cache.Close())
}
