package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/web"
)

const (
	defaultWebAddress   = "127.0.0.1:7380"
	guardReloadInterval = 500 * time.Millisecond
)

func newWebCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "web",
		Short: "Serve the read-only status page of a network",
		Long: "Serve the read-only status page of a network until SIGTERM or SIGINT, and print its URL.\n" +
			"Every node serves the same page on its admin listener.",
		Args: cobra.NoArgs,
	}
	path := addNetworkFlag(command)
	address := command.Flags().String("listen", defaultWebAddress, "`address` to listen on; beyond loopback, a visitor needs TLS and a token in "+netdir.CredentialsFile)
	var files access.Files
	command.Flags().StringVar(&files.Certificate, "tls-certificate-file", "", "PEM `file` with the certificate for an address beyond loopback")
	command.Flags().StringVar(&files.Key, "tls-key-file", "", "PEM `file` with its private key")
	command.MarkFlagsRequiredTogether("tls-certificate-file", "tls-key-file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := netdir.Open(*path)
		if err != nil {
			return err
		}
		if files.Certificate == "" && !apitls.IsLoopback(*address) {
			return fmt.Errorf("--listen %s is beyond loopback, which needs --tls-certificate-file and --tls-key-file", *address)
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		protectErrorOutput(command)
		scheme, authenticate := "http", access.AdmitLoopbackHosts(nil)
		if files.Certificate != "" {
			files.Credentials = filepath.Join(*path, netdir.CredentialsFile)
			guard, err := access.NewGuard(files, nil)
			if err != nil {
				return err
			}
			defer followGuardFiles(command, guard)()
			scheme, authenticate, listener = "https", guard.AuthenticateClient, guard.OfferTLS(listener)
		}
		defer handleHangups(func() { printProgress(command, hangupMessage) })()
		page := web.NewServer(func() client.Config {
			// An invalid file leaves the previous nodes in use.
			if nodes, err := netdir.ReadNodes(filepath.Join(*path, netdir.NodesFile), directory.Genesis.PartitionCount); err == nil {
				directory.Nodes = nodes
			}
			return netclient.BuildConfig(directory)
		})
		defer page.Close()
		server := access.NewHTTPServer(access.RequireCaller(authenticate, page))
		defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
		fmt.Fprintf(command.OutOrStdout(), "%s://%s/\n", scheme, listener.Addr())
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}

// followGuardFiles reloads the files of guard, and reports each new problem, until stop is called.
func followGuardFiles(command *cobra.Command, guard *access.Guard) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var task sync.WaitGroup
	task.Go(func() {
		var reported string
		for async.Sleep(ctx, guardReloadInterval) == nil {
			err := errors.Join(guard.ReloadCredentials(), guard.ReloadCertificate(time.Now()))
			if err != nil && err.Error() != reported {
				fmt.Fprintf(command.ErrOrStderr(), "warning: %v\n", err)
			}
			reported = fmt.Sprint(err)
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
