package storage

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// An offline command replaces a partition's state many times, and runs no scrub.
func TestDeleteAllRemovesExtentsAndRecoversFromFailureOfEachCall(t *testing.T) {
	items := newSmallestExtent()
	failEachCall(t, func(files vfs.FS) {
		engine, err := OpenPebbleEngine(files, testStorePath, discardLogger)
		if err != nil {
			return
		}
		store, err := NewStore(engine, nil).OpenPartition(0)
		if err == nil && store.Import(items) == nil && store.CommitRestore(newSavepoint(1), nil) == nil && store.Import(items) == nil && store.DeleteAll() == nil {
			require.Empty(t, measureExtentFiles(t, vfs.Root(files), testStorePath))
		}
		_ = engine.Close() // The failed call can be one of Close.
	}, func(files vfs.FS) {
		store := openTestPartition(t, openTestEngine(t, files), nil)
		if len(store.ListSavepoints()) > 0 {
			require.NoError(t, comparePages(store, items))
		}
		require.NoError(t, errors.Join(store.DeleteAll(), store.pebble.Close()))
		require.Empty(t, measureExtentFiles(t, files, testStorePath))
	})
}

func TestScrubLeavesNoExtentAboveTwiceItsLivePages(t *testing.T) {
	items := newSmallestExtent()
	for name, syncedImportCount := range map[string]int{"repeated pages": 3 * extentWriterCount, "entries without locators": extentWriterCount} {
		t.Run(name, func(t *testing.T) {
			store := restoreToDisk(t)
			for count := 1; count <= 3*extentWriterCount; count++ {
				require.NoError(t, store.Import(items))
				if count == syncedImportCount {
					require.NoError(t, store.Sync())
				}
			}
			require.NoError(t, store.pebble.Close())

			store, err := openDiskPartition(t, store.pebble.path)
			require.NoError(t, err)
			require.NoError(t, errors.Join(store.Scrub(t.Context(), skipPacing), comparePages(store, items)))
			for path, size := range measureExtentFiles(t, vfs.Default, store.pebble.path) {
				require.LessOrEqual(t, size, 2*countDataBytes(items), path)
			}
		})
	}
}

func TestRemovalOfAnExtentBlocksNoReader(t *testing.T) {
	var store *PartitionStore
	isReadable := false
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpRemove && strings.HasSuffix(call.Path, ".extent") && store.extentMutex.TryRLock() {
			isReadable = true
			store.extentMutex.RUnlock()
		}
		return nil
	}))
	store = openTestPartition(t, openTestEngine(t, files), nil)
	items := newSmallestExtent()
	require.NoError(t, errors.Join(store.Import(items), store.CommitRestore(nil, listItemKeys(items)), store.Scrub(t.Context(), skipPacing), store.pebble.Close()))
	require.True(t, isReadable)
}
