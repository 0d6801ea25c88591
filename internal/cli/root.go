// Package cli implements the commands of the cairn binary. It parses flags and
// formats results, and leaves the work to the packages below it. It may import
// any package of the module, and only cmd/cairn, docgen and tests import it.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/maintenance"
	"github.com/corvane-pay/cairn/internal/version"
)

// Run executes the command that arguments name and returns the exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	var name string
	if len(arguments) > 0 {
		name = arguments[0]
	}
	root := newRootCommand(name)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if command, err := root.ExecuteContextC(ctx); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
		if errors.As(err, new(*maintenance.UnsafeError)) {
			return exitCodeUnsafe
		}
		return 1
	}
	return 0
}

// listCommandConstructors returns the top-level commands by name.
func listCommandConstructors() map[string]func() *cobra.Command {
	return map[string]func() *cobra.Command{
		"archive":     newArchiveCommand,
		"audit":       newAuditCommand,
		"bench":       newBenchCommand,
		"chain":       newChainCommand,
		"committee":   newCommitteeCommand,
		"credential":  newCredentialCommand,
		"delivery":    newDeliveryCommand,
		"demo":        newDemoCommand,
		"deploy":      newDeployCommand,
		"doctor":      newDoctorCommand,
		"drop":        newDropCommand,
		"genesis":     newGenesisCommand,
		"hold":        newHoldCommand,
		"init":        newInitCommand,
		"inspect":     newInspectCommand,
		"keygen":      newKeygenCommand,
		"load":        newLoadCommand,
		"localnet":    newLocalnetCommand,
		"lost-disk":   newLostDiskCommand,
		"maintenance": newMaintenanceCommand,
		"node":        newNodeCommand,
		"pay":         newPayCommand,
		"payment":     newPaymentCommand,
		"payroll":     newPayrollCommand,
		"prune":       newPruneCommand,
		"receipt":     newReceiptCommand,
		"resume":      newResumeCommand,
		"snapshot":    newSnapshotCommand,
		"statement":   newStatementCommand,
		"status":      newStatusCommand,
		"version":     newVersionCommand,
		"web":         newWebCommand,
	}
}

// newRootCommand returns the root with only the command called name, which shortens the
// start of the process. If there is no such command, the root has all of them.
func newRootCommand(name string) *cobra.Command {
	root := &cobra.Command{
		Use:           "cairn",
		Short:         "A Byzantine-fault-tolerant validator network for many small payment chains",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: checkOutputFlags,
	}
	constructors := listCommandConstructors()
	if constructor, isKnown := constructors[name]; isKnown {
		root.AddCommand(constructor())
		return root
	}
	for _, constructor := range constructors {
		root.AddCommand(constructor())
	}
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
