// Package cli implements the commands of the cairn binary. It parses flags and
// formats results, and leaves the work to the packages below it. It may import
// any package of the module, and only cmd/cairn imports it.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/version"
)

// Run executes the command that arguments name and returns the exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if command, err := root.ExecuteContextC(ctx); err != nil {
		fmt.Fprintf(stderr, "%s: %v\n", command.CommandPath(), err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cairn",
		Short:         "A Byzantine-fault-tolerant validator network for many small payment chains",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(),
		newKeygenCommand(),
		newInitCommand(),
		newGenesisCommand(),
		newDoctorCommand(),
		newNodeCommand(),
		newCommitteeCommand(),
		newLostDiskCommand(),
		newLocalnetCommand(),
		newPayCommand(),
		newPayrollCommand(),
		newReceiptCommand(),
		newStatementCommand(),
		newChainCommand(),
		newWebCommand(),
		newStatusCommand(),
		newSnapshotCommand(),
		newArchiveCommand(),
		newInspectCommand(),
		newPruneCommand(),
		newDropCommand(),
		newDeliveryCommand(),
		newDeployCommand(),
		newLoadCommand(),
		newAuditCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	return root
}

// newCommandGroup returns a command that only holds subcommands. Unlike a bare
// cobra.Command, it fails on an unknown subcommand.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
