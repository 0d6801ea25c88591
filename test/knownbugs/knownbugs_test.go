package knownbugs

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

var pythonPath = flag.String("knownbugs.python", "", "run the scripts, which takes minutes, with this interpreter; `make known-bugs` sets it")

const (
	scriptTimeout = 10 * time.Minute
	// A script exits with exitCodeBug if its bug shows, with 0 if it does not, and with 2 if its set-up fails.
	exitCodeBug = 1
	// A bug is open if it shows in any of maxRunCount runs.
	maxRunCount = 3
)

// knownBug is a script in testdata.
type knownBug struct {
	script string
	// dependsOnTiming marks a script whose set-up or trigger often fails.
	dependsOnTiming bool
}

func TestEachKnownBugStillShows(t *testing.T) {
	if *pythonPath == "" {
		t.Skip("run `make known-bugs`")
	}
	// Some scripts run the binary as another user.
	directory := harness.CreateDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o755))
	executable := filepath.Join(directory, "cairn")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "../../cmd/cairn").CombinedOutput()
	require.NoError(t, err, "%s", output)
	environment := append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")

	for _, bug := range knownBugs {
		t.Run(bug.script, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("testdata", bug.script))
			require.NoError(t, err)
			require.FileExists(t, path)
			for range maxRunCount {
				exitCode, output := runScript(t.Context(), environment, path, executable)
				if exitCode == exitCodeBug {
					require.NotRegexp(t, `\n\w+Error: .*\n$`, output, "an uncaught exception has the same exit code")
					t.Logf("failed, as expected: %s", output[strings.LastIndexByte(strings.TrimSpace(output), '\n')+1:])
					return
				}
				t.Logf("exit code %d:\n%s", exitCode, output)
				if bug.dependsOnTiming {
					t.Skip("the bug did not show in this run")
				}
			}
			t.Fatal("the bug no longer shows; after a fix, remove the script and its entry in README.md or docs/known-issues.md")
		})
	}
}

func runScript(ctx context.Context, environment []string, arguments ...string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(ctx, scriptTimeout)
	defer cancel()
	script := exec.CommandContext(ctx, *pythonPath, arguments...)
	script.Dir, script.Env, script.WaitDelay = "../..", environment, time.Minute
	script.Cancel = func() error { return script.Process.Signal(syscall.SIGINT) } // The script then stops its nodes.
	combined, _ := script.CombinedOutput()
	return script.ProcessState.ExitCode(), string(combined)
}
