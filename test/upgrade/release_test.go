package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

// releasedCommit has data format 2, snapshot file 2 and protocol version 1.
const releasedCommit = "444d282"

func TestMain(m *testing.M) { harness.Main(m) }

// buildRelease returns the path of the cairn binary of releasedCommit.
func buildRelease(t *testing.T) string {
	directory := t.TempDir()
	archive, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "cairn")
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archive, releasedCommit).CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("commit %s is not in this checkout: %v: %s", releasedCommit, err, output)
	}
	require.NoError(t, err, "%s", output)
	runProgram(t, "tar", "-xf", archive, "-C", directory)
	runProgram(t, "go", "build", "-C", directory, "-buildvcs=false", "-o", executable, "./cmd/cairn")
	return executable
}

// runProgram requires that a program succeeds, and returns its standard output.
func runProgram(t *testing.T, executable string, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(t, err, "%v: %s%s", arguments, stdout, &stderr)
	return string(stdout)
}

// runCurrent is runProgram for a command of this build.
func runCurrent(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr, exitCode := harness.RunCommand(t.Context(), arguments...)
	require.Zero(t, exitCode, "%v: %s%s", arguments, stdout, stderr)
	return stdout
}
