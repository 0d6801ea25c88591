package storage

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func openTestDirectory(files vfs.FS, network byte, faults *fault.Injector) (*Directory, error) {
	return OpenDirectory(files, "/node/data", Identity{Network: protocol.Hash{network}}, DefaultOptions(), faults, discardLogger)
}

func TestDirectoryRefusesSecondProcessAndOtherNetwork(t *testing.T) {
	files := vfs.NewCrashableMem()
	directory, err := openTestDirectory(files, 1, nil)
	require.NoError(t, err)
	_, err = openTestDirectory(files, 1, nil)
	require.ErrorContains(t, err, "another process")
	require.NoError(t, directory.Close())
	_, err = openTestDirectory(cloneAfterCrash(files, 0, 0), 2, nil)
	require.ErrorIs(t, err, ErrIncompatible)
}

func TestOpenReleasesReserveBeforeItsFirstWrite(t *testing.T) {
	files, faults := vfs.NewMem(), fault.NewInjector(1)
	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 20})
	directory, err := openTestDirectory(files, 1, faults)
	require.NoError(t, err)
	require.NoError(t, directory.AllocateReserve())
	require.NoError(t, directory.Close())
	reservePath := files.PathJoin(directory.path, reserveName)
	_, err = files.Stat(reservePath)
	require.NoError(t, err)

	faults.Set(fault.Settings{DiskFull: true})
	_, err = openTestDirectory(files, 1, faults)
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = files.Stat(reservePath)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestDeleteAllLeavesOtherPartitions(t *testing.T) {
	files := vfs.NewMem()
	directory, err := openTestDirectory(files, 1, nil)
	require.NoError(t, err)
	history := []testCheckpoint{{}, {1, 0b11}}
	for partition := range protocol.PartitionID(2) {
		_, _, err := directory.OpenLog(partition)
		require.NoError(t, err)
		store, err := directory.Store.OpenPartition(partition)
		require.NoError(t, err)
		require.NoError(t, history[1].saveTo(store, history[0]))
		require.NoError(t, store.Sync())
	}
	require.NoError(t, directory.Close())

	directory, err = openTestDirectory(files, 1, nil)
	require.NoError(t, err)
	deleted, err := directory.Store.OpenPartition(1)
	require.NoError(t, err)
	require.NoError(t, deleted.DeleteAll())
	partitions, err := directory.ListPartitions()
	require.NoError(t, err)
	require.ElementsMatch(t, []protocol.PartitionID{0, 1}, partitions)
	require.EqualValues(t, 1, requireCompleteSavepoints(t, openTestPartition(t, directory.Store.engine, nil), history))
	reopened, err := directory.Store.OpenPartition(1)
	require.NoError(t, err)
	keys, err := reopened.ListKeys()
	require.NoError(t, err)
	require.Empty(t, keys)
	require.Empty(t, reopened.ListSavepoints())
	require.NoError(t, directory.Close())
}

// Version 444d282 compares all of IDENTITY, and would read a locator as a page.
func TestIdentityChangesBeforeTheFirstExtent(t *testing.T) {
	releasedIdentity := "cairn format 2 network " + protocol.Hash{1}.String() + "\n"
	readIdentity := func(files vfs.FS) string {
		content, err := readFile(files, "/node/data/"+identityName)
		require.NoError(t, err)
		return string(content)
	}
	items := newSmallestExtent()
	failEachCall(t, func(files vfs.FS) {
		directory, err := openTestDirectory(files, 1, nil)
		if err != nil {
			return
		}
		if store, err := directory.Store.OpenPartition(0); err == nil && store.Import(items[:1]) == nil {
			require.Equal(t, releasedIdentity, readIdentity(vfs.Root(files)))
			_ = errors.Join(store.Import(items), store.Sync()) // The failed call can be one of these.
		}
		_ = directory.Close()
	}, func(files vfs.FS) {
		directory, err := openTestDirectory(files, 1, nil)
		require.NoError(t, err)
		require.NoError(t, directory.Close())
		if len(measureExtentFiles(t, files, "/node/data/"+storeName)) > 0 {
			require.NotEqual(t, releasedIdentity, readIdentity(files))
		}
		require.ErrorIs(t, CheckIdentity(files, "/node/data", Identity{Network: protocol.Hash{2}}), ErrIncompatible)
	})
}
