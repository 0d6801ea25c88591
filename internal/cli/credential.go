package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// formatDistributionNote says where nodes need changedFile, which is the credentials file at path or its admin file.
func formatDistributionNote(path, changedFile string) string {
	destination := "as its credentials_file"
	if changedFile != path {
		destination = "beside its credentials_file (NAME.admin.toml for NAME.toml)"
	}
	return fmt.Sprintf("Each node applies the change within a second of having this %s %s.\n", changedFile, destination)
}

func newCredentialCommand() *cobra.Command {
	return newCommandGroup("credential", "Issue and revoke the credentials of clients and operators",
		newCredentialIssueCommand(), newCredentialRevokeCommand(), newCredentialListCommand(), newCredentialCertificateCommand())
}

// withCredentialsFile adds --network and --json to command, and makes it call run with the path of the credentials file.
func withCredentialsFile(command *cobra.Command, run func(path string, arguments []string) error) *cobra.Command {
	directory := addNetworkFlag(command)
	addJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if _, err := os.Stat(*directory); err != nil {
			return err
		}
		return run(filepath.Join(*directory, netdir.CredentialsFile), arguments)
	}
	return command
}

func newCredentialIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue NAME",
		Short: "Create a token and add its hash to " + netdir.CredentialsFile,
		Example: "  cairn credential issue shop --scope submit,read:7 --output shop.token --network net\n" +
			"  cairn credential issue operator --scope submit,read-all,operate --output net/" + netdir.TokenFile + " --network net",
		Args: cobra.ExactArgs(1),
	}
	permissions := command.Flags().StringSlice("scope", nil, "`permissions`: any of submit, read:CHAIN, read-all and operate, or only admin:KEY")
	tokenPath := command.Flags().String("output", "", "new `file` for the secret token")
	requireFlags(command, "scope", "output")
	return withCredentialsFile(command, func(path string, arguments []string) error {
		var scope access.Scope
		if err := scope.UnmarshalText([]byte(strings.Join(*permissions, ","))); err != nil {
			return err
		}
		name, token := arguments[0], access.GenerateScopedToken(scope)
		if err := netdir.WriteTokenFile(*tokenPath, token); err != nil {
			return err
		}
		if err := access.AddCredential(path, name, scope, token); err != nil {
			return errors.Join(err, os.Remove(*tokenPath))
		}
		changedFile := access.SelectCredentialsFile(path, scope)
		return printResult(command, map[string]any{"name": name, "scope": scope, "token_file": *tokenPath, "credentials_file": changedFile}, func(output io.Writer) {
			fmt.Fprintf(output, "Issued %s with scope %s. Its token is in %s.\n%s", name, scope, *tokenPath, formatDistributionNote(path, changedFile))
		})
	})
}

func newCredentialRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Remove a credential, which also ends its open calls", Args: cobra.ExactArgs(1)}
	return withCredentialsFile(command, func(path string, arguments []string) error {
		changedFile, err := access.RemoveCredential(path, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"name": arguments[0], "credentials_file": changedFile}, func(output io.Writer) {
			fmt.Fprintf(output, "Revoked %s.\n%s", arguments[0], formatDistributionNote(path, changedFile))
		})
	})
}

func newCredentialListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the credentials and their scopes", Args: cobra.NoArgs}
	return withCredentialsFile(command, func(path string, _ []string) error {
		credentials, err := access.ReadCredentials(path)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"credentials": append([]access.Credential{}, credentials...)}, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tSCOPE")
			for _, credential := range credentials {
				fmt.Fprintf(output, "%s\t%s\n", credential.Name, credential.Scope)
			}
		})
	})
}

func newCredentialCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certificate VALIDATOR",
		Short: "Print the TLS certificates of a validator or archive, for curl and other clients",
		Long: "Print the TLS certificate of each running node of a validator or archive as PEM, after checking it against the key\n" +
			"in the nodes file. The certificates never expire. Clients that do not read the nodes file use them as roots.",
		Example: "  cairn credential certificate alpha --network net > alpha.pem",
		Args:    cobra.ExactArgs(1),
	}
	return withConnection(command, readTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		var certificates []byte
		for _, node := range network.directory.Nodes {
			if node.Name != arguments[0] {
				continue
			}
			certificate, err := fetchNodeCertificate(ctx, node)
			if err != nil {
				return fmt.Errorf("%s at %s: %w", node.Name, node.APIAddress, err)
			}
			certificates = append(certificates, certificate...)
		}
		if certificates == nil {
			return fmt.Errorf("%s has no node named %q", netdir.NodesFile, arguments[0])
		}
		return printResult(command, map[string]any{"pem": string(certificates)}, func(output io.Writer) { fmt.Fprintf(output, "%s", certificates) })
	})
}

func fetchNodeCertificate(ctx context.Context, node netdir.Node) ([]byte, error) {
	dialer := tls.Dialer{Config: apitls.Credentials{}.NewTLSConfig(node.APIAddress, node.Key)}
	socket, err := dialer.DialContext(ctx, "tcp", apitls.TrimScheme(node.APIAddress))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: socket.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw}), nil
}

// readAdminCredentials returns the token of the environment, and the roots in the PEM file at rootsPath unless that is empty.
func readAdminCredentials(rootsPath string) (credentials apitls.Credentials, err error) {
	if credentials.Token, err = netdir.FindToken(os.Getenv(networkVariable)); err != nil || rootsPath == "" {
		return credentials, err
	}
	roots, err := config.ReadText(rootsPath)
	if err != nil {
		return credentials, err
	}
	credentials.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	if !credentials.TLS.RootCAs.AppendCertsFromPEM(roots) {
		return credentials, fmt.Errorf("--ca-file %s has no PEM certificate", rootsPath)
	}
	return credentials, nil
}
