package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Wipe and restore every validator of a local network while payments are undelivered",
		Args:  cobra.NoArgs,
	}
	addJSONFlag(command)
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "limit on the whole run")
	var options demo.Options
	addFirstPortFlag(command, &options.FirstPort)
	addProtocolVersionFlag(command, &options.ProtocolVersion)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		directory, err := os.MkdirTemp("", "cairn-demo-")
		if err != nil {
			return err
		}
		result, err := demo.Run(ctx, directory, options, command.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("%w; the nodes' logs are in %s", err, directory)
		}
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) { printDemoResult(output, result) })
	}
	return command
}

func printDemoResult(output io.Writer, result demo.Result) {
	fmt.Fprintf(output, "\nSettlement\t%.0f payments/s\n", result.PaymentsPerSecond)
	fmt.Fprintf(output, "Merchant checkpoint\t%d undelivered payments from %d blocks\n", result.UnfinishedMessages, result.UnfinishedBlocks)
	for _, restore := range result.Restores {
		fmt.Fprintf(output, "Rejoin of %s\t%.2f s, %.0f MB verified, %d outbox messages rebuilt\n",
			restore.Validator, restore.Seconds, float64(restore.DownloadedBytes)/1e6, restore.RebuiltOutboxMessages)
	}
	fmt.Fprintf(output, "Delivery\t%d payments, once and in order, in %.2f s\n", result.DeliveredPayments, result.DeliverySeconds)
	fmt.Fprintln(output, "Audit\tpassed")
}
