package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/table"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var payrollColumns = []table.Column{
	{Name: "recipient", Aliases: []string{"to", "chain", "chain_id", "account"}},
	{Name: "amount"},
	{Name: "reference", Optional: true},
	{Name: "via", Aliases: []string{"relay"}, Optional: true},
}

func newPayrollCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "payroll FILE",
		Short: "Pay every row of a CSV file in one all-or-none transfer",
		Long: "Pay every row of a CSV file in one transfer, which is applied entirely or not at all.\n" +
			"The columns are recipient, amount and, optionally, reference and via. Repeating the command with the same --id never pays twice.",
		Example: "  cairn payroll march.csv --network net --from 1 --decimal --total 18250.00",
		Args:    cobra.ExactArgs(1),
	}
	sender := addDecimalFlag(command, "from", "`ID` of the paying chain")
	isDecimal := command.Flags().Bool("decimal", false, "amounts are in the currency's main unit, such as 12.50, instead of its smallest")
	totalText := command.Flags().String("total", "", "pay nothing unless the rows add up to this `amount`, in the same unit")
	isDryRun := command.Flags().Bool("dry-run", false, "check the file and print its total without paying")
	waitName := command.Flags().String("wait", "credited", "return once the payments are sent or credited")
	addOperationIDFlag(command)
	requireFlags(command, "from")
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		wait, err := parseWait(*waitName)
		if err != nil {
			return err
		}
		var scale uint8
		if *isDecimal {
			scale = network.Genesis().Scale
		}
		legs, total, err := readPayroll(command, arguments[0], scale)
		if err != nil {
			return err
		}
		if command.Flags().Changed("total") {
			if expected, err := parseDecimal(*totalText, scale); err != nil || expected != total {
				return fmt.Errorf("the rows add up to %s, but --total is %q; nothing was paid", formatDecimal(total, scale), *totalText)
			}
		}
		summary := fmt.Sprintf("%d payments of %s in all", len(legs), formatAmount(network.Genesis(), total))
		if *isDryRun {
			return printResult(command, map[string]any{"payments": len(legs), "total": client.Amount(total)}, func(output io.Writer) { fmt.Fprintln(output, summary) })
		}
		transfer := client.NewTransfer(client.ChainID(*sender), legs...)
		printProgress(command, "Sending %s with --id %s.", summary, cmp.Or(command.Flag(operationIDFlag).Value.String(), transfer.ID.String()))
		return network.submitAsOwner(ctx, transfer, client.SubmitOptions{Wait: wait})
	})
}

// readPayroll reads amounts with scale decimals, and returns the legs and their sum.
func readPayroll(command *cobra.Command, path string, scale uint8) (legs []client.Leg, total uint64, err error) {
	err = readTable(command, path, payrollColumns, func(row *table.Row) error {
		leg := client.Leg{Recipient: client.ChainID(row.ParseUint("recipient")), Reference: []byte(row.GetText("reference"))}
		if leg.HasVia = row.GetText("via") != ""; leg.HasVia {
			leg.Via = client.ChainID(row.ParseUint("via"))
		}
		amount, err := parseDecimal(row.GetText("amount"), scale)
		switch {
		case err != nil && scale == 0:
			return fmt.Errorf("amount: %w (see --decimal)", err)
		case err != nil:
			return fmt.Errorf("amount: %w", err)
		case amount == 0 || total+amount < total:
			return errors.New("amount is 0, or makes the total exceed 64 bits")
		case len(leg.Reference) > protocol.MaxReferenceBytes:
			return fmt.Errorf("reference has %d bytes, more than the limit of %d", len(leg.Reference), protocol.MaxReferenceBytes)
		case len(legs) == protocol.MaxLegs:
			return fmt.Errorf("one transfer has at most %d payments", protocol.MaxLegs)
		}
		leg.Amount = client.Amount(amount)
		legs, total = append(legs, leg), total+amount
		return nil
	})
	if err == nil && len(legs) == 0 {
		err = fmt.Errorf("%s has no payments", path)
	}
	return legs, total, err
}
