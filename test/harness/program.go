package harness

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// FindProgram skips the test if the program is not installed, or fails it in CI.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("this test needs %s in PATH", name)
	}
	require.NoError(t, err, "CI is set, so %s is required", name)
	return path
}
