package storage

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDirectFileMatchesWrittenBytes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writer, err := vfs.Default.Create(path, coldWrites)
	require.NoError(t, err)
	reader, err := vfs.Default.Open(path)
	require.NoError(t, err)
	writer, reader = bypassCache(writer), bypassCache(reader)

	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var expected []byte
	for _, size := range []int{1, blockBytes - 1, blockBytes, 0, 70_000, directBufferBytes, 3, 3*directBufferBytes + 5, 999} {
		data := make([]byte, size)
		_, _ = source.Read(data)
		expected = append(expected, data...)
		_, err := writer.Write(data)
		require.NoError(t, err)
		require.NoError(t, writer.SyncData())

		offset := random.IntN(len(expected))
		actual := make([]byte, len(expected)-offset)
		_, err = reader.ReadAt(actual, int64(offset))
		require.NoError(t, err)
		require.Equal(t, expected[offset:], actual)
	}
	require.NoError(t, writer.Sync())
	count, err := reader.ReadAt(make([]byte, 10), int64(len(expected)-4))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 4, count)
	require.NoError(t, writer.Close())
	require.NoError(t, reader.Close())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// syncTrackingFS counts the writes to real files that no fsync has followed.
type syncTrackingFS struct {
	vfs.FS
	writeCount, unsyncedWriteCount int
}

type syncTrackingFile struct {
	vfs.File
	files *syncTrackingFS
}

func (f *syncTrackingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &syncTrackingFile{file, f}, err
}

func (f *syncTrackingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.files.writeCount++
	f.files.unsyncedWriteCount++
	return f.File.WriteAt(data, offset)
}

func (f *syncTrackingFile) Sync() error {
	f.files.unsyncedWriteCount = 0
	return f.File.Sync()
}

func (f *syncTrackingFile) SyncData() error {
	f.files.unsyncedWriteCount = 0
	return f.File.SyncData()
}

// A direct write is readable at once, but can stay in the volatile cache of the device.
func TestDirectLogFileIsSyncedAfterItsLastWrite(t *testing.T) {
	files := &syncTrackingFS{FS: vfs.Default}
	log, _, err := OpenLog(files, t.TempDir(), testSegmentBytes, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	if _, isDirect := log.file.(*directFile); !isDirect {
		t.Skip("the file system has no direct I/O")
	}
	for range 12 {
		previousCount := files.writeCount
		appendBatches(t, log, 1)
		require.Greater(t, files.writeCount, previousCount)
		require.Zero(t, files.unsyncedWriteCount)
	}
	require.NoError(t, log.Reset(100))
	require.Zero(t, files.unsyncedWriteCount)
}
