package history

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// delayedStore answers each read after delay.
type delayedStore struct {
	memoryStore
	delay time.Duration
}

func newDelayedStore() *delayedStore {
	return &delayedStore{memoryStore: memoryStore{parts: map[string][]byte{}}}
}

func (s *delayedStore) ReadIndexPart(ctx context.Context, partition protocol.PartitionID, name string, offset, length int64) ([]byte, error) {
	select {
	case <-time.After(s.delay):
		return s.memoryStore.ReadIndexPart(ctx, partition, name, offset, length)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestUnresponsiveStoreDelaysOnlyOneRead(t *testing.T) {
	const batchCount = 3 * partBatches
	a, first := newTestArchive(t, generateBatches(batchCount, 1)), newDelayedStore()
	a.config.Stores = []PartStore{first, a.store}
	a.restartIndex()
	a.advanceIndex(allSteps)
	synctest.Test(t, func(t *testing.T) {
		a.t, first.delay = t, 30*time.Second
		start := time.Now()
		a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
		require.LessOrEqual(t, time.Since(start), time.Second)

		a.store.isFailing = true // The slow store is still read if no other answers.
		a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
	})
}

func TestSlowStoresAreNotAskedTwice(t *testing.T) {
	const batchCount = 3 * partBatches
	a, first, second := newTestArchive(t, generateBatches(batchCount, 1)), newDelayedStore(), newDelayedStore()
	a.config.Stores = []PartStore{first, second}
	a.restartIndex()
	a.advanceIndex(allSteps)
	a.restartIndex()
	a.advanceIndex(allSteps)
	synctest.Test(t, func(t *testing.T) {
		first.delay, second.delay = 1100*time.Millisecond, 1100*time.Millisecond
		start := time.Now()
		_, err := a.index.loadFooter(t.Context(), a.index.listFiles()[0])
		require.NoError(t, err)
		require.Equal(t, first.delay, time.Since(start))
	})
}

// rottenStore fails the reads of the part rottenName, as a store with its own checksums does, until that is written again.
type rottenStore struct {
	*memoryStore
	rottenName       string
	isFooterReadable bool
}

func (s *rottenStore) ReadIndexPart(ctx context.Context, partition protocol.PartitionID, name string, offset, length int64) ([]byte, error) {
	if name == s.rottenName && (offset >= 0 || !s.isFooterReadable) {
		return nil, io.ErrUnexpectedEOF
	}
	return s.memoryStore.ReadIndexPart(ctx, partition, name, offset, length)
}

func (s *rottenStore) WriteIndexPart(ctx context.Context, partition protocol.PartitionID, name string, content io.Reader, size int64) error {
	if name == s.rottenName {
		s.rottenName = ""
	}
	return s.memoryStore.WriteIndexPart(ctx, partition, name, content, size)
}

func TestUnreadablePartIsRebuilt(t *testing.T) {
	const batchCount = 3 * partBatches
	for _, isFooterReadable := range []bool{false, true} {
		for _, isFoundByCopy := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				a, added := newTestArchive(t, generateBatches(batchCount, 1)), newDelayedStore()
				a.advanceIndex(allSteps)
				rotten := &rottenStore{a.store, a.index.listFiles()[0].formatName(), isFooterReadable}
				a.config.Stores = []PartStore{rotten}
				if isFoundByCopy {
					a.config.Stores = append(a.config.Stores, added)
				}
				a.wipeDisk()
				a.advanceIndex(allSteps)
				if !isFoundByCopy {
					a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
				}
				a.advanceIndex(allSteps)
				require.Empty(t, rotten.rottenName)
				if isFoundByCopy {
					require.Len(t, added.parts, 3)
				}
			})
		}
	}
}

func TestAddedStoreGetsTheExistingParts(t *testing.T) {
	const batchCount = 3 * partBatches
	a, added := newTestArchive(t, generateBatches(batchCount, 1)), newDelayedStore()
	a.advanceIndex(allSteps)
	a.config.Stores = []PartStore{a.store, added}
	a.restartIndex()
	a.advanceIndex(allSteps)
	require.Len(t, added.parts, 3)
	require.Equal(t, a.store.parts, added.parts)

	a.store.isFailing = true
	a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
}

func TestEmptiedStoreGetsItsPartsFromAnother(t *testing.T) {
	const batchCount = 3 * partBatches
	a, other := newTestArchive(t, generateBatches(batchCount, 1)), &memoryStore{parts: map[string][]byte{}}
	a.config.Stores = []PartStore{a.store, other}
	a.restartIndex()
	a.advanceIndex(allSteps)
	a.restartIndex()
	a.advanceIndex(allSteps)
	clear(a.store.parts)

	for _, file := range a.index.listFiles() {
		a.index.preferredIndex.Store(0)
		_, err := readCopies(t.Context(), a.index, file, func(read rangeReader) (*footer, error) { return a.index.readFooter(file, read) })
		require.NoError(t, err)
	}
	require.NoError(t, a.index.UploadParts(t.Context()))
	require.Len(t, a.store.parts, 3)
	require.Equal(t, other.parts, a.store.parts)
	a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
}

func TestFailingStoreDoesNotBlockThePartsOfAnother(t *testing.T) {
	a, failing := newTestArchive(t, generateBatches(2*partBatches, 1)), &memoryStore{isFailing: true}
	a.config.Stores = []PartStore{failing, a.store}
	a.restartIndex()
	a.index.config.GetStoredHeight = func() protocol.BatchHeight { return 0 }
	a.advanceIndex(allSteps)
	a.index.config.GetStoredHeight = a.config.GetStoredHeight
	require.ErrorIs(t, a.index.UploadParts(t.Context()), errOutage)
	require.Len(t, a.store.parts, 2)
	require.Len(t, a.listLocalFiles(t), 2)
}
