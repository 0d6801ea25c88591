package historystore

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// distantBucket starts each download after delay.
type distantBucket struct {
	bucket
	delay         time.Duration
	downloadCount atomic.Int64
}

func (b *distantBucket) openObject(ctx context.Context, name string) (io.ReadCloser, error) {
	b.downloadCount.Add(1)
	if err := async.Sleep(ctx, b.delay); err != nil {
		return nil, err
	}
	return b.bucket.openObject(ctx, name)
}

func (h *testHistory) getHeader(height protocol.BatchHeight) *protocol.Header {
	certificate, err := codec.Decode[protocol.Certificate](h.batches[height-1].Certificate)
	require.NoError(h.t, err)
	return &certificate.Header
}

func TestDescendantsAreReadInParallelFromTheFastestStore(t *testing.T) {
	const segmentCount = 40
	h, address := newTestHistory(t, 0, segmentCount*batchesPerSegment+1), "file://"+t.TempDir()
	h.uploadAll(address)
	stores := h.openStores(address, address)
	slow := &distantBucket{bucket: stores[0].bucket, delay: 20 * time.Second}
	stores[0].bucket, stores[1].bucket = slow, &distantBucket{bucket: stores[1].bucket, delay: time.Second}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()

		descendant := FindDescendant(t.Context(), stores, h.getHeader(2), 198, 1)

		require.Equal(t, h.getHeader(198), descendant)
		require.LessOrEqual(t, time.Since(start), segmentCount/4*time.Second)
		require.EqualValues(t, 1, slow.downloadCount.Load())
	})
}

func TestDescendantPrecedesAGapAndAnotherHistory(t *testing.T) {
	t.Parallel()
	h, other, address := newTestHistory(t, 0, 31), newTestHistory(t, 1, 31), "file://"+t.TempDir()
	h.uploadAll(address)
	h.deleteSegment(address, getSegmentHeights(2))
	h.writeSegment(address, getSegmentHeights(4), encodeBatches(t, other.batches[20:25]))

	for tipHeight, expected := range map[protocol.BatchHeight]*protocol.Header{2: h.getHeader(10), 10: nil, 15: h.getHeader(20), 20: nil} {
		require.Equal(t, expected, FindDescendant(t.Context(), h.openStores(address), h.getHeader(tipHeight), 30, 1), "tip %d", tipHeight)
	}
}
