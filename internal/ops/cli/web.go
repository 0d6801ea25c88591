package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/web"
)

const defaultWebAddress = "127.0.0.1:7380"

func newWebCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "web",
		Short: "Serve the read-only status page of a network",
		Long: "Serve the read-only status page of a network until SIGTERM or SIGINT, and print its URL.\n" +
			"Every node serves the same page on its admin listener.",
		Args: cobra.NoArgs,
	}
	path := addNetworkFlag(command)
	address := command.Flags().String("listen", defaultWebAddress, "`address` to listen on; the page has no authentication")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := netdir.Open(*path)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		page := web.NewServer(func() client.Config { return netclient.BuildConfig(directory) })
		defer page.Close()
		server := &http.Server{Handler: page, ReadHeaderTimeout: readTimeout}
		defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
		fmt.Fprintf(command.OutOrStdout(), "http://%s/\n", listener.Addr())
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}
