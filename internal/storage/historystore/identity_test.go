package historystore

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/test/s3server"
)

// startBoundPartition starts an archive that keeps as few batches as it may, and its marker records in recordDirectory.
func (h *testHistory) startBoundPartition(log *storage.Log, recordDirectory string, addresses ...string) *Partition {
	stores := h.openStores(addresses...)
	for _, store := range stores {
		store.BindIdentity(recordDirectory)
	}
	p := StartPartition(h.t.Context(), Config{
		Stores: stores, Log: log, CacheBytes: 1, MinStoreCount: 2, ScrubInterval: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	h.t.Cleanup(p.Stop)
	return p
}

func TestDirectoryWithoutItsMountIsNoStore(t *testing.T) {
	t.Parallel()
	h, records, mountPoint := newTestHistory(t, 0, 6), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	log, addresses := h.createLog(1), []string{"file://" + mountPoint, "file://" + t.TempDir()}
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
	h.waitUntilConfirmed(h.startBoundPartition(log, records, addresses...))
	h.requireStoredBatches(addresses[0])
}

func TestLogIsACacheOnlyWithDistinctStores(t *testing.T) {
	t.Parallel()
	directory, link, server := t.TempDir(), filepath.Join(t.TempDir(), "link"), s3server.Start(t)
	require.NoError(t, os.Symlink(directory, link))
	for name, addresses := range map[string][]string{
		"one store":                 {"file://" + t.TempDir()},
		"two URLs of one directory": {"file://" + directory, "file://" + link},
		"a trailing slash":          {"file://" + directory + "/nested", "file://" + directory + "/nested/"},
		"two URLs of one bucket":    {server.URL, server.URL + "&"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTestHistory(t, 0, 11)
			p := h.startBoundPartition(h.createLog(1), t.TempDir(), addresses...)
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
	p := h.startBoundPartition(h.createLog(1), records, "file://"+source)
	h.waitUntil(func() bool { return p.GetConfirmedHeight() == 10 })
	p.Stop()
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
	p = h.startBoundPartition(h.createLog(1), records, "file://"+source, "file://"+target)
	h.waitUntil(func() bool { return p.GetReleasedHeight() == 10 })
}
