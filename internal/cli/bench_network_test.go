package cli

import (
	"context"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/bench"
)

func TestInterruptedAuditIsNotReportedAsFailed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	flags := &benchFlags{command: &cobra.Command{}, config: bench.Config{Path: t.TempDir()}}
	flags.command.SetContext(ctx)
	flags.command.SetErr(io.Discard)

	outcome, err := flags.auditNetwork(1)
	require.EqualError(t, err, "the audit failed")
	require.Equal(t, "failed", outcome)

	cancel()

	outcome, err = flags.auditNetwork(1)
	require.EqualError(t, err, "the audit was interrupted: context canceled")
	require.Equal(t, "interrupted", outcome)
}
