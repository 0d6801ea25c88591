package storage

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestLogsAreRecoveredWithinTheFreeSpace(t *testing.T) {
	memory := vfs.NewMem()
	memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(DefaultOptions().SegmentBytes), TotalBytes: 1 << 30})
	var copyCount atomic.Int64
	directory, err := openTestDirectory(errorfs.Wrap(memory, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if _, err := memory.Stat(filepath.Join(filepath.Dir(call.Path), labelName)); err == nil && call.Kind == errorfs.OpRename && strings.Contains(call.Path, "log-") {
			defer copyCount.Add(-1)
			if copyCount.Add(1) > 1 {
				return syscall.ENOSPC
			}
			time.Sleep(10 * time.Millisecond) // The duration of a copy.
		}
		return nil
	})), 1, nil)
	require.NoError(t, err)
	var recoveries errgroup.Group
	for partition := range protocol.PartitionID(8) {
		recoveries.Go(func() error {
			_, _, err := directory.OpenLog(partition)
			return err
		})
	}
	require.NoError(t, recoveries.Wait())
	require.NoError(t, directory.Close())
}

func TestFailedReplacementLeavesNoTemporaryFile(t *testing.T) {
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.ErrorIs(t, writeFile(files, "/file", []byte{1}), syscall.ENOSPC)
	names, err := files.List("/")
	require.NoError(t, err)
	require.Empty(t, names)
}

// allocatingFS has unreservedBytes free, less the size of the latest allocation.
type allocatingFS struct {
	vfs.FS
	unreservedBytes, allocatedBytes int64
}

func (f *allocatingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.unreservedBytes - f.allocatedBytes), TotalBytes: 1 << 40}, nil
}

func (f *allocatingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return allocatingFile{file, f}, err
}

type allocatingFile struct {
	vfs.File
	files *allocatingFS
}

func (f allocatingFile) Preallocate(offset, length int64) error {
	f.files.allocatedBytes = offset + length
	return nil
}

func TestReserveGrowsWithTheFreeSpaceAndNeverShrinks(t *testing.T) {
	files := &allocatingFS{FS: vfs.NewMem()}
	options := DefaultOptions()
	options.StoreEngine = NewMemoryEngine(nil)
	directory, err := OpenDirectory(files, "/data", Identity{}, options, nil, discardLogger)
	require.NoError(t, err)
	for _, step := range []struct {
		unreservedMiB, expectedMiB int64
		isLow                      bool
	}{{64, 16, true}, {1024, 64, false}, {65, 64, true}} {
		files.unreservedBytes = step.unreservedMiB << 20
		require.NoError(t, directory.AllocateReserve())
		require.Equal(t, step.expectedMiB<<20, files.allocatedBytes)
		require.Equal(t, step.isLow, directory.IsLowOnSpace())
	}
	require.NoError(t, directory.Close())
}

func TestLogOnAnotherFileSystemIsMeasuredAndHasItsOwnReserve(t *testing.T) {
	path := t.TempDir()
	volume, err := os.MkdirTemp("/dev/shm", "cairn-test-") //nolint:usetesting // It must be on another file system.
	if err != nil {
		t.Skipf("no second file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(volume)) })
	getDevice := func(path string) vfs.DeviceID {
		info, err := vfs.Default.Stat(path)
		require.NoError(t, err)
		return info.DeviceID()
	}
	if getDevice(path) == getDevice(volume) {
		t.Skipf("%s and %s are on one file system", path, volume)
	}
	require.NoError(t, os.Symlink(volume, filepath.Join(path, "log-0")))
	options := DefaultOptions()
	options.ReserveBytes = blockBytes
	for range 2 {
		directory, err := OpenDirectory(vfs.Default, path, Identity{}, options, nil, discardLogger)
		require.NoError(t, err)
		require.NoFileExists(t, filepath.Join(volume, reserveName))
		_, _, err = directory.OpenLog(0)
		require.NoError(t, err)
		require.NoError(t, directory.AllocateReserve())
		require.FileExists(t, filepath.Join(volume, reserveName))
		require.NoFileExists(t, filepath.Join(path, storeName, reserveName))
		systems, err := directory.ListFileSystems()
		require.NoError(t, err)
		require.Len(t, systems, 2)
		require.NoError(t, directory.Close())
	}
}
