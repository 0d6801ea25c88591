package record

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestRecordedAnswersKeepThePromises(t *testing.T) {
	python := harness.FindProgram(t, "python3")
	if err := exec.CommandContext(t.Context(), python, "-c", "import cryptography").Run(); err != nil {
		require.Empty(t, os.Getenv("CI"), "CI is set, so the Python package cryptography is required")
		t.Skipf("this test needs the Python package cryptography: %v", err)
	}
	// The go command reuses a result unless a file or directory that this process has read has changed.
	_, err := os.ReadDir(".")
	require.NoError(t, err)
	executable, err := os.Executable()
	require.NoError(t, err)
	checker := exec.CommandContext(t.Context(), python, "-B", "check_promises.py", "--binary", executable,
		"--seed", "1", "--topology", "sharded", "--faults", "roll_back_in_isolation,stop_after_rejoin,wipe_all_in_turn", "--falsify")
	checker.Cancel = func() error { return checker.Process.Signal(syscall.SIGTERM) } // The checker then stops its nodes.

	output, err := checker.CombinedOutput()

	require.NoError(t, err, "%s", output)
	t.Logf("%s", output)
}
