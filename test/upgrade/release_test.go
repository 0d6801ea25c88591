package upgrade

import (
	"bytes"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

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
