package historystore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestArchiveUploadsNothingBeyondAPendingCut(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, address string) {
		t.Helper()
		h := newTestHistory(t, 1, 2*batchesPerSegment+2)
		kept := protocol.NewKnownBatch(&h.tip)
		h.addBatches(3 * batchesPerSegment)
		log, stores := h.createLog(1), h.openStores(address)
		running := h.startPartition(log, 0, address)
		h.waitUntilConfirmed(running)

		// The scrub of this archive finds the objects missing while they are being moved.
		require.NoError(t, stores[0].SaveCut(t.Context(), h.tip.Timestamp+1, []protocol.KnownBatch{kept}, "discarded"))
		require.NoError(t, DiscardBatchesAfter(t.Context(), stores, 0, kept.Height, FormatDiscardedDirectory()))
		h.deleteSegment(address, getSegmentHeights(0))
		h.waitUntil(func() bool { return errors.Is(running.Err(), ErrNotStored) })
		_, err := running.mirrors[0].scrubRange(h.listSealedRanges()[0], 0)
		require.NoError(t, err)
		running.Stop()
		restarted := h.startPartition(log, 0, address)
		h.waitUntil(func() bool { return errors.Is(restarted.Err(), errBeyondCut) })

		hasLaterSegment, err := stores[0].HasSegmentAfter(t.Context(), 0, kept.Height)
		require.NoError(t, err)
		require.False(t, hasLaterSegment)
		_, err = NewReader(stores, 0).ReadSegment(t.Context(), 1)
		require.NoError(t, err, "a segment below the cut is repaired")

		// A surviving disk lets the network continue with the batches beyond the cut.
		h.addBatches(batchesPerSegment)
		h.extendLog(log)
		h.waitUntilConfirmed(restarted)
		h.requireStoredBatches(address)
	})
}

func TestLatestCutReplacesAnEarlierOneWithALaterClock(t *testing.T) {
	t.Parallel()
	h := newTestHistory(t, 1, 1)
	stores := h.openStores("file://" + t.TempDir())
	require.NoError(t, stores[0].SaveCut(t.Context(), 2000, []protocol.KnownBatch{{Height: 9}}, "discarded"))
	require.NoError(t, stores[0].SaveCut(t.Context(), 1000, []protocol.KnownBatch{{Height: 5}}, "discarded"))

	cut, err := stores[0].findPendingCut(t.Context(), 0)

	require.NoError(t, err)
	require.Equal(t, &appliedCut{time: 1000, batches: []protocol.KnownBatch{{Height: 5}}}, cut)
}

func TestCutOfOneStoreShortensNoRecovery(t *testing.T) {
	t.Parallel()
	h, addresses := newTestHistory(t, 1, 5*batchesPerSegment+1), []string{"file://" + t.TempDir(), "file://" + t.TempDir()}
	h.uploadAll(addresses...)
	for _, address := range addresses {
		h.deleteSegment(address, getSegmentHeights(1))
	}
	stores, end := h.openStores(addresses...), protocol.KnownBatch{Height: 5 * batchesPerSegment, Timestamp: h.tip.Timestamp}
	for index, step := range []struct {
		storeIndex                int
		cutHeight, expectedHeight protocol.BatchHeight
	}{{0, 0, end.Height}, {1, 3 * batchesPerSegment, end.Height}, {1, 1, batchesPerSegment}} {
		require.NoError(t, stores[step.storeIndex].SaveCut(t.Context(), end.Timestamp+1, []protocol.KnownBatch{{Height: step.cutHeight}}, "discarded"))

		height, err := FindContiguousEnd(t.Context(), stores, end)

		require.NoError(t, err)
		require.Equal(t, step.expectedHeight, height, "step %d", index)
	}
}
