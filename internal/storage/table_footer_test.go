package storage

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// This test is expected to fail: it passes while the bug shows. The footer of a row-based table has no checksum.
// If its format version reads as a columnar one, Pebble 2.1.7 panics, where the store should report ErrCorrupt.
func TestKnownBugDamagedTableVersionEndsTheProcess(t *testing.T) {
	const childVariable = "CAIRN_TEST_READ_DAMAGED_TABLE"
	if os.Getenv(childVariable) != "" {
		readTableWithColumnarVersion(t)
		return
	}
	// Pebble also opens tables on goroutines of its own, so only another process can observe the panic.
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")

	output, err := child.CombinedOutput()

	require.Error(t, err, "the bug no longer shows; after a fix, remove its entry in docs/known-issues.md")
	require.Regexp(t, `panic: pebble/table: \d+: unknown key schema ""`, string(output))
}

func readTableWithColumnarVersion(t *testing.T) {
	// A table ends with 4 bytes of version, little-endian, and 8 of its magic number.
	const versionOffsetFromEnd, rowVersion, columnarVersion = 12, 4, 5
	files := vfs.NewMem()
	engine := openTestEngine(t, files)
	require.NoError(t, errors.Join(writeTable(engine, "key", "value"), engine.Close()))
	names, err := files.List(testStorePath)
	require.NoError(t, err)
	path := files.PathJoin(testStorePath, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	table, err := readFile(files, path)
	require.NoError(t, err)
	require.EqualValues(t, rowVersion, table[len(table)-versionOffsetFromEnd])
	table[len(table)-versionOffsetFromEnd] = columnarVersion
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(table)
	require.NoError(t, errors.Join(err, file.Close()))

	_, err = openTestEngine(t, files).Get([]byte("key"))

	require.Error(t, err)
}
