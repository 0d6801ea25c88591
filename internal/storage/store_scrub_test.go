package storage

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStoreScrubFindsPersistentDamageBehindTheBlockCache(t *testing.T) {
	for name, test := range map[string]struct {
		damageTable     func(path string, content []byte) error
		readError       error
		failedReadCount int64
		expected        error
	}{
		"flipped bit": {damageTable: func(path string, content []byte) error {
			return os.WriteFile(path, flipBit(content, len(content)/2), 0o600)
		}, expected: ErrCorrupt},
		"truncated":         {damageTable: func(path string, _ []byte) error { return os.Truncate(path, 100) }, expected: ErrCorrupt},
		"deleted":           {damageTable: func(path string, _ []byte) error { return os.Remove(path) }, expected: ErrCorrupt},
		"unreadable sector": {readError: syscall.EIO, failedReadCount: 100, expected: ErrCorrupt},
		"one failed read":   {readError: syscall.EIO, failedReadCount: 1},
		"out of memory":     {readError: syscall.ENOMEM, failedReadCount: 100},
	} {
		t.Run(name, func(t *testing.T) {
			var remainingFailures atomic.Int64
			directory, options := t.TempDir(), newPebbleOptions()
			options.DisableTableStats = true // Collecting them reads the table.
			engine, err := openPebble(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(call errorfs.Op) error {
				if call.Kind == errorfs.OpOpen && isTable(call.Path) && remainingFailures.Add(-1) >= 0 {
					return test.readError
				}
				return nil
			})), directory, options, discardLogger)
			require.NoError(t, err)
			for index := range 4 * ScrubReadBytes / tableBlockBytes {
				require.NoError(t, engine.Write([]Mutation{{fmt.Append(nil, "key", index), make([]byte, tableBlockBytes)}}))
			}
			require.NoError(t, engine.Sync())
			_, err = listEntries(engine, "") // Fills the block cache.
			require.NoError(t, err)
			path, pacedBytes := listTablePaths(t, vfs.Default, directory)[0], 0
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			countRead := func(byteCount int) error {
				pacedBytes += byteCount
				return nil
			}
			require.NoError(t, ScrubEngine(t.Context(), engine, countRead))
			require.InEpsilon(t, len(content), pacedBytes, 0.1)

			if test.damageTable != nil {
				require.NoError(t, test.damageTable(path, content))
			}
			remainingFailures.Store(test.failedReadCount)

			err = ScrubEngine(t.Context(), engine, countRead)
			require.Equal(t, test.failedReadCount == 1, err == nil, "error of the scrub: %v", err)
			require.ErrorIs(t, engine.Err(), test.expected)
			require.NoError(t, engine.Close())
		})
	}
}
