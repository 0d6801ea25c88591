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
