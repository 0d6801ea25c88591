package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/maintenance"
)

const (
	defaultOutageDuration = 30 * time.Minute
	// exitCodeUnsafe distinguishes a refused outage from every other failure.
	exitCodeUnsafe = 2
)

func newMaintenanceCommand() *cobra.Command {
	return newCommandGroup("maintenance", "Reserve and release the outage of a validator or archive", newMaintenanceBeginCommand(), newMaintenanceEndCommand())
}

func newMaintenanceOperator(network *connection) *maintenance.Operator {
	return maintenance.NewOperator(network.Client, func(message string) { printProgress(network.command, "%s", message) })
}

func newMaintenanceBeginCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "begin NAME",
		Short: "Reserve an outage with the committee, and move leadership and clients away",
		Long: "Reserve the outage of the validator or archive with this name, key or index, if it can be wiped together with\n" +
			"every other reserved one. Then move leadership and clients away from it. Stop it before the reservation expires.\n" +
			"The exit status is 0 if the outage is granted, 2 if it is unsafe now, and 1 after any other failure.",
		Args: cobra.ExactArgs(1),
	}
	duration := command.Flags().Duration("duration", defaultOutageDuration, "how long the reservation lasts unless it is released; at most 24h")
	waitTimeout := command.Flags().Duration("wait", 0, "how long to keep trying while the outage is unsafe")
	return withConnection(command, 0, func(ctx context.Context, network *connection, arguments []string) error {
		name := arguments[0]
		grant, err := newMaintenanceOperator(network).Begin(ctx, name, *duration, *waitTimeout)
		if refusal, isUnsafe := errors.AsType[*maintenance.UnsafeError](err); isUnsafe {
			return errors.Join(err, printResult(command, map[string]any{"name": name, "granted": false, "reasons": refusal.Reasons}, func(io.Writer) {}))
		}
		if err != nil {
			return err
		}
		if !grant.IsDrained {
			printProgress(command, "warning: %s may still lead a partition or serve clients, so stopping it can delay payments", name)
		}
		expiry := grant.Expiry.UTC().Format(time.RFC3339)
		result := map[string]any{"name": name, "key": grant.Key, "granted": true, "drained": grant.IsDrained, "expires": expiry}
		return printResult(command, result, func(output io.Writer) {
			fmt.Fprintf(output, "The outage of %s is reserved until %s. Afterwards, run \"cairn maintenance end %s\".\n", name, expiry, name)
		})
	})
}

func newMaintenanceEndCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "end NAME",
		Short: "Wait until the validator or archive is ready again, and release its reservation",
		Long: "Wait until the validator or archive with this name, key or index is ready in every partition, and release its\n" +
			"reservation. Progress goes to standard error. After a timeout, the reservation stays until it expires.",
		Args: cobra.ExactArgs(1),
	}
	skipsWait := command.Flags().Bool("no-wait", false, "release the reservation of one that will not return")
	return withConnection(command, 0, func(ctx context.Context, network *connection, arguments []string) error {
		name := arguments[0]
		result, err := newMaintenanceOperator(network).End(ctx, name, !*skipsWait)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"name": name, "released": result == maintenance.ReleasedReservation}, func(output io.Writer) {
			if !*skipsWait {
				fmt.Fprintf(output, "%s is ready.\n", name)
			}
			switch result {
			case maintenance.ReleasedReservation:
				fmt.Fprintf(output, "The reservation of %s is released.\n", name)
			case maintenance.EndedExpiredOutage:
				fmt.Fprintf(output, "An outage of %s has ended after its reservation expired. A later reservation stays, because no node has restarted in it; "+
					"the next \"cairn maintenance end\" releases it.\n", name)
			case maintenance.NoReservation:
				fmt.Fprintf(output, "%s has no reservation.\n", name)
			}
		})
	})
}
