package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
)

func newPayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pay",
		Short: "Send a payment",
		Long: "Send a payment, signed with the sender's key from the keyring, and verify its certificates.\n" +
			"The command fails unless the status is sent or credited. Repeating it with the same --id never pays twice.",
		Example: "  cairn pay --network net --from 1 --to 2 --amount 250 --wait credited",
		Args:    cobra.NoArgs,
	}
	sender := addDecimalFlag(command, "from", "`ID` of the paying chain")
	recipient := addDecimalFlag(command, "to", "`ID` of the receiving chain")
	amount := addDecimalFlag(command, "amount", "amount in the currency's smallest unit")
	relay := addDecimalFlag(command, "via", "`ID` of a relay that forwards the payment")
	reference := command.Flags().String("reference", "", "`text` for the recipient, such as an invoice number")
	waitName := command.Flags().String("wait", "credited", "return once the payment is sent or credited")
	skipCheck := command.Flags().Bool("skip-recipient-check", false, "send even to an unopened chain, which refunds the payment")
	addOperationIDFlag(command)
	requireFlags(command, "from", "to", "amount")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, _ []string) error {
		wait, err := parseWait(*waitName)
		if err != nil {
			return err
		}
		transfer := client.NewTransfer(client.ChainID(*sender), client.Leg{
			Recipient: client.ChainID(*recipient), Amount: client.Amount(*amount),
			HasVia: command.Flags().Changed("via"), Via: client.ChainID(*relay), Reference: []byte(*reference),
		})
		return network.submitAsOwner(ctx, transfer, client.SubmitOptions{Wait: wait, SkipRecipientCheck: *skipCheck})
	})
}
