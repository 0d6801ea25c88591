package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// readFiles returns the content of each regular file in directory, by name.
func readFiles(t *testing.T, files vfs.FS, directory string) map[string]string {
	names, err := files.List(directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, name := range names {
		path := files.PathJoin(directory, name)
		info, err := files.Stat(path)
		require.NoError(t, err)
		if !info.IsDir() {
			content, err := readFile(files, path)
			require.NoError(t, err)
			contents[name] = string(content)
		}
	}
	return contents
}

func createClosedStore(t *testing.T, files vfs.FS, path string) {
	engine, err := OpenPebbleEngine(files, path, discardLogger)
	require.NoError(t, err)
	_, err = engine.Get([]byte("key"))
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, errors.Join(writeTable(engine, "key", "durable"), engine.Close()))
}

func TestStoreOfALaterPebbleFormatIsRefusedAndKept(t *testing.T) {
	for _, isMarkedCorrupt := range []bool{false, true} {
		files := vfs.NewMem()
		createClosedStore(t, files, testStorePath)
		writeTestFile(t, files, files.PathJoin(testStorePath, "marker.format-version.000099.099"), nil)
		if isMarkedCorrupt {
			require.NoError(t, markCorrupt(files, testStorePath))
		}
		expected := readFiles(t, files, testStorePath)

		_, err := OpenPebbleEngine(files, testStorePath, discardLogger)

		require.ErrorIs(t, err, ErrIncompatible)
		require.ErrorContains(t, err, "/store has Pebble format 99")
		require.Equal(t, expected, readFiles(t, files, testStorePath))
	}
}

func TestUnusableStoreIsSetAsideInsideItsSymlinkedDirectory(t *testing.T) {
	for pattern, damageFile := range map[string]func(path string) error{
		"MANIFEST-*":        os.Remove,
		"marker.manifest.*": os.Remove,
		"marker.*":          os.Remove,
		"*.sst":             func(path string) error { return markCorrupt(vfs.Default, filepath.Dir(path)) },
	} {
		t.Run(pattern, func(t *testing.T) {
			target, link := t.TempDir(), filepath.Join(t.TempDir(), storeName)
			require.NoError(t, errors.Join(os.Symlink(target, link), os.Mkdir(filepath.Join(target, "lost+found"), directoryMode)))
			createClosedStore(t, vfs.Default, link)
			expected := map[string]map[string]string{}
			for _, name := range []string{"set-aside-1", "set-aside-2"} {
				paths, err := filepath.Glob(filepath.Join(target, pattern))
				require.NoError(t, err)
				for _, path := range paths {
					require.NoError(t, damageFile(path))
				}
				expected[name] = readFiles(t, vfs.Default, target)
				expected[name][corruptionMarkerName] = ""
				createClosedStore(t, vfs.Default, link)
			}

			actualTarget, err := os.Readlink(link)
			require.NoError(t, err)
			require.Equal(t, target, actualTarget)
			require.DirExists(t, filepath.Join(target, "lost+found"))
			for name, contents := range expected {
				require.Equal(t, contents, readFiles(t, vfs.Default, filepath.Join(target, name)))
			}
		})
	}
}

func TestSettingAsideRecoversFromFailureOfEachCall(t *testing.T) {
	var expected map[string]string
	failEachCall(t, func(files vfs.FS) {
		createClosedStore(t, vfs.Root(files), testStorePath)
		require.NoError(t, markCorrupt(vfs.Root(files), testStorePath))
		expected = readFiles(t, vfs.Root(files), testStorePath)
		if engine, err := OpenPebbleEngine(files, testStorePath, discardLogger); err == nil {
			_ = engine.Close() // The failed call can be one of Close.
		}
	}, func(files vfs.FS) {
		createClosedStore(t, files, testStorePath)
		require.Equal(t, expected, readFiles(t, files, files.PathJoin(testStorePath, "set-aside-1")))
	})
}
