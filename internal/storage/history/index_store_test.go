package history

import (
	"context"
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
