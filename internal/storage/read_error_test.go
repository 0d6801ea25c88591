package storage

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// badSectorFS fails each read of the block at offset in the file at path, until that file is renamed or replaced.
type badSectorFS struct {
	vfs.FS
	path       string
	offset     int64
	isReplaced atomic.Bool
}

func (f *badSectorFS) Rename(oldPath, newPath string) error {
	if oldPath == f.path || newPath == f.path {
		f.isReplaced.Store(true)
	}
	return f.FS.Rename(oldPath, newPath)
}

func (f *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || path != f.path || f.isReplaced.Load() {
		return file, err
	}
	return badSectorFile{file, f.offset}, nil
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (badSectorFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.offset+blockBytes && f.offset < offset+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestUnreadableSectorOfLastSegmentIsDamageAndNoTornTail(t *testing.T) {
	for _, batchCount := range []int{0, 1} {
		files := vfs.NewMem()
		log, _, err := OpenLog(files, "/log", 1<<20, nil)
		require.NoError(t, err)
		appendBatches(t, log, batchCount)
		for _, size := range []int{1, 2 * blockBytes} {
			require.NoError(t, log.Append([]Entry{{Kind: EntryVotingState, Data: []byte(strings.Repeat("v", size))}}))
		}
		path := log.getPath(segmentID{first: 1})
		expected, err := readFile(files, path)
		require.NoError(t, errors.Join(err, log.Close()))

		log, recovered, err := OpenLog(&badSectorFS{FS: files, path: path, offset: blockBytes}, "/log", 1<<20, nil)
		require.NoError(t, err)
		require.True(t, recovered.Damaged)
		require.Nil(t, recovered.VotingState)
		appendBatches(t, log, 1)
		_, last := requireReadable(t, log)
		require.EqualValues(t, batchCount+1, last)
		if batchCount == 0 {
			path = "/log/remnant-00000000000000000001-0"
		}
		kept, err := readFile(files, path)
		require.NoError(t, err)
		require.Equal(t, expected, kept)
	}
}

func TestStoreWithAnUnreadableSectorIsSetAside(t *testing.T) {
	for _, pattern := range []string{".sst", "MANIFEST-"} {
		files := &badSectorFS{FS: vfs.NewMem()}
		engine := openTestEngine(t, files.FS)
		require.NoError(t, errors.Join(writeTable(engine, "key", "value"), engine.Close()))
		names, err := files.List(testStorePath)
		require.NoError(t, err)
		for _, name := range names {
			if strings.Contains(name, pattern) && !strings.HasPrefix(name, pebbleMarkerPrefix) {
				files.path = max(files.path, files.PathJoin(testStorePath, name))
			}
		}

		engine = openTestEngine(t, files)
		if _, err = engine.Get([]byte("key")); errors.Is(err, ErrCorrupt) {
			require.NoError(t, engine.Close())
			engine = openTestEngine(t, files)
			_, err = engine.Get([]byte("key"))
		}
		require.ErrorIs(t, err, ErrNotFound)
		require.True(t, files.isReplaced.Load())
		require.NoError(t, engine.Close())
	}
}

func TestDirectoryWaitsForAFileDescriptor(t *testing.T) {
	var isLimited atomic.Bool
	var failedCalls sync.Map
	directory, err := openTestDirectory(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
		needsDescriptor := call.Kind == errorfs.OpOpen || call.Kind == errorfs.OpCreate || call.Kind == errorfs.OpOpenDir || call.Kind == errorfs.OpList
		if isLimited.Load() && needsDescriptor {
			if _, hasFailed := failedCalls.LoadOrStore(call, nil); !hasFailed {
				return syscall.EMFILE
			}
		}
		return nil
	})), 1, nil)
	require.NoError(t, err)
	store, err := directory.Store.OpenPartition(0)
	require.NoError(t, err)

	isLimited.Store(true)
	items := newSmallestExtent()
	require.NoError(t, errors.Join(store.Import(items), store.Sync(), comparePages(store, items)))
	_, _, err = directory.OpenLog(0)
	require.NoError(t, err)
	require.False(t, directory.HasFailedWrite())
	require.NoError(t, directory.Close())
}

func TestStoreWhoseTableIsReadableAgainIsKept(t *testing.T) {
	files := vfs.NewMem()
	engine := openTestEngine(t, files)
	require.NoError(t, errors.Join(writeTable(engine, "key", "value"), engine.Close()))
	options := newPebbleOptions()
	options.DisableTableStats = true // Collecting them reads the table.
	engine, err := openPebble(&badSectorFS{FS: files, path: listTablePaths(t, files, testStorePath)[0]}, testStorePath, options, discardLogger)
	require.NoError(t, err)
	_, err = engine.Get([]byte("key"))
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, engine.Close())

	engine = openTestEngine(t, files)
	_, err = engine.Get([]byte("key"))
	require.NoError(t, errors.Join(err, engine.Close()))
}

func TestTableThatCannotBeOpenedIsRetriedWithADelay(t *testing.T) {
	files := vfs.NewMem()
	engine := openTestEngine(t, files)
	require.NoError(t, errors.Join(writeTable(engine, "key", "value"), engine.Close()))
	var openCount atomic.Int64
	start := time.Now()
	engine = openTestEngine(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpOpen && isTable(call.Path) && openCount.Add(1) <= 2 {
			return syscall.EACCES
		}
		return nil
	})))
	require.Eventually(t, func() bool { return openCount.Load() > 2 }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(start), 2*failedReadDelay)
	require.NoError(t, engine.Close())
}
