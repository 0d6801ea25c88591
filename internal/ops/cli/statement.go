package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/table"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var statementHeader = []string{"time", "height", "kind", "counterparty", "via", "debit", "credit", "balance", "id", "leg", "reference"}

type statementReport struct {
	Chain          client.ChainID `json:"chain"`
	End            string         `json:"end"`
	RowCount       int            `json:"rows"`
	OpeningBalance client.Amount  `json:"opening_balance"`
	ClosingBalance client.Amount  `json:"closing_balance"`
}

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "statement (ID | --all DIRECTORY)",
		Short:   "Write a chain's payments as CSV with running balances",
		Long:    "Write a chain's payments as CSV with running balances. Amounts are in the currency's main unit, and times in UTC.",
		Example: "  cairn statement 7 --network net --from 2027-01-01 --to 2027-01-31 --output january.csv\n  cairn statement --all statements/2027-01-31 --network net --from 2027-01-31 --to 2027-01-31",
		Args:    cobra.MaximumNArgs(1),
	}
	fromText := command.Flags().String("from", "", "first day or `time` of the period (default: genesis)")
	toText := command.Flags().String("to", "", "last day of the period, or the `time` just after it (default: now)")
	outputPath := command.Flags().String("output", "", "write the CSV to this `file`, and a summary to standard output")
	exportPath := command.Flags().String("all", "", "write every chain's statement and a summary to this `directory`; an interrupted run resumes")
	command.MarkFlagsMutuallyExclusive("all", "output")
	return withConnection(command, 0, func(ctx context.Context, network *connection, arguments []string) error {
		if (len(arguments) == 0) == (*exportPath == "") {
			return errors.New("give either a chain ID or --all")
		}
		from, fromErr := parseTime("--from", *fromText, 0)
		to, toErr := parseTime("--to", *toText, 24*time.Hour)
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		if from.After(time.Now()) {
			return fmt.Errorf("--from %s is in the future", *fromText)
		}
		if *exportPath != "" {
			return runExport(ctx, network, from, to, *exportPath)
		}
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		if *outputPath == "" {
			if command.Flags().Changed(jsonFlag) {
				return errors.New("--json needs --output, because the CSV would use standard output")
			}
			_, err := writeStatement(ctx, network, id, from, to, command.OutOrStdout())
			return err
		}
		report, err := writeAtomically(*outputPath, config.PublicFileMode, func(output io.Writer) (*statementReport, error) {
			return writeStatement(ctx, network, id, from, to, output)
		})
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "rows\t%d\nopening balance\t%s\nclosing balance\t%s at %s\n", report.RowCount,
				formatAmount(network.Genesis(), uint64(report.OpeningBalance)), formatAmount(network.Genesis(), uint64(report.ClosingBalance)), report.End)
		})
	})
}

func writeStatement(ctx context.Context, network *connection, id client.ChainID, from, to time.Time, output io.Writer) (*statementReport, error) {
	report, writer := &statementReport{Chain: id}, csv.NewWriter(output)
	if err := writer.Write(statementHeader); err != nil {
		return nil, err
	}
	period, err := network.StreamStatement(ctx, id, from, to, func(rows []*cairnv1.StatementRow) error {
		for _, row := range rows {
			if err := writer.Write(formatStatementRow(row, network.Genesis().Scale)); err != nil {
				return err
			}
			report.RowCount, report.ClosingBalance = report.RowCount+1, client.Amount(row.Balance)
		}
		return nil
	})
	if errors.Is(err, client.ErrPruned) {
		err = fmt.Errorf("%w; choose a later --from, or add an archive to %s", err, netdir.NodesFile)
	}
	if err != nil {
		return nil, err
	}
	report.End, report.OpeningBalance = formatTimestamp(period.GetToMs()), client.Amount(period.GetOpeningBalance())
	if report.RowCount == 0 {
		report.ClosingBalance = report.OpeningBalance
	}
	writer.Flush()
	return report, writer.Error()
}

func formatStatementRow(row *cairnv1.StatementRow, scale uint8) []string {
	debit, credit, via := formatDecimal(row.Amount, scale), "", ""
	if row.Kind == cairnv1.EntryKind_ENTRY_KIND_RECEIVED || row.Kind == cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED {
		debit, credit = credit, debit
	}
	if row.Via != nil {
		via = strconv.FormatUint(*row.Via, 10)
	}
	return []string{
		formatTimestamp(row.TimestampMs), strconv.FormatUint(row.BlockHeight, 10), apiconv.FormatEnum(row.Kind, "ENTRY_KIND_"),
		strconv.FormatUint(row.Counterparty, 10), via, debit, credit, formatDecimal(row.Balance, scale),
		row.OperationId, strconv.Itoa(int(row.Leg)), table.EscapeText(row.Reference),
	}
}
