package historystore

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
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

// writeOnlyBucket lists and writes, and fails every read.
type writeOnlyBucket struct {
	bucket
	writeCount atomic.Int64
}

func (b *writeOnlyBucket) openObject(context.Context, string) (io.ReadCloser, error) {
	return nil, syscall.EACCES
}

func (b *writeOnlyBucket) putObject(ctx context.Context, name string, content io.Reader, size int64) error {
	b.writeCount.Add(1)
	return b.bucket.putObject(ctx, name, content, size)
}

func TestStoreThatFailsEveryReadIsNotRewritten(t *testing.T) {
	h, address := newTestHistory(t, 0, 21), "file://"+t.TempDir()
	h.uploadAll(address)
	stores := h.openStores(address)
	faulty := &writeOnlyBucket{bucket: stores[0].bucket}
	stores[0].bucket = faulty
	h.addBatches(batchesPerSegment)
	synctest.Test(t, func(t *testing.T) {
		p := StartPartition(t.Context(), Config{Stores: stores, Log: h.createLog(1), ScrubInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)})
		defer p.Stop()
		time.Sleep(50 * time.Second)
		require.LessOrEqual(t, faulty.writeCount.Load(), int64(2))
		require.Empty(t, p.ListCopiedRanges())
	})
}

func TestDirectoryIsUsedAgainAfterItsHungMountIsReplaced(t *testing.T) {
	directory := directoryBucket(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan struct{})
		defer close(hung)
		var hungCount int
		for start := time.Now(); time.Since(start) < 10*time.Minute; {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if directory.startFileCall(ctx, func() { <-hung }) == nil {
				hungCount++
			}
			cancel()
		}
		require.Less(t, hungCount, maxFileCalls+32)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 2 * maxFileCalls {
			_, err := directory.listNames(ctx, "")
			require.NoError(t, err)
		}
	})
}

func TestFastestCopyOfASnapshotIsFound(t *testing.T) {
	stores := newTestHistory(t, 0, 0).openStores("file://"+t.TempDir(), "file://"+t.TempDir())
	stores[0].bucket, stores[1].bucket = slowBucket{byteDelay: time.Millisecond}, slowBucket{byteDelay: time.Second}
	synctest.Test(t, func(t *testing.T) {
		fast, slow, start := Snapshot{Store: stores[0]}, Snapshot{Store: stores[1]}, time.Now()
		require.Equal(t, 0, FindFastestCopy(t.Context(), []Snapshot{fast, slow}))
		require.Equal(t, 1, FindFastestCopy(t.Context(), []Snapshot{slow, fast}))
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestSlowStoreIsReadOnlyIfItAloneHasTheLatestBatches(t *testing.T) {
	t.Parallel()
	h, older, later := newTestHistory(t, 0, 6), createStore(t, t.TempDir()), createStore(t, t.TempDir())
	log := h.createLog(1)
	for _, address := range []string{older, later} {
		p := h.startBoundPartition(log, t.TempDir(), address)
		h.waitUntilConfirmed(p)
		p.Stop()
		h.addBatches(2 * batchesPerSegment)
		h.extendLog(log)
	}
	expected, err := FindLastSegment(t.Context(), h.openStores(later), 0)
	require.NoError(t, err)
	for _, other := range []string{older, later} {
		stores := h.openStores(other, later)
		limited := LimitRequests(stores, time.Minute)
		_, err := runLimited(t.Context(), limited[1].limiter, true, func(context.Context) (int, error) { return 0, errStalled })
		require.ErrorIs(t, err, errTooSlow)

		hasLaterSegment, _ := limited[1].HasSegmentAfter(t.Context(), 0, expected.Heights.Last-1)
		require.True(t, hasLaterSegment)
		segment, err := FindLastSegment(t.Context(), limited, 0)
		require.NoError(t, err)
		require.Equal(t, expected.Heights, segment.Heights)
		slowSegment, _ := findSlowLastSegment(t.Context(), limited, limited[1], 0)
		require.Equal(t, other == older, slowSegment != nil)
	}
}

func TestSlowStoreIsDroppedAfterOneTimeout(t *testing.T) {
	stores := newTestHistory(t, 0, 0).openStores("file://"+t.TempDir(), "file://"+t.TempDir())
	for _, store := range stores {
		store.bucket = slowBucket{byteDelay: time.Second}
	}
	synctest.Test(t, func(t *testing.T) {
		segmentName, start := FormatSegmentName(0, getSegmentHeights(0)), time.Now()
		limited := LimitRequests(stores, 5*time.Second)
		for range 3 {
			_, err := limited[0].readObject(t.Context(), segmentName)
			require.ErrorIs(t, err, errTooSlow)
		}
		require.Equal(t, requestTimeout, time.Since(start))

		_, err := limited[1].readObject(t.Context(), segmentName)
		require.NoError(t, err, "the last store may take any time for a segment")
		start = time.Now()
		for range 3 {
			_, err := limited[1].readObject(t.Context(), formatEpochName(1))
			require.ErrorIs(t, err, errTooSlow)
		}
		require.Equal(t, 5*time.Second, time.Since(start))
	})
}

func TestEarlierSnapshotOfACurrentStoreIsPreferredToASlowOne(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 11), "file://"+t.TempDir()
	h.uploadAll(address)
	stores := h.openStores(address, address)
	earlier := Snapshot{stores[0], protocol.KnownBatch{Height: 2}}
	require.NoError(t, stores[0].writeObject(t.Context(), earlier.getName(), []byte("state")))
	stores[1].bucket = slowBucket{byteDelay: time.Hour}

	for laterHeight, expectedIndex := range map[protocol.BatchHeight]int{10: 0, 11: 1} { // The first store ends at batch 10.
		synctest.Test(t, func(t *testing.T) {
			snapshots := []Snapshot{earlier, {stores[1], protocol.KnownBatch{Height: laterHeight}}}
			require.Equal(t, expectedIndex, SelectSnapshot(t.Context(), snapshots))
		})
	}
}

// It is expected to fail, and passes while the bug shows. See journal/bugs/slow-store-hides-latest-batches.md.
func TestKnownBugStartWaitsForASlowStoreWithTheLatestBatches(t *testing.T) {
	t.Parallel()
	h, slowAddress := newTestHistory(t, 0, 6), "file://"+t.TempDir()
	h.uploadAll(slowAddress)
	limited := LimitRequests(h.openStores("file://"+t.TempDir(), slowAddress), time.Minute)
	_, err := runLimited(t.Context(), limited[1].limiter, true, func(context.Context) (int, error) { return 0, errStalled })
	require.ErrorIs(t, err, errTooSlow)

	segment, _ := FindLastSegment(t.Context(), limited, 0)

	require.NotNil(t, segment, "the bug is fixed: require that the start continues, and that the segment is read later")
}
