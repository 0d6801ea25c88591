package historystore

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// unlistableBucket fails every listing while isFailing is set.
type unlistableBucket struct {
	bucket
	isFailing atomic.Bool
}

func (b *unlistableBucket) listNames(ctx context.Context, directory string) ([]string, error) {
	if b.isFailing.Load() {
		return nil, syscall.EIO
	}
	return b.bucket.listNames(ctx, directory)
}

func TestStoreCountsAsNoCopyWhileItsListingsFail(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 21), "file://"+t.TempDir()
	h.uploadAll(address)
	stores, log := h.openStores(address), h.createLog(21)
	faulty := &unlistableBucket{bucket: stores[0].bucket}
	stores[0].bucket = faulty
	// No second scrub runs, so only the upload notices the outage.
	p := StartPartition(t.Context(), Config{Stores: stores, Log: log, ScrubInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	defer p.Stop()
	h.waitUntilConfirmed(p)

	faulty.isFailing.Store(true)
	h.addBatches(batchesPerSegment)
	h.extendLog(log)
	h.waitUntil(func() bool { return p.Err() != nil })
	require.Empty(t, p.ListConfirmedRanges())
	require.Empty(t, p.ListCopiedRanges())

	h.deleteSegment(address, getSegmentHeights(1))
	faulty.isFailing.Store(false)
	h.waitUntil(func() bool { return p.ListConfirmedRanges().Contains(1) && p.ListConfirmedRanges().Contains(25) })
	require.Equal(t, protocol.BatchRanges{{First: 1, Last: 5}, {First: 11, Last: 25}}, p.ListConfirmedRanges())
}
