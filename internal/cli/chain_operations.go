package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/netdir"
)

// newOwnerCommand returns a command that submits what build returns, signed by the
// owner of the chain that the first argument names. usage lists every argument.
func newOwnerCommand(usage, summary string, build func(id client.ChainID, arguments []string) (*client.Operation, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " "))}
	addOperationIDFlag(command)
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		operation, err := build(id, arguments)
		if err != nil {
			return err
		}
		return network.submitAsOwner(ctx, operation, client.SubmitOptions{})
	})
}

func newChainPublishCommand() *cobra.Command {
	return newOwnerCommand("publish ID EVENT", "Send an event to a chain's subscribers",
		func(id client.ChainID, arguments []string) (*client.Operation, error) {
			return client.NewPublish(id, []byte(arguments[1])), nil
		})
}

func newSubscriptionCommand(name, summary string, build func(chain, publisher client.ChainID) *client.Operation) *cobra.Command {
	return newOwnerCommand(name+" ID PUBLISHER", summary, func(id client.ChainID, arguments []string) (*client.Operation, error) {
		publisher, err := parseChainID(arguments[1])
		return build(id, publisher), err
	})
}

func newChainOpenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "open ID",
		Short: "Open a chain with the keyring's registrar key",
		Args:  cobra.ExactArgs(1),
	}
	kindName := command.Flags().String("kind", "account", "account or relay")
	return withNewOwner(command, func(ctx context.Context, network *connection, id client.ChainID, owner client.PublicKey) error {
		kind, ok := map[string]client.ChainKind{"account": client.ChainAccount, "relay": client.ChainRelay}[*kindName]
		if !ok {
			return fmt.Errorf("--kind is %q, expected account or relay", *kindName)
		}
		keyring, err := netdir.OpenKeyring(network.directory.Path)
		if err != nil {
			return err
		}
		registrar, err := keyring.FindRegistrarKey()
		if err != nil {
			return err
		}
		return network.submitOperation(ctx, client.NewOpenChain(id, owner, kind), registrar, client.SubmitOptions{})
	})
}

func newChainChangeOwnerCommand() *cobra.Command {
	command := &cobra.Command{Use: "change-owner ID", Short: "Replace a chain's owner key", Args: cobra.ExactArgs(1)}
	return withNewOwner(command, func(ctx context.Context, network *connection, id client.ChainID, owner client.PublicKey) error {
		return network.submitAsOwner(ctx, client.NewChangeOwner(id, owner), client.SubmitOptions{})
	})
}

// withNewOwner is withConnection for a command that gives a chain an owner: the key
// in --owner, or a new key that is durable in the keyring before run is called.
func withNewOwner(command *cobra.Command, run func(context.Context, *connection, client.ChainID, client.PublicKey) error) *cobra.Command {
	ownerText := command.Flags().String("owner", "", "the owner's public `key` (default: generate a key and add it to the keyring)")
	addOperationIDFlag(command)
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		var owner client.PublicKey
		if *ownerText != "" {
			if err := owner.UnmarshalText([]byte(*ownerText)); err != nil {
				return fmt.Errorf("--owner: %w", err)
			}
			return run(ctx, network, id, owner)
		}
		keyring, err := netdir.OpenKeyring(network.directory.Path)
		if err != nil {
			return err
		}
		key := netdir.GenerateKey()
		if err := keyring.AddOwnerKeys(netdir.OwnerKey{Chain: id, Key: key}); err != nil {
			return err
		}
		owner = key.NewSigner().PublicKey()
		printProgress(command, "Added a key to %s. To retry with --id, also pass --owner %v.", netdir.OwnerKeysFile, owner)
		return run(ctx, network, id, owner)
	})
}
