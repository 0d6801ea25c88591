package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedTableFooterGivesErrCorruptOrCorrectData(t *testing.T) {
	const footerBytes = 53
	for bitIndex := range 8 * footerBytes {
		files := vfs.NewMem()
		engine := openTestEngine(t, files)
		require.NoError(t, errors.Join(writeTable(engine, "key", "value"), engine.Close()))
		path := listTablePaths(t, files, testStorePath)[0]
		table, err := readFile(files, path)
		require.NoError(t, err)
		table[len(table)-footerBytes+bitIndex/8] ^= 1 << (bitIndex % 8)
		file, err := files.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(table)
		require.NoError(t, errors.Join(err, file.Close()))

		var value []byte
		if engine, err = openPebble(files, testStorePath, newPebbleOptions(), discardLogger); err == nil {
			// The scrub opens the table separately. It accepts damage to the footer's padding.
			scrubErr := engine.(*pebbleEngine).verifyTable(t.Context(), path, int64(len(table)), func(int) error { return nil })
			if value, err = engine.Get([]byte("key")); err != nil {
				require.Error(t, scrubErr, "bit %d", bitIndex)
			}
			_ = engine.Close() // It can repeat the corruption error.
		}

		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "bit %d", bitIndex)
		} else {
			require.Equal(t, "value", string(value), "bit %d", bitIndex)
		}
	}
}
