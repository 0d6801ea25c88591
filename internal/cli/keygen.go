package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new private key to a file and print its public key",
		Long: "Write a new Ed25519 private key to FILE, with mode 0600, and print its public key. An existing file is never replaced.\n" +
			"The output is \"" + protocol.PublicKeyPrefix + "\", the key, a full stop and a proof of possession, which governance, registrar and controller keys need.",
		Args: cobra.ExactArgs(1),
	}
	showOnly := command.Flags().Bool("show", false, "print the public key of an existing file instead")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		if !*showOnly {
			if err := netdir.WriteKeyFile(paths[0], netdir.GenerateKey()); err != nil {
				return err
			}
		}
		key, err := netdir.ReadKeyFile(paths[0])
		if err != nil {
			return err
		}
		proven := protocol.ProvePossession(key.NewSigner())
		result := map[string]any{"public_key": proven.Key.FormatWithPrefix(), "public_key_with_proof": proven.String()}
		return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, proven) })
	}
	return command
}
