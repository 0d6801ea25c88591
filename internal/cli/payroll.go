package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/table"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// payroll is the content of a payroll file.
type payroll struct {
	legs []client.Leg
	// lines holds the line number of each leg.
	lines []int
	total uint64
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
	isDryRun := command.Flags().Bool("dry-run", false, "check the file, the key, the balance and the recipients without paying")
	waitName := command.Flags().String("wait", "credited", "return once the payments are sent or credited")
	applyIdempotency := addIdempotencyFlags(command)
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
		rows, err := readPayroll(command, arguments[0], network.Genesis().Currency, scale)
		if err != nil {
			return err
		}
		if command.Flags().Changed("total") {
			if expected, err := parseDecimal(*totalText, scale); err != nil || expected != rows.total {
				return fmt.Errorf("the rows add up to %s, but --total is %q; nothing was paid", formatDecimal(rows.total, scale), *totalText)
			}
		}
		transfer := client.NewTransfer(client.ChainID(*sender), rows.legs...)
		if err := errors.Join(network.applyOperationID(transfer), applyIdempotency(transfer), transfer.Validate()); err != nil {
			return fmt.Errorf("%s is not a valid transfer: %w; nothing was paid", arguments[0], err)
		}
		summary := fmt.Sprintf("%d payments of %s in all", len(rows.legs), formatAmount(network.Genesis(), rows.total))
		if *isDryRun {
			if err := network.checkPayroll(ctx, transfer, rows); err != nil {
				return err
			}
			result := map[string]any{"payments": len(rows.legs), "total": client.Amount(rows.total)}
			return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, summary) })
		}
		if err := network.checkRoutes(ctx, transfer, rows); err != nil {
			return fmt.Errorf("%w; this run sent nothing", err)
		}
		printProgress(command, "Sending %s with --id %v.", summary, transfer.ID)
		return network.submitAsOwner(ctx, transfer, client.SubmitOptions{Wait: wait})
	})
}

// readPayroll reads amounts of currency with scale decimals.
func readPayroll(command *cobra.Command, path, currency string, scale uint8) (*payroll, error) {
	columns := []table.Column{
		{Name: "recipient", Aliases: []string{"to", "chain", "chain_id", "account"}},
		{Name: "amount", Currency: currency, AllowsSeparators: true, Scale: scale},
		{Name: "reference", Optional: true},
		{Name: "via", Aliases: []string{"relay"}, Optional: true},
	}
	rows := &payroll{}
	err := readTable(command, path, columns, func(row *table.Row) error {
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
		case amount == 0 || rows.total+amount < rows.total:
			return errors.New("amount is 0, or makes the total exceed 64 bits")
		case len(leg.Reference) > protocol.MaxReferenceBytes:
			return fmt.Errorf("reference has %d bytes, more than the limit of %d", len(leg.Reference), protocol.MaxReferenceBytes)
		case len(rows.legs) == protocol.MaxLegs:
			return fmt.Errorf("one transfer has at most %d payments", protocol.MaxLegs)
		}
		leg.Amount = client.Amount(amount)
		rows.legs, rows.lines = append(rows.legs, leg), append(rows.lines, row.Line)
		rows.total += amount
		return nil
	})
	if err == nil && len(rows.legs) == 0 {
		err = fmt.Errorf("%s has no payments", path)
	}
	return rows, err
}
