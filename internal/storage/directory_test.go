package storage

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/fault"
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
