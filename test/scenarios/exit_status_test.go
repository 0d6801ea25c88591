package scenarios

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cli"
	"github.com/corvane-pay/cairn/test/harness"
)

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestPayReportsItsOutcomeIfStandardOutputFails(t *testing.T) {
	t.Parallel()
	n := harness.Launch(t, harness.DefaultSpec())
	var stderr strings.Builder
	arguments := []string{"pay", "--network", n.Path, "--from", "1", "--to", "2", "--amount", "1", "--wait", "credited", "--json"}
	require.Equal(t, 1, cli.Run(n.NewContext(), arguments, fullDiskWriter{}, &stderr))
	require.Regexp(t, `operation [0-9a-f-]{36} is credited`, stderr.String())
}

func TestInterruptedTraceFails(t *testing.T) {
	t.Parallel()
	n := harness.Launch(t, harness.DefaultSpec())
	historyPath := filepath.Join(n.Path, "history.jsonl")
	trace := filepath.Join(n.Path, "trace.csv")
	require.NoError(t, os.WriteFile(trace, []byte("offset_ms,sender,recipient,amount\n600000,1,2,1\n"), 0o600))
	ctx, interrupt := context.WithCancel(n.NewContext())
	go func() {
		defer interrupt()
		assert.Eventually(t, func() bool {
			_, err := os.Stat(historyPath)
			return err == nil
		}, harness.Timeout, 10*time.Millisecond)
	}()
	_, stderr, exitCode := harness.RunCommand(ctx, "load", "--network", n.Path, "--trace", trace, "--history", historyPath)
	require.Equal(t, 1, exitCode)
	require.Contains(t, stderr, "1 of the trace's 1 payments were not submitted")
}
