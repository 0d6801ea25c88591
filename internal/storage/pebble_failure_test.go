package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func writeTable(engine Engine, key, value string) error {
	return errors.Join(engine.Write([]Mutation{newMutation(key, value)}), engine.Sync())
}

func listTablePaths(t require.TestingT, files vfs.FS, directory string) (paths []string) {
	names, err := files.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isTable(name) {
			paths = append(paths, files.PathJoin(directory, name))
		}
	}
	return paths
}

func TestReadInProgressReturnsAfterACompactionFails(t *testing.T) {
	var unreadablePath atomic.Pointer[string]
	var isReadDelayed atomic.Bool
	var failedReadCount atomic.Int64
	readStarted, readReleased := make(chan struct{}), make(chan struct{})
	memory := vfs.NewMem()
	engine := openTestEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(call errorfs.Op) error {
		switch path := unreadablePath.Load(); {
		case call.Kind != errorfs.OpFileReadAt || !isTable(call.Path):
		case path != nil && call.Path == *path:
			failedReadCount.Add(1)
			return syscall.EIO
		case isReadDelayed.CompareAndSwap(true, false):
			close(readStarted)
			<-readReleased
		}
		return nil
	})))
	pageKey, recordKey := string([]byte{byte(spacePage), 1}), string([]byte{byte(spaceRecordPage), 1})
	require.NoError(t, errors.Join(writeTable(engine, pageKey, "value"), writeTable(engine, recordKey, "value")))
	time.Sleep(500 * time.Millisecond) // Pebble loads table statistics in the background.
	unreadablePath.Store(&listTablePaths(t, memory, testStorePath)[0])

	result := make(chan error, 1)
	isReadDelayed.Store(true)
	go func() {
		_, err := engine.Get([]byte(recordKey))
		result <- err
	}()
	<-readStarted
	var err error
	for tableCount := 0; tableCount < 100 && err == nil; tableCount++ {
		err = writeTable(engine, pageKey, "value")
	}
	require.ErrorIs(t, err, syscall.EIO)
	close(readReleased)

	select {
	case err := <-result:
		require.ErrorIs(t, err, syscall.EIO)
	case <-time.After(5 * time.Second):
		t.Fatal("Get has not returned 5 s after the engine failed")
	}
	time.Sleep(300 * time.Millisecond)
	require.LessOrEqual(t, failedReadCount.Load(), int64(4), "the failed compaction must not be retried")
	requireEveryCallFails(t, engine, syscall.EIO)
}

func TestTableThatIsDamagedWhileOpenIsReportedAsCorrupt(t *testing.T) {
	for name, test := range map[string]struct {
		isTableOpen bool
		damageTable func(path string) error
	}{
		"truncated": {true, func(path string) error { return os.Truncate(path, tableBlockBytes) }},
		"emptied":   {true, func(path string) error { return os.Truncate(path, 0) }},
		"deleted":   {false, os.Remove},
	} {
		t.Run(name, func(t *testing.T) {
			directory, options := t.TempDir(), newPebbleOptions()
			options.DisableTableStats = true // Collecting them opens the table.
			engine, err := openPebble(vfs.Default, directory, options, discardLogger)
			require.NoError(t, err)
			value := string(make([]byte, 2*tableBlockBytes))
			require.NoError(t, errors.Join(engine.Write([]Mutation{newMutation("key1", value)}), writeTable(engine, "key2", value)))
			if test.isTableOpen {
				_, err = engine.Get([]byte("key1"))
				require.NoError(t, err)
			}

			require.NoError(t, test.damageTable(listTablePaths(t, vfs.Default, directory)[0]))

			_, err = engine.Get([]byte("key2"))
			require.ErrorIs(t, err, ErrCorrupt)
			require.FileExists(t, filepath.Join(directory, corruptionMarkerName))
			requireEveryCallFails(t, engine, ErrCorrupt)
		})
	}
}
