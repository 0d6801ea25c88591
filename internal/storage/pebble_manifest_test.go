package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"
)

// openEngineWithManifest returns an engine whose MANIFEST has a record for each of two flushes. The last one starts at lastOffset.
func openEngineWithManifest(t *testing.T, files vfs.FS) (engine Engine, path string, content []byte, lastOffset int) {
	engine = openTestEngine(t, files)
	name, err := atomicfs.ReadMarker(files, testStorePath, "manifest")
	require.NoError(t, err)
	path = files.PathJoin(testStorePath, name)
	for _, key := range []string{"first", "second"} {
		require.NoError(t, errors.Join(engine.Write([]Mutation{newMutation(key, "value")}), engine.Sync()))
		lastOffset = len(content)
		content, err = readFile(files, path)
		require.NoError(t, err)
	}
	return engine, path, content, lastOffset
}

func TestScrubFindsADamagedManifest(t *testing.T) {
	for _, distance := range []int{-1, 10} {
		files := vfs.NewMem()
		engine, path, content, lastOffset := openEngineWithManifest(t, files)
		require.NoError(t, ScrubEngine(t.Context(), engine, func(int) error { return nil }))
		writeTestFile(t, files, path, flipBit(content, lastOffset+distance))
		require.ErrorIs(t, ScrubEngine(t.Context(), engine, func(int) error { return nil }), ErrCorrupt)
	}
}

func TestOpenTellsADamagedManifestFromAnInterruptedWrite(t *testing.T) {
	for distance, expected := range map[int]error{-1: ErrCorrupt, 10: nil} {
		files := vfs.NewCrashableMem()
		engine, path, content, lastOffset := openEngineWithManifest(t, files)
		files = files.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, engine.Close())
		writeTestFile(t, files, path, flipBit(content, lastOffset+distance))
		engine, err := openPebble(files, testStorePath, newPebbleOptions(), discardLogger)
		require.ErrorIs(t, err, expected)
		if err == nil {
			require.NoError(t, engine.Close())
		} else {
			require.Len(t, listTablePaths(t, files, testStorePath), 2)
		}
	}
}

func TestOpenFindsADamagedManifestTailAfterACleanClose(t *testing.T) {
	for name, damage := range map[string]func(content []byte, lastOffset int) []byte{
		"flipped bit":    func(content []byte, lastOffset int) []byte { return flipBit(content, lastOffset+10) },
		"partial record": func(content []byte, _ int) []byte { return content[:len(content)-1] },
		"absent record":  func(content []byte, lastOffset int) []byte { return content[:lastOffset] },
	} {
		files := vfs.NewMem()
		engine, path, content, lastOffset := openEngineWithManifest(t, files)
		require.NoError(t, engine.Close())
		writeTestFile(t, files, path, damage(content, lastOffset))
		_, err := openPebble(files, testStorePath, newPebbleOptions(), discardLogger)
		require.ErrorIs(t, err, ErrCorrupt, name)
		require.Len(t, listTablePaths(t, files, testStorePath), 2, name)
	}
}
