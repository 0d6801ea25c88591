package historystore

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/test/s3server"
)

// createStore returns the URL of directory, which it creates and initializes.
func createStore(t *testing.T, directory string) string {
	address := "file://" + directory
	require.NoError(t, CreateTestDirectories(address))
	return address
}

// startBoundPartition starts an archive that keeps as few batches as it may, and its marker records in recordDirectory.
func (h *testHistory) startBoundPartition(log *storage.Log, recordDirectory string, addresses ...string) *Partition {
	// With one store, a cache limit would set Partition.Err after retryDelay.
	return h.startBoundPartitionWithCache(log, recordDirectory, uint64(min(len(addresses)-1, 1)), addresses...)
}

func (h *testHistory) startBoundPartitionWithCache(log *storage.Log, recordDirectory string, cacheBytes uint64, addresses ...string) *Partition {
	stores := h.openStores(addresses...)
	for _, store := range stores {
		store.BindIdentity(recordDirectory)
	}
	p := StartPartition(h.t.Context(), Config{
		Stores: stores, Log: log, CacheBytes: cacheBytes, MinStoreCount: 2, ScrubInterval: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	h.t.Cleanup(p.Stop)
	return p
}

func TestDirectoryWithoutItsMountIsNoStore(t *testing.T) {
	t.Parallel()
	h, records, mountPoint := newTestHistory(t, 0, 6), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	log, addresses := h.createLog(1), []string{createStore(t, mountPoint), createStore(t, t.TempDir())}
	p := h.startBoundPartition(log, records, addresses...)
	h.waitUntil(func() bool { return p.GetReleasedHeight() == 5 })
	require.NoError(t, os.Rename(mountPoint, mountPoint+".volume"))
	h.addBatches(batchesPerSegment)
	h.extendLog(log)
	for range 2 {
		h.waitUntil(func() bool { return p.Err() != nil || p.GetConfirmedHeight() > 5 })
		require.ErrorContains(t, p.Err(), "is not the store that this archive has used")
		require.LessOrEqual(t, int(p.GetConfirmedHeight()), 5)
		require.NoDirExists(t, mountPoint)
		p.Stop()
		p = h.startBoundPartition(log, records, addresses...)
	}
	require.NoError(t, os.Rename(mountPoint+".volume", mountPoint))
	h.waitUntilConfirmed(p)
	p.Stop()

	// The operator accepts an empty replacement.
	require.NoError(t, os.RemoveAll(mountPoint))
	require.NoError(t, os.RemoveAll(records))
	createStore(t, mountPoint)
	h.waitUntilConfirmed(h.startBoundPartition(log, records, addresses...))
	h.requireStoredBatches(addresses[0])
}

func TestPartOfADirectoryWithoutItsMountIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	h, mountPoint := newTestHistory(t, 0, 6), filepath.Join(t.TempDir(), "mount")
	store := h.openStores(createStore(t, mountPoint))[0]
	store.BindIdentity(t.TempDir())
	_, err := store.createMarker(t.Context())
	require.NoError(t, err)
	_, err = store.ReadIndexPart(t.Context(), 0, "absent.part", 0, 1)
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.Rename(mountPoint, mountPoint+".volume"))
	_, err = store.ReadIndexPart(t.Context(), 0, "absent.part", 0, 1)
	require.ErrorContains(t, err, "is not the store that this archive has used")
	require.NotErrorIs(t, err, os.ErrNotExist)
}

func TestLogIsACacheOnlyWithDistinctStores(t *testing.T) {
	t.Parallel()
	directory, link, server := t.TempDir(), filepath.Join(t.TempDir(), "link"), s3server.Start(t)
	require.NoError(t, os.Symlink(directory, link))
	for name, addresses := range map[string][]string{
		"one store":                 {createStore(t, t.TempDir())},
		"two URLs of one directory": {createStore(t, directory), "file://" + link},
		"a trailing slash":          {createStore(t, directory+"/nested"), "file://" + directory + "/nested/"},
		"two URLs of one bucket":    {server.URL, server.URL + "&"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTestHistory(t, 0, 11)
			p := h.startBoundPartitionWithCache(h.createLog(1), t.TempDir(), 1, addresses...)
			h.waitUntil(func() bool { return p.GetConfirmedHeight() == 10 && (p.Err() != nil || p.GetReleasedHeight() > 0) })
			require.Zero(t, p.GetReleasedHeight())
			require.False(t, p.IsLogCache())
			require.ErrorContains(t, p.Err(), "has 1 distinct stores, expected 2")
		})
	}
}

func TestCopyOfAStoreIsADistinctStore(t *testing.T) {
	t.Parallel()
	h, records, source, target := newTestHistory(t, 0, 11), t.TempDir(), t.TempDir(), t.TempDir()
	p := h.startBoundPartition(h.createLog(1), records, createStore(t, source))
	h.waitUntil(func() bool { return p.GetConfirmedHeight() == 10 })
	p.Stop()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	p = h.startBoundPartition(h.createLog(1), records, "file://"+source, "file://"+target)
	h.waitUntil(func() bool { return p.GetReleasedHeight() == 10 })
}

func TestStoreRestoredFromItsCopyIsADistinctStore(t *testing.T) {
	t.Parallel()
	h, records, directories := newTestHistory(t, 0, 0), t.TempDir(), []string{t.TempDir(), t.TempDir()}
	for _, source := range []int{0, 1, 0} {
		stores := h.openStores(createStore(t, directories[0]), createStore(t, directories[1]))
		for _, store := range stores {
			store.BindIdentity(records)
		}
		count, err := countDistinctStores(t.Context(), stores)
		require.NoError(t, err)
		require.Equal(t, 2, count)
		markers, err := stores[source].listNames(t.Context(), markersDirectory)
		require.NoError(t, err)
		for _, marker := range markers {
			require.NoError(t, stores[1-source].writeObject(t.Context(), markersDirectory+"/"+marker, []byte(marker)))
		}
	}
}

func TestMarkerUploadHasAContentLength(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 0 {
			writer.WriteHeader(http.StatusLengthRequired)
		}
	}))
	defer server.Close()
	store := newTestHistory(t, 0, 0).openStores("s3://history?region=us-east-1&use_path_style=true&endpoint=" + server.URL)[0]
	store.BindIdentity(t.TempDir())
	_, err := store.createMarker(t.Context())
	require.NoError(t, err)
}

func TestRespelledDirectoryKeepsItsMarker(t *testing.T) {
	t.Parallel()
	h, records, mountPoint := newTestHistory(t, 0, 6), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	log := h.createLog(1)
	p := h.startBoundPartition(log, records, createStore(t, mountPoint))
	h.waitUntilConfirmed(p)
	p.Stop()
	require.NoError(t, os.Rename(mountPoint, mountPoint+".volume"))

	p = h.startBoundPartition(log, records, "file://"+mountPoint+"/./")
	h.waitUntil(func() bool { return p.Err() != nil || p.GetConfirmedHeight() > 0 })
	require.ErrorContains(t, p.Err(), "is not the store that this archive has used")
}

func TestArchiveThatHasUploadedNothingRecognizesItsStore(t *testing.T) {
	t.Parallel()
	h, records, mountPoint := newTestHistory(t, 0, 6), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	log := h.createLog(1)
	for _, directory := range []string{t.TempDir(), records} { // The first archive uploads everything.
		p := h.startBoundPartition(log, directory, createStore(t, mountPoint))
		h.waitUntilConfirmed(p)
		p.Stop()
	}
	require.NoError(t, os.Rename(mountPoint, mountPoint+".volume"))

	p := h.startBoundPartition(log, records, "file://"+mountPoint)
	h.waitUntil(func() bool { return p.Err() != nil || p.GetConfirmedHeight() > 0 })
	require.ErrorContains(t, p.Err(), "is not the store that this archive has used")
}

func TestOnlyAnExistingDirectoryIsInitialized(t *testing.T) {
	t.Parallel()
	absent := filepath.Join(t.TempDir(), "history")
	require.ErrorContains(t, InitializeDirectory(t.Context(), "file://"+absent), "mount the store's file system")
	require.NoDirExists(t, absent)
	require.ErrorContains(t, InitializeDirectory(t.Context(), "s3://history?region=us-east-1"), "needs no initialization")
}

func TestBatchesOfOneStoreAreCopiedWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	h, brokenPath := newTestHistory(t, 0, 6), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(brokenPath, nil, 0o600))
	p := h.startBoundPartition(h.createLog(1), t.TempDir(), "file://"+brokenPath, createStore(t, t.TempDir()))
	h.waitUntil(func() bool { return p.ListCopiedRanges().Contains(5) })
	require.Empty(t, p.ListConfirmedRanges())
	require.Zero(t, p.GetReleasedHeight())
}

func TestEmptyMountPointIsNoCopyUntilItIsInitialized(t *testing.T) {
	t.Parallel()
	h, mountPoint := newTestHistory(t, 0, 6), t.TempDir()
	p := h.startBoundPartition(h.createLog(1), t.TempDir(), "file://"+mountPoint)
	h.waitUntil(func() bool { return p.ListCopiedRanges().Contains(5) || p.Err() != nil })
	require.ErrorContains(t, p.Err(), "cairn archive init-store")
	require.Empty(t, p.ListCopiedRanges())
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)

	require.NoError(t, InitializeDirectory(t.Context(), "file://"+mountPoint))
	h.waitUntilConfirmed(p)
}

// Releases before the explicit initialization wrote only the network's objects, with or without a marker.
func TestDirectoryWithObjectsOfTheNetworkNeedsNoInitialization(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 6), "file://"+t.TempDir()
	log := h.createLog(1)
	unbound := h.startPartition(log, 0, address)
	h.waitUntilConfirmed(unbound)
	unbound.Stop()
	h.addBatches(batchesPerSegment)
	h.extendLog(log)
	h.waitUntilConfirmed(h.startBoundPartition(log, t.TempDir(), address))
	h.requireStoredBatches(address)
}
