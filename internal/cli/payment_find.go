package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type foundPaymentsReport struct {
	Chain client.ChainID `json:"chain"`
	// End is the time before which the list is complete.
	End      string               `json:"end"`
	Payments []foundPaymentReport `json:"payments"`
}

// foundPaymentReport is a row of a statement.
type foundPaymentReport struct {
	ID           string         `json:"id"`
	Leg          uint32         `json:"leg"`
	Kind         string         `json:"kind"`
	Counterparty client.ChainID `json:"counterparty"`
	Amount       client.Amount  `json:"amount"`
	Time         string         `json:"time"`
	Height       uint64         `json:"height"`
}

func newPaymentCommand() *cobra.Command {
	return newCommandGroup("payment", "Search payments", newPaymentFindCommand())
}

func newPaymentFindCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "find",
		Short: "List what a chain has paid or received under a reference",
		Long: "List what a chain has paid or received under exactly this reference, oldest first.\n" +
			"The list is verified like a statement. If no reachable node has the whole period, the command fails instead of omitting payments.",
		Example: "  cairn payment find --network net --chain 7 --reference order-1041",
		Args:    cobra.NoArgs,
	}
	id := addDecimalFlag(command, "chain", "`ID` of the payer, the recipient or a relay")
	reference := command.Flags().String("reference", "", "the `text` that the payer has given")
	parseOptions := addStatementFlags(command, "also list the holds that were created under the reference")
	requireFlags(command, "chain", "reference")
	return withConnection(command, 0, func(ctx context.Context, network *connection, _ []string) error {
		options, err := parseOptions()
		if err != nil {
			return err
		}
		if options.Reference = []byte(*reference); *reference == "" {
			return errors.New("--reference is empty")
		}
		report := foundPaymentsReport{Chain: client.ChainID(*id), Payments: []foundPaymentReport{}}
		period, err := network.StreamStatementRows(ctx, report.Chain, options, func(rows []*cairnv1.StatementRow) error {
			for _, row := range rows {
				report.Payments = append(report.Payments, foundPaymentReport{
					ID: row.OperationId, Leg: row.Leg, Kind: apiconv.FormatEnum(row.Kind, "ENTRY_KIND_"), Counterparty: client.ChainID(row.Counterparty),
					Amount: client.Amount(row.Amount), Time: formatTimestamp(row.TimestampMs), Height: row.BlockHeight,
				})
			}
			return nil
		})
		if err != nil {
			return explainPrunedPeriod(err)
		}
		report.End = formatTimestamp(period.GetToMs())
		return printResult(command, report, func(output io.Writer) {
			if len(report.Payments) == 0 {
				fmt.Fprintf(output, "Chain %d has no payment with this reference in the period, which ends at %s.\n", report.Chain, report.End)
				return
			}
			fmt.Fprintln(output, "TIME\tKIND\tCOUNTERPARTY\tAMOUNT\tID\tLEG")
			for _, found := range report.Payments {
				fmt.Fprintf(output, "%s\t%s\t%d\t%d\t%s\t%d\n", found.Time, found.Kind, found.Counterparty, found.Amount, found.ID, found.Leg)
			}
		})
	})
}
