package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// This file holds the commands that freeze, recover and close a chain.

// withController is withConnection for a command whose operation the keyring's controller key signs.
func withController(command *cobra.Command, run func(ctx context.Context, network *connection, id client.ChainID, controller netdir.PrivateKey) error,
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		controller, err := network.findControllerKey(ctx)
		if err != nil {
			return err
		}
		return run(ctx, network, id, controller)
	})
}

// findControllerKey returns the keyring's key. If that has none, the error says first what the network lacks.
// A key is returned even if the network has another, because a retry with --id may concern an earlier epoch.
func (c *connection) findControllerKey(ctx context.Context) (netdir.PrivateKey, error) {
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return netdir.PrivateKey{}, err
	}
	key, keyErr := keyring.FindControllerKey()
	if keyErr == nil {
		return key, nil
	}
	switch epoch, err := c.SyncEpochs(ctx, 0); {
	case err == nil && !epoch.HasVersion(protocol.Version4):
		return key, fmt.Errorf("controls need protocol version %d, but the network has version %d", protocol.Version4, epoch.ProtocolVersion)
	case err == nil && epoch.ControllerKey.IsZero():
		return key, errors.New(`the network has no controller key; governance sets one with "cairn committee propose --controller-key"`)
	default:
		return key, keyErr
	}
}

func newFreezeCommand(name, summary string, build func(client.ChainID) *client.Operation) *cobra.Command {
	command := &cobra.Command{Use: name + " ID", Short: summary + ", with the keyring's controller key"}
	addOperationIDFlag(command)
	return withController(command, func(ctx context.Context, network *connection, id client.ChainID, controller netdir.PrivateKey) error {
		return network.submitOperation(ctx, build(id), controller, client.SubmitOptions{})
	})
}

func newChainRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover ID",
		Short: "Replace a lost owner key after the recovery delay, with the keyring's controller key",
		Long: "Replace a chain's owner key once the epoch's recovery delay has passed. Until then the present key stays valid, and\n" +
			"\"cairn chain cancel-recovery\" ends the recovery. If that key may be stolen, freeze the chain first.",
	}
	ownerText := addOwnerFlags(command)
	return withController(command, func(ctx context.Context, network *connection, id client.ChainID, controller netdir.PrivateKey) error {
		owner, err := network.resolveOwner(ctx, id, *ownerText)
		if err != nil {
			return err
		}
		if err := network.submitOperation(ctx, client.NewRecoverOwner(id, owner), controller, client.SubmitOptions{}); err != nil {
			return err
		}
		// The recovery has started even if the credential cannot read the chain.
		if state, _ := network.GetChain(ctx, id, client.ReadOptions{}); state.GetChain().GetRecoveryTimeMs() != 0 {
			printProgress(command, "The new key takes effect at %s.", formatTimestamp(state.Chain.RecoveryTimeMs))
		}
		return nil
	})
}

func newChainCancelRecoveryCommand() *cobra.Command {
	return newOwnerCommand("cancel-recovery ID", "End a pending recovery, with the present owner key",
		func(id client.ChainID, _ []string) (*client.Operation, error) {
			return client.NewCancelRecovery(id), nil
		})
}

func newChainCloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "close ID",
		Short: "Close a chain for good and sweep its balance, with the keyring's controller key",
		Long: "Close a chain for good: end its holds, pay its whole balance to another chain, and refund later credits.\n" +
			"Repeat the command to sweep what refunds have returned to the chain since.",
	}
	recipient := addDecimalFlag(command, "sweep-to", "`ID` of the chain that receives the balance")
	waitName := addWaitFlag(command)
	addOperationIDFlag(command)
	requireFlags(command, "sweep-to")
	return withController(command, func(ctx context.Context, network *connection, id client.ChainID, controller netdir.PrivateKey) error {
		wait, err := parseWait(*waitName)
		if err != nil {
			return err
		}
		closure := client.NewCloseChain(id, client.ChainID(*recipient))
		if err := network.checkNotClosed(ctx, closure.Target); err != nil {
			return err
		}
		return network.submitOperation(ctx, closure, controller, client.SubmitOptions{Wait: wait})
	})
}
