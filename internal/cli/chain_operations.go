package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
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
		if err := network.submitAsOwner(ctx, operation, client.SubmitOptions{}); err != nil || operation.Kind != protocol.OperationSubscribe {
			return err
		}
		err = network.ConfirmSubscription(ctx, id, operation.Target)
		if err != nil && !errors.Is(err, client.ErrNotSubscribed) {
			return fmt.Errorf("operation %v was sent, but whether chain %d accepted the subscription is unknown: %w", operation.ID, operation.Target, err)
		}
		return err
	})
}

func newChainPublishCommand() *cobra.Command {
	return newOwnerCommand("publish ID EVENT", "Send an event to a chain's subscribers",
		func(id client.ChainID, arguments []string) (*client.Operation, error) {
			return client.NewPublish(id, []byte(arguments[1])), nil
		})
}

func newSubscriptionCommand(name, summary string, build func(chain, publisher client.ChainID) *client.Operation) *cobra.Command {
	return newTargetCommand(name+" ID PUBLISHER", summary, build)
}

// newTargetCommand is newOwnerCommand for an operation whose second argument is another chain.
func newTargetCommand(usage, summary string, build func(chain, target client.ChainID) *client.Operation) *cobra.Command {
	return newOwnerCommand(usage, summary, func(id client.ChainID, arguments []string) (*client.Operation, error) {
		target, err := parseChainID(arguments[1])
		return build(id, target), err
	})
}

func newChainOpenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "open (ID | --file FILE)",
		Short: "Open one chain, or those in a CSV file, with the keyring's registrar key",
		Args:  cobra.MaximumNArgs(1),
	}
	kindName := command.Flags().String("kind", "account", "account or relay")
	path := command.Flags().String("file", "", "CSV `file` with the columns id, owner and, optionally, kind")
	concurrency := command.Flags().Uint16("concurrency", defaultOpenConcurrency, "`number` of rows of --file in progress at once; more delay payments")
	ownerText := addOwnerFlags(command)
	for _, name := range []string{"kind", "owner", operationIDFlag} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		if (*path != "") == (len(arguments) == 1) {
			return errors.New("give either a chain ID or --file")
		}
		if *concurrency == 0 {
			return errors.New("--concurrency is 0, expected at least 1")
		}
		registrar, err := network.findRegistrarKey()
		if err != nil {
			return err
		}
		if *path != "" {
			return openChainsFromFile(network, *path, registrar.NewSigner(), int(*concurrency))
		}
		kind, err := parseChainKind(*kindName)
		if err != nil {
			return err
		}
		id, owner, err := network.resolveNewOwner(ctx, arguments[0], *ownerText)
		if err != nil {
			return err
		}
		return network.submitOperation(ctx, client.NewOpenChain(id, owner, kind), registrar, client.SubmitOptions{})
	})
}

func newChainChangeOwnerCommand() *cobra.Command {
	command := &cobra.Command{Use: "change-owner ID", Short: "Replace a chain's owner key", Args: cobra.ExactArgs(1)}
	ownerText := addOwnerFlags(command)
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		id, owner, err := network.resolveNewOwner(ctx, arguments[0], *ownerText)
		if err != nil {
			return err
		}
		return network.submitAsOwner(ctx, client.NewChangeOwner(id, owner), client.SubmitOptions{})
	})
}

// addOwnerFlags adds --id and --owner, and returns the location of the latter's value.
func addOwnerFlags(command *cobra.Command) *string {
	addOperationIDFlag(command)
	return command.Flags().String("owner", "", "the owner's public `key`, as keygen prints it (default: generate a key and add it to the keyring)")
}

// resolveNewOwner parses a chain ID and resolves its new owner.
func (c *connection) resolveNewOwner(ctx context.Context, idText, ownerText string) (id client.ChainID, owner client.PublicKey, err error) {
	if id, err = parseChainID(idText); err == nil {
		owner, err = c.resolveOwner(ctx, id, ownerText)
	}
	return id, owner, err
}

// resolveOwner parses the value of --owner. Without that flag, it generates
// a key for chain id and makes it durable in the keyring before it returns.
func (c *connection) resolveOwner(ctx context.Context, id client.ChainID, ownerText string) (owner client.PublicKey, err error) {
	if c.command.Flags().Changed("owner") {
		return c.parsePublicKeyFlag(ctx, "owner", ownerText)
	}
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return owner, err
	}
	key := netdir.GenerateKey()
	if err := keyring.AddOwnerKeys(netdir.OwnerKey{Chain: id, Key: key}); err != nil {
		return owner, err
	}
	owner = key.NewSigner().PublicKey()
	printProgress(c.command, "Added a key to %s. To retry with --id, also pass --owner %v.", netdir.OwnerKeysFile, owner.FormatWithPrefix())
	return owner, nil
}

// parsePublicKeyFlag parses text, the value of the flag called name. It refuses a private key that it recognizes.
func (c *connection) parsePublicKeyFlag(ctx context.Context, name, text string) (client.PublicKey, error) {
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return client.PublicKey{}, err
	}
	key, err := protocol.ParsePublicKey(text)
	if err == nil {
		err = c.newPrivateKeyDetector(ctx, keyring).checkPublicKey(key)
	}
	if err != nil {
		return key, fmt.Errorf("--%s: %w", name, err)
	}
	return key, nil
}
