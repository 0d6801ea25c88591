package historystore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// unreadableBucket fails the reads of the object key until that is written again.
type unreadableBucket struct {
	bucket
	key        string
	isWritable bool
	isRepaired atomic.Bool
}

func (b *unreadableBucket) openObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == b.key && !b.isRepaired.Load() {
		return nil, syscall.EIO
	}
	return b.bucket.openObject(ctx, name)
}

func (b *unreadableBucket) putObject(ctx context.Context, name string, content io.Reader, size int64) error {
	if name == b.key {
		if !b.isWritable {
			return syscall.EIO
		}
		b.isRepaired.Store(true)
	}
	return b.bucket.putObject(ctx, name, content, size)
}

func TestUnreadableSegmentDoesNotEndTheScrub(t *testing.T) {
	t.Parallel()
	for name, isWritable := range map[string]bool{"writable": true, "unwritable": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, address := newTestHistory(t, 0, 21), "file://"+t.TempDir()
			h.uploadAll(address)
			h.deleteSegment(address, getSegmentHeights(0))
			stores, segmentName := h.openStores(address), FormatSegmentName(0, getSegmentHeights(2))
			faulty := &unreadableBucket{bucket: stores[0].bucket, key: stores[0].getKey(segmentName), isWritable: isWritable}
			stores[0].bucket = faulty
			p := StartPartition(t.Context(), Config{Stores: stores, Log: h.createLog(1), ScrubInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)})
			defer p.Stop()
			h.waitUntil(func() bool { return p.ListConfirmedRanges().Contains(1) })
			if !isWritable {
				require.Equal(t, "1-10, 16-20", p.ListConfirmedRanges().String())
				require.ErrorContains(t, p.Err(), segmentName)
				faulty.isRepaired.Store(true)
			}
			h.waitUntilConfirmed(p)
			h.requireStoredBatches(address)
		})
	}
}

func TestForbiddenReadMeansAbsenceOnlyForAnUnlistedKey(t *testing.T) {
	t.Parallel()
	var isListingForbidden atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("prefix") || isListingForbidden.Load() {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		_, _ = io.WriteString(writer, "<ListBucketResult><Contents><Key>"+formatEpochName(1)+"</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	store := newTestHistory(t, 0, 0).openStores("s3://history?region=us-east-1&use_path_style=true&endpoint=" + server.URL)[0]
	isAbsent := func(name string) bool {
		_, err := store.readObject(t.Context(), name)
		require.Error(t, err)
		return errors.Is(err, fs.ErrNotExist)
	}
	require.False(t, isAbsent(formatEpochName(1)))
	require.True(t, isAbsent(formatEpochName(2)))
	isListingForbidden.Store(true)
	require.False(t, isAbsent(formatEpochName(2)))
}

// slowBucket needs byteDelay for each byte, and replyDelay to confirm an upload. Each object has slowObjectBytes.
type slowBucket struct {
	bucket
	byteDelay, replyDelay time.Duration
}

const slowObjectBytes = 100

type slowReader struct {
	ctx     context.Context
	content io.Reader
	delay   time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	select {
	case <-time.After(r.delay):
		return r.content.Read(buffer[:1])
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

func (b slowBucket) openObject(ctx context.Context, _ string) (io.ReadCloser, error) {
	return io.NopCloser(slowReader{ctx, strings.NewReader(strings.Repeat("x", slowObjectBytes)), b.byteDelay}), nil
}

func (b slowBucket) putObject(ctx context.Context, _ string, content io.Reader, _ int64) error {
	_, err := io.ReadAll(io.MultiReader(slowReader{ctx, content, b.byteDelay}, slowReader{ctx, strings.NewReader(""), b.replyDelay}))
	return err
}

func TestSlowTransferCompletes(t *testing.T) {
	store := newTestHistory(t, 0, 0).openStores("file://" + t.TempDir())[0]
	synctest.Test(t, func(t *testing.T) {
		store.bucket = slowBucket{byteDelay: requestTimeout / 2}
		require.NoError(t, store.writeObject(t.Context(), "object", make([]byte, slowObjectBytes)))
		content, err := store.readObject(t.Context(), "object")
		require.NoError(t, err)
		require.Len(t, content, slowObjectBytes)

		// A buffer takes the whole upload at once, so the store shows no progress before its reply.
		store.bucket = slowBucket{replyDelay: 3 * requestTimeout}
		for range 2 {
			require.Error(t, store.writeObject(t.Context(), "object", content))
		}
		require.NoError(t, store.writeObject(t.Context(), "object", content))
	})
}

func TestStalledTransferEndsAfterTheRequestTimeout(t *testing.T) {
	store := newTestHistory(t, 0, 0).openStores("file://" + t.TempDir())[0]
	store.bucket = slowBucket{byteDelay: 24 * time.Hour}
	synctest.Test(t, func(t *testing.T) {
		start, snapshot := time.Now(), Snapshot{Store: store}
		require.Error(t, snapshot.ReadContent(t.Context(), func(content io.Reader) error {
			_, err := io.ReadAll(content)
			return err
		}))
		require.Error(t, snapshot.WriteContent(t.Context(), func(io.Writer) error { return nil }))
		require.Error(t, store.WriteIndexPart(t.Context(), 0, "part", strings.NewReader("x"), 1))
		require.Equal(t, 3*requestTimeout, time.Since(start))
	})
}

func TestBlockedFileCallEndsWithItsContext(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	fifoPath := filepath.Join(directory, "object") // Opening a FIFO without a writer blocks.
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	defer func() {
		file, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	results := make(chan error, 2)
	go func() { _, err := directoryBucket(directory).openObject(ctx, "object"); results <- err }()
	go func() { _, err := directoryBucket(directory).readRange(ctx, "object", 0, 1); results <- err }()
	require.Eventually(t, func() bool { return len(results) == 2 }, testTimeout, 10*time.Millisecond)
	for range 2 {
		require.ErrorIs(t, <-results, context.DeadlineExceeded)
	}
	_, err := directoryBucket(directory).listNames(ctx, "")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, directoryBucket(directory).putObject(ctx, "other", strings.NewReader(""), 0), context.DeadlineExceeded)
}

func TestSegmentReadDoesNotWaitForAnUnresponsiveStore(t *testing.T) {
	t.Parallel()
	h, addresses := newTestHistory(t, 0, 6), []string{"file://" + t.TempDir(), "file://" + t.TempDir()}
	h.uploadAll(addresses...)
	stores := h.openStores(addresses...)
	stores[0].bucket = slowBucket{bucket: stores[0].bucket, byteDelay: time.Hour}
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout-time.Second)
	defer cancel()
	_, err := NewReader(stores, 0).ReadSegment(ctx, 1)
	require.NoError(t, errors.Join(err, ctx.Err()))
}
