package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The released commits, by their highest protocol version.
const (
	// Version1Commit has data format 2 and snapshot file 2.
	Version1Commit = "444d282"
	// Version2Commit adds extents, history index 2, history segment 1 and closings.
	Version2Commit = "f5c4ce1"
	// Version3Commit is the only release whose nodes may run beside those of this build.
	Version3Commit = "0e0bb7a"
)

// BuildRelease returns the path of the cairn binary of commit. The test's package must be directly below test/.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	directory := t.TempDir()
	archive, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "cairn")
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archive, commit).CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("commit %s is not in this checkout: %v: %s", commit, err, output)
	}
	require.NoError(t, err, "%s", output)
	for _, command := range [][]string{
		{"tar", "-xf", archive, "-C", directory},
		{"go", "build", "-C", directory, "-trimpath", "-buildvcs=false", "-o", executable, "./cmd/cairn"},
	} {
		output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%v: %s", command, output)
	}
	return executable
}
