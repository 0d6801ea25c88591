package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func newHoldCommand() *cobra.Command {
	return newCommandGroup("hold", "Reserve money, and capture or release it later",
		newHoldCreateCommand(), newHoldCaptureCommand(), newHoldVoidCommand(), newHoldListCommand())
}

func newHoldCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Reserve a part of a chain's balance for a recipient, until a deadline",
		Long: "Reserve a part of a chain's balance, with its owner key from the keyring. The printed ID is the hold's.\n" +
			"Only the resolver can capture or void the hold. At its deadline, the money is released.",
		Example: "  cairn hold create --network net --from 1 --to 2 --amount 250 --expires 15m",
		Args:    cobra.NoArgs,
	}
	payment := addPaymentFlags(command)
	lifetime := addDurationFlag(command, "expires", 0, "time within which the hold can be captured, such as 15m or 7d")
	resolverText := command.Flags().String("resolver", "", "the public `key` that may capture or void the hold (default: the recipient's owner key)")
	requireFlags(command, "expires")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, _ []string) error {
		if *lifetime < time.Millisecond || *lifetime > protocol.MaxHoldLifetime {
			return fmt.Errorf("--expires is %s, expected 1ms to %dd", *lifetime, protocol.MaxHoldLifetime/(24*time.Hour))
		}
		leg := payment.buildLeg()
		resolver, err := network.chooseResolver(ctx, *resolverText, leg.Recipient)
		if err != nil {
			return err
		}
		if !*payment.skipsRecipientCheck {
			if err := network.checkNotClosed(ctx, leg.Recipient, leg.FirstHop()); err != nil {
				return err
			}
		}
		operation := client.NewHold(payment.getSender(), resolver, time.Time{}, leg)
		if err := errors.Join(payment.applyIdempotency(operation), network.applyOperationID(operation)); err != nil {
			return err
		}
		operation.Hold.Deadline = operation.ID.Timestamp().Add(*lifetime) // So a retry with --id has the same fields.
		return network.submitAsOwner(ctx, operation, client.SubmitOptions{SkipRecipientCheck: *payment.skipsRecipientCheck})
	})
}

// chooseResolver returns the key of --resolver, whose value is text, or else the owner of recipient.
func (c *connection) chooseResolver(ctx context.Context, text string, recipient client.ChainID) (resolver client.PublicKey, err error) {
	if c.command.Flags().Changed("resolver") {
		return c.parsePublicKeyFlag(ctx, "resolver", text)
	}
	state, err := c.GetChain(ctx, recipient, client.ReadOptions{})
	if err != nil {
		return resolver, fmt.Errorf("read the owner of recipient %d, who resolves the hold without --resolver: %w", recipient, err)
	}
	return resolver, resolver.UnmarshalText([]byte(state.Chain.Owner))
}

// withResolver is withConnection for a command that submits what build returns for the hold that its argument names.
func withResolver(command *cobra.Command, build func(payer client.ChainID, hold client.OperationID) (*client.Operation, client.SubmitOptions, error),
) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	payer := addDecimalFlag(command, "payer", "`ID` of the chain that has the hold")
	keyPath := command.Flags().String("key", "", "`file` with the resolver's private key (default: find it in the keyring)")
	addOperationIDFlag(command)
	requireFlags(command, "payer")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		var hold client.OperationID
		if err := hold.UnmarshalText([]byte(arguments[0])); err != nil {
			return fmt.Errorf("hold ID: %w", err)
		}
		operation, options, err := build(client.ChainID(*payer), hold)
		if err != nil {
			return err
		}
		var key netdir.PrivateKey
		if command.Flags().Changed("key") {
			key, err = netdir.ReadKeyFile(*keyPath)
		} else {
			key, err = network.findResolverKey(ctx, operation.Chain, hold)
		}
		if err != nil {
			return err
		}
		return network.submitOperation(ctx, operation, key, options)
	})
}

// findResolverKey returns the keyring's key that resolves a hold of payer. If the hold is not open, it returns
// a new key: a node checks the signature last, so it still reports why, or the outcome of a retry with --id.
func (c *connection) findResolverKey(ctx context.Context, payer client.ChainID, id client.OperationID) (netdir.PrivateKey, error) {
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return netdir.PrivateKey{}, err
	}
	state, err := c.GetChain(ctx, payer, client.ReadOptions{})
	if err != nil {
		return netdir.PrivateKey{}, fmt.Errorf("read the holds of chain %d, which is needed without --key: %w", payer, err)
	}
	index := slices.IndexFunc(state.Chain.Holds, func(hold *cairnv1.Hold) bool { return hold.Id == id.String() })
	if index < 0 {
		return netdir.GenerateKey(), nil
	}
	hold := state.Chain.Holds[index]
	var candidates []netdir.PrivateKey
	for _, leg := range hold.Legs {
		candidates = append(candidates, keyring.ListOwnerKeys(client.ChainID(leg.Recipient))...)
	}
	candidates = append(candidates, keyring.ListOwnerKeys(payer)...)
	if keyring.ControllerKey != nil {
		candidates = append(candidates, *keyring.ControllerKey)
	}
	for _, key := range candidates {
		if key.NewSigner().PublicKey().String() == hold.Resolver {
			return key, nil
		}
	}
	return netdir.PrivateKey{}, fmt.Errorf("resolver %s%s of hold %v: %w as that of its payer, of a recipient or of the controller; give it with --key",
		protocol.PublicKeyPrefix, hold.Resolver, id, netdir.ErrKeyNotFound)
}

func newHoldCaptureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "capture HOLD",
		Short:   "Pay a hold in full or in part, and release the rest",
		Example: "  cairn hold capture 01a3d2f0-5c00-7a11-8f3e-6b1c2d3e4f50 --network net --payer 1 --amount 200",
	}
	amountTexts := command.Flags().StringArray("amount", nil, "`amount` to pay, in the currency's smallest unit; once for each leg (default: all)")
	waitName := addWaitFlag(command)
	return withResolver(command, func(payer client.ChainID, hold client.OperationID) (*client.Operation, client.SubmitOptions, error) {
		var amounts []client.Amount
		for _, text := range *amountTexts {
			var amount decimalValue
			if err := amount.Set(text); err != nil {
				return nil, client.SubmitOptions{}, fmt.Errorf("--amount: %w", err)
			}
			amounts = append(amounts, client.Amount(amount))
		}
		wait, err := parseWait(*waitName)
		return client.NewCapture(payer, hold, amounts...), client.SubmitOptions{Wait: wait}, err
	})
}

func newHoldVoidCommand() *cobra.Command {
	return withResolver(&cobra.Command{Use: "void HOLD", Short: "Release a hold without paying"},
		func(payer client.ChainID, hold client.OperationID) (*client.Operation, client.SubmitOptions, error) {
			return client.NewVoid(payer, hold), client.SubmitOptions{}, nil
		})
}

type holdReport struct {
	ID       string        `json:"id"`
	Amount   client.Amount `json:"amount,omitempty"`
	Deadline string        `json:"deadline,omitempty"`
	Resolver string        `json:"resolver,omitempty"`
	Legs     []legReport   `json:"legs,omitempty"`
}

// describeHold has only the ID of a hold without legs, as in the receipt of a capture.
func describeHold(hold *cairnv1.Hold) holdReport {
	report := holdReport{ID: hold.Id}
	if len(hold.Legs) > 0 {
		report.Deadline, report.Resolver = formatTimestamp(hold.DeadlineMs), protocol.PublicKeyPrefix+hold.Resolver
	}
	for index, leg := range hold.Legs {
		report.Amount += client.Amount(leg.Amount)
		report.Legs = append(report.Legs, legReport{
			Index: uint32(index), Recipient: client.ChainID(leg.Recipient), Amount: client.Amount(leg.Amount),
			Via: (*client.ChainID)(leg.Via), Reference: leg.Reference, Status: "held",
		})
	}
	return report
}

type holdListReport struct {
	Chain     client.ChainID `json:"chain"`
	Held      client.Amount  `json:"held"`
	Available client.Amount  `json:"available"`
	Holds     []holdReport   `json:"holds"`
}

func newHoldListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list ID", Short: "List a chain's open holds", Args: cobra.ExactArgs(1)}
	return withChainRead(command, func(ctx context.Context, read chainRead, _ []string) error {
		response, err := read.GetChain(ctx, read.id, read.options)
		if err != nil {
			return err
		}
		warnIfStale(command, response.Position)
		state := response.Chain
		report := holdListReport{Chain: read.id, Held: client.Amount(state.Held), Available: client.Amount(state.Balance - state.Held), Holds: []holdReport{}}
		for _, hold := range state.Holds {
			report.Holds = append(report.Holds, describeHold(hold))
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintln(output, "HOLD\tDEADLINE\tRECIPIENT\tAMOUNT\tREFERENCE")
			for _, hold := range report.Holds {
				for _, leg := range hold.Legs {
					fmt.Fprintf(output, "%s\t%s\t%d\t%d\t%q\n", hold.ID, hold.Deadline, leg.Recipient, leg.Amount, leg.Reference)
				}
			}
			fmt.Fprintf(output, "Held: %s. Available: %s.\n", formatAmount(read.Genesis(), state.Held), formatAmount(read.Genesis(), uint64(report.Available)))
		})
	})
}
