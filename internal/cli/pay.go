package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
)

// paymentFlags holds the flags that a payment and a new hold share.
type paymentFlags struct {
	command                          *cobra.Command
	sender, recipient, amount, relay *decimalValue
	reference                        *string
	// applyIdempotency is the result of addIdempotencyFlags.
	applyIdempotency    func(*client.Operation) error
	skipsRecipientCheck *bool
}

func addPaymentFlags(command *cobra.Command) *paymentFlags {
	flags := command.Flags()
	values := &paymentFlags{
		command:             command,
		sender:              addDecimalFlag(command, "from", "`ID` of the paying chain"),
		recipient:           addDecimalFlag(command, "to", "`ID` of the receiving chain"),
		amount:              addDecimalFlag(command, "amount", "amount in the currency's smallest unit"),
		relay:               addDecimalFlag(command, "via", "`ID` of a relay that forwards the payment"),
		reference:           flags.String("reference", "", "`text` for the recipient, such as an invoice number"),
		applyIdempotency:    addIdempotencyFlags(command),
		skipsRecipientCheck: flags.Bool("skip-recipient-check", false, "send even to an unopened chain, which refunds the payment"),
	}
	addOperationIDFlag(command)
	requireFlags(command, "from", "to", "amount")
	return values
}

func (f *paymentFlags) getSender() client.ChainID { return client.ChainID(*f.sender) }

func (f *paymentFlags) buildLeg() client.Leg {
	return client.Leg{
		Recipient: client.ChainID(*f.recipient), Amount: client.Amount(*f.amount),
		HasVia: f.command.Flags().Changed("via"), Via: client.ChainID(*f.relay), Reference: []byte(*f.reference),
	}
}

// addIdempotencyFlags returns a function that gives an operation the key of --idempotency-key.
// An empty one, as from an unset shell variable, makes the operation invalid.
func addIdempotencyFlags(command *cobra.Command) func(*client.Operation) error {
	flags := command.Flags()
	key := flags.String("idempotency-key", "", "`text`, such as an order ID, under which a repeat has no effect and prints the first ID")
	lifetime := addDurationFlag(command, "idempotency-lifetime", client.MaxIdempotencyLifetime, "time for which the idempotency key stays in use")
	return func(operation *client.Operation) error {
		if flags.Changed("idempotency-key") {
			operation.Idempotency = &client.Idempotency{Key: []byte(*key), Lifetime: lifetime.Truncate(time.Millisecond)}
		} else if flags.Changed("idempotency-lifetime") {
			return errors.New("--idempotency-lifetime needs --idempotency-key")
		}
		return nil
	}
}

// addWaitFlag adds --wait, and returns the location of the argument of parseWait.
func addWaitFlag(command *cobra.Command) *string {
	return command.Flags().String("wait", "credited", "return once the payment is sent or credited")
}

func newPayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pay",
		Short: "Send a payment",
		Long: "Send a payment, signed with the sender's key from the keyring, and verify its certificates.\n" +
			"The command fails unless the status is sent or credited. Repeating it with the same --id never pays twice,\n" +
			"and neither does repeating it with the same --idempotency-key within that key's lifetime.",
		Example: "  cairn pay --network net --from 1 --to 2 --amount 250 --wait credited",
		Args:    cobra.NoArgs,
	}
	payment, waitName := addPaymentFlags(command), addWaitFlag(command)
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, _ []string) error {
		transfer := client.NewTransfer(payment.getSender(), payment.buildLeg())
		wait, err := parseWait(*waitName)
		if err := errors.Join(err, payment.applyIdempotency(transfer)); err != nil {
			return err
		}
		return network.submitAsOwner(ctx, transfer, client.SubmitOptions{Wait: wait, SkipRecipientCheck: *payment.skipsRecipientCheck})
	})
}
