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
		require.NoError(t, SaveCut(t.Context(), stores, h.tip.Timestamp+1, []protocol.KnownBatch{kept}))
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
	require.NoError(t, SaveCut(t.Context(), stores, 2000, []protocol.KnownBatch{{Height: 9}}))
	require.NoError(t, SaveCut(t.Context(), stores, 1000, []protocol.KnownBatch{{Height: 5}}))

	cut, err := stores[0].findPendingCut(t.Context(), 0)

	require.NoError(t, err)
	require.EqualValues(t, 5, cut.batches[0].Height)
}
