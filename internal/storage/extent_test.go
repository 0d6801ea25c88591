package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// newRecordPages returns one page of each size, for consecutive chains.
func newRecordPages(sizes []int) (items []Item) {
	random := rand.NewChaCha8([32]byte{})
	for index, size := range sizes {
		page := make([]byte, size)
		_, _ = random.Read(page)
		items = append(items, Item{new(PartitionStore).LocatePage(protocol.ChainID(index), chain.MapRecords, merkle.Ref{Hash: merkle.ComputeHash(page)}), page})
	}
	return items
}

// newSmallestExtent returns 8 pages that Import stores as an extent.
func newSmallestExtent() []Item { return newRecordPages(slices.Repeat([]int{minIngestBytes / 8}, 8)) }

func listItemKeys(items []Item) (keys []Key) {
	for _, item := range items {
		keys = append(keys, item.Key)
	}
	return keys
}

// measureExtentFiles returns the size of each extent in directory, by path.
func measureExtentFiles(t *testing.T, files vfs.FS, directory string) map[string]int {
	names, err := files.List(directory)
	require.NoError(t, err)
	sizes := map[string]int{}
	for _, name := range names {
		if path := files.PathJoin(directory, name); strings.HasSuffix(name, ".extent") {
			info, err := files.Stat(path)
			require.NoError(t, err)
			sizes[path] = int(info.Size())
		}
	}
	return sizes
}

// comparePages reads expected with a cursor, and then with Read.
func comparePages(store *PartitionStore, expected []Item) (err error) {
	compareAll := func(read Cursor) {
		for index := 0; index < len(expected) && err == nil; index++ {
			var page []byte
			if page, err = read(expected[index].Key[:]); err == nil && !bytes.Equal(page, expected[index].Data) {
				err = fmt.Errorf("page %d differs", index)
			}
		}
	}
	cursorErr := store.UseCursor(compareAll)
	compareAll(func(key []byte) ([]byte, error) { return store.Read(Key(key)) })
	return errors.Join(err, cursorErr)
}

func skipPacing(int) error { return nil }

// openDiskPartition opens partition 0 of the store in directory, on the real file system.
func openDiskPartition(t *testing.T, directory string) (*PartitionStore, error) {
	engine, err := OpenPebbleEngine(vfs.Default, directory, discardLogger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	return NewStore(engine, nil).OpenPartition(0)
}

func restoreToDisk(t *testing.T, imports ...[]Item) *PartitionStore {
	store, err := openDiskPartition(t, t.TempDir())
	require.NoError(t, err)
	for _, items := range imports {
		require.NoError(t, store.Import(items))
	}
	require.NoError(t, store.CommitRestore(newSavepoint(1), nil))
	require.Len(t, measureExtentFiles(t, vfs.Default, store.pebble.path), min(len(imports), extentWriterCount))
	return store
}

func TestPagesOfExtentsAreReadableInAnyOrder(t *testing.T) {
	sizes := []int{1, locatorBytes, directBufferBytes/2 - extentHeaderBytes, directBufferBytes + 1}
	for range 996 {
		sizes = append(sizes, 1+rand.IntN(40<<10))
	}
	items := newRecordPages(sizes)
	store := restoreToDisk(t, slices.Collect(slices.Chunk(items, 100))...)
	require.NoError(t, comparePages(store, items))
	slices.Reverse(items)
	require.NoError(t, comparePages(store, items))
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	require.NoError(t, comparePages(store, items))
}

func TestScrubRemovesOnlySparseExtentsWhileTheyAreRead(t *testing.T) {
	items := newSmallestExtent()
	store := restoreToDisk(t, items, items)
	// The second import has replaced every page of the first.
	for _, step := range []struct{ deletedCount, expectedExtentCount int }{{0, 1}, {4, 1}, {5, 0}} {
		require.NoError(t, store.CommitRestore(newSavepoint(1), listItemKeys(items[:step.deletedCount])))
		var reads errgroup.Group
		for range 32 {
			reads.Go(func() error { return comparePages(store, items[step.deletedCount:]) })
		}
		require.NoError(t, errors.Join(store.Scrub(t.Context(), skipPacing), reads.Wait(), comparePages(store, items[step.deletedCount:])))
		require.Len(t, measureExtentFiles(t, vfs.Default, store.pebble.path), step.expectedExtentCount)
		keys, err := store.ListKeys()
		require.NoError(t, err)
		require.Equal(t, listItemKeys(items[step.deletedCount:]), keys)
	}
}

func TestDamagedExtentCostsOnlyItsDamagedPages(t *testing.T) {
	items := newSmallestExtent()
	for damage, damageFile := range map[string]func(path string, content []byte) error{
		"flipped bit": func(path string, content []byte) error {
			return os.WriteFile(path, flipBit(content, len(content)-1), 0o600)
		},
		"swapped pages": func(path string, content []byte) error {
			return os.WriteFile(path, slices.Concat(content[len(content)/2:], content[:len(content)/2]), 0o600)
		},
		"truncated": func(path string, _ []byte) error { return os.Truncate(path, 100) },
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		for reader, readStore := range map[string]func(*PartitionStore) error{
			"cursor": func(store *PartitionStore) error { return comparePages(store, items[7:]) },
			"scrub":  func(store *PartitionStore) error { return store.Scrub(t.Context(), skipPacing) },
			"lookup": func(store *PartitionStore) error {
				_, err := store.Read(items[7].Key)
				return err
			},
		} {
			t.Run(damage+"/"+reader, func(t *testing.T) {
				store := restoreToDisk(t, items)
				content, err := os.ReadFile(store.getExtentPath(1))
				require.NoError(t, errors.Join(err, damageFile(store.getExtentPath(1), content)))

				require.ErrorIs(t, readStore(store), ErrCorrupt)
				require.NoError(t, store.Err())
				require.EqualValues(t, 1, store.CountDamagedExtents())
				require.NoError(t, store.pebble.Close())

				store, err = openDiskPartition(t, store.pebble.path)
				require.NoError(t, err)
				require.Len(t, store.ListSavepoints(), 1)
				require.ErrorIs(t, readStore(store), ErrCorrupt)

				damaged := items
				if damage == "flipped bit" {
					damaged = items[7:]
				}
				require.NoError(t, errors.Join(store.Import(damaged), comparePages(store, items)))
				require.ErrorContains(t, store.Scrub(t.Context(), skipPacing), "removed the damaged extent")
				require.NoFileExists(t, store.getExtentPath(1))
				require.NoError(t, errors.Join(store.Scrub(t.Context(), skipPacing), comparePages(store, items)))
			})
		}
	}
}

func TestEntriesWithoutDurableLocatorsAreIgnored(t *testing.T) {
	items := newSmallestExtent()
	store := restoreToDisk(t)
	for range extentWriterCount {
		require.NoError(t, store.Import(items))
	}
	require.NoError(t, errors.Join(store.Sync(), store.Import(items), store.pebble.Close()))

	store, err := openDiskPartition(t, store.pebble.path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Scrub(t.Context(), skipPacing), comparePages(store, items)))
	require.Len(t, measureExtentFiles(t, vfs.Default, store.pebble.path), 1)
}

func TestMissingExtentIsFoundAtTheStart(t *testing.T) {
	store := restoreToDisk(t, newSmallestExtent())
	require.NoError(t, errors.Join(store.pebble.Close(), os.Remove(store.getExtentPath(1))))
	store, err := openDiskPartition(t, store.pebble.path)
	require.NoError(t, err)
	require.EqualValues(t, 1, store.CountDamagedExtents())
}

func TestTransientReadErrorOfAnExtentFailsOnlyThatRead(t *testing.T) {
	for reader, readPage := range map[string]func(*PartitionStore, Item) error{
		"cursor": func(store *PartitionStore, item Item) error { return comparePages(store, []Item{item}) },
		"lookup": func(store *PartitionStore, item Item) error {
			_, err := store.Read(item.Key)
			return err
		},
	} {
		t.Run(reader, func(t *testing.T) {
			var isArmed atomic.Bool
			files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
				if call.Kind == errorfs.OpFileReadAt && strings.HasSuffix(call.Path, ".extent") && isArmed.Swap(false) {
					return syscall.EIO
				}
				return nil
			}))
			items, engine := newSmallestExtent(), openTestEngine(t, files)
			store, err := NewStore(engine, nil).OpenPartition(0)
			require.NoError(t, err)
			require.NoError(t, errors.Join(store.Import(items), store.CommitRestore(newSavepoint(1), nil)))

			isArmed.Store(true)
			require.ErrorIs(t, readPage(store, items[3]), syscall.EIO)
			require.NoError(t, store.Err())
			require.NoError(t, errors.Join(comparePages(store, items), store.Scrub(t.Context(), skipPacing), engine.Close()))

			store, err = NewStore(openTestEngine(t, files), nil).OpenPartition(0)
			require.NoError(t, err)
			require.Len(t, store.ListSavepoints(), 1)
			require.NoError(t, comparePages(store, items))
		})
	}
}

func TestExtentsRecoverFromFailureOfEachCall(t *testing.T) {
	const deletedCount = 6
	items := newSmallestExtent()
	var isRestored bool
	failEachCall(t, func(files vfs.FS) {
		isRestored = false
		engine, err := OpenPebbleEngine(files, testStorePath, discardLogger)
		if err != nil {
			return
		}
		store, err := NewStore(engine, nil).OpenPartition(0)
		for count := 0; err == nil && count <= extentWriterCount; count++ { // The last import appends to an extent.
			err = store.Import(items)
		}
		isRestored = err == nil && store.CommitRestore(newSavepoint(1), listItemKeys(items[:deletedCount])) == nil
		if isRestored {
			_ = store.Scrub(t.Context(), skipPacing) // Its failure must lose no page.
		}
		_ = engine.Close() // The failed call can be one of Close.
	}, func(files vfs.FS) {
		engine := openTestEngine(t, files)
		store := openTestPartition(t, engine, nil)
		if isRestored || len(store.ListSavepoints()) > 0 {
			require.NoError(t, comparePages(store, items[deletedCount:]))
		}
		require.NoError(t, store.Scrub(t.Context(), skipPacing))
		require.Empty(t, measureExtentFiles(t, files, testStorePath))
		require.NoError(t, engine.Close())
	})
}
