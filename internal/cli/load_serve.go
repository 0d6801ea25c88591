package cli

import (
	"net"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
)

func newLoadServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Submit a share of the load of benchmarks that run on another machine",
		Long: "Submit the share of synthetic load that \"cairn bench --load-workers\" assigns, and return every result to it.\n" +
			"Both need the directory of one test network. The connection is not encrypted, so use a private network.",
		Example: "  cairn load serve --network net --listen 0.0.0.0:7390 --clients 8",
		Args:    cobra.NoArgs,
	}
	networkPath := addNetworkFlag(command)
	address := command.Flags().String("listen", "127.0.0.1:7390", "`address` on which to accept benchmarks")
	var options loadgen.TargetOptions
	command.Flags().IntVar(&options.ClientCount, "clients", 1, clientsUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		defer raiseGCPercent()()
		ctx := command.Context()
		target, err := loadgen.OpenTarget(ctx, *networkPath, options)
		if err != nil {
			return err
		}
		defer target.Close()
		accounts, err := target.ListAccounts(ctx)
		if err != nil {
			return err
		}
		worker, err := loadgen.NewWorker(target, accounts)
		if err != nil {
			return err
		}
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", *address)
		if err != nil {
			return err
		}
		printProgress(command, "Listening on %s", listener.Addr())
		return worker.Serve(ctx, listener, func(err error) { printProgress(command, "%v", err) })
	}
	return command
}
