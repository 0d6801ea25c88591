package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/table"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var statementHeader = []string{"time", "height", "kind", "counterparty", "via", "debit", "credit", "balance", "id", "leg", "reference"}

// eventColumns follow statementHeader with --events.
var eventColumns = []string{"held", "related_id"}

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
	parseOptions := addStatementFlags(command, "add rows for controls, holds and repeats, which change no balance, and two columns")
	outputPath := command.Flags().String("output", "", "write the CSV to this `file`, and a summary to standard output")
	exportPath := command.Flags().String("all", "", "write every chain's statement and a summary to this `directory`; an interrupted run resumes")
	command.MarkFlagsMutuallyExclusive("all", "output")
	return withConnection(command, 0, func(ctx context.Context, network *connection, arguments []string) error {
		if (len(arguments) == 0) == (*exportPath == "") {
			return errors.New("give either a chain ID or --all")
		}
		options, err := parseOptions()
		if err != nil {
			return err
		}
		if *exportPath != "" {
			return runExport(ctx, network, options, *exportPath)
		}
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		if *outputPath == "" {
			if command.Flags().Changed(jsonFlag) {
				return errors.New("--json needs --output, because the CSV would use standard output")
			}
			_, err := writeStatement(ctx, network, id, options, command.OutOrStdout())
			return err
		}
		report, err := writeAtomically(*outputPath, config.PublicFileMode, func(output io.Writer) (*statementReport, error) {
			return writeStatement(ctx, network, id, options, output)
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

// addStatementFlags adds --from, --to and --events, and returns the function that parses them.
func addStatementFlags(command *cobra.Command, eventsUsage string) func() (client.StatementOptions, error) {
	fromText := command.Flags().String("from", "", "first day or `time` of the period (default: genesis)")
	toText := command.Flags().String("to", "", "last day of the period, or the `time` just after it (default: now)")
	includesEvents := command.Flags().Bool("events", false, eventsUsage)
	return func() (client.StatementOptions, error) {
		from, fromErr := parseTime("--from", *fromText, 0)
		to, toErr := parseTime("--to", *toText, 24*time.Hour)
		if from.After(time.Now()) {
			fromErr = fmt.Errorf("--from %s is in the future", *fromText)
		} else if !to.IsZero() && to.Before(from) {
			toErr = fmt.Errorf("--to %s is before --from %s", *toText, *fromText)
		}
		return client.StatementOptions{From: from, To: to, IncludeEvents: *includesEvents}, errors.Join(fromErr, toErr)
	}
}

// explainPrunedPeriod adds the remedies to a statement's ErrPruned.
func explainPrunedPeriod(err error) error {
	if errors.Is(err, client.ErrPruned) {
		return fmt.Errorf("%w; choose a later --from, or add an archive to %s", err, netdir.NodesFile)
	}
	return err
}

func writeStatement(ctx context.Context, network *connection, id client.ChainID, options client.StatementOptions, output io.Writer) (*statementReport, error) {
	report, writer := &statementReport{Chain: id}, csv.NewWriter(output)
	header := statementHeader
	if options.IncludeEvents {
		header = slices.Concat(header, eventColumns)
	}
	if err := writer.Write(header); err != nil {
		return nil, err
	}
	period, err := network.StreamStatementRows(ctx, id, options, func(rows []*cairnv1.StatementRow) error {
		for _, row := range rows {
			if err := writer.Write(formatStatementRow(row, network.Genesis().Scale)[:len(header)]); err != nil {
				return err
			}
			report.RowCount, report.ClosingBalance = report.RowCount+1, client.Amount(row.Balance)
		}
		return nil
	})
	if err != nil {
		return nil, explainPrunedPeriod(err)
	}
	report.End, report.OpeningBalance = formatTimestamp(period.GetToMs()), client.Amount(period.GetOpeningBalance())
	if report.RowCount == 0 {
		report.ClosingBalance = report.OpeningBalance
	}
	writer.Flush()
	return report, writer.Error()
}

// formatStatementRow returns the values of statementHeader and eventColumns.
func formatStatementRow(row *cairnv1.StatementRow, scale uint8) []string {
	var debit, credit, held, via string
	amount, counterparty := formatDecimal(row.Amount, scale), strconv.FormatUint(row.Counterparty, 10)
	switch kind := row.Kind; {
	case kind == cairnv1.EntryKind_ENTRY_KIND_RECEIVED || kind == cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED:
		credit = amount
	case !apiconv.IsEvent(kind):
		debit = amount
	case kind == cairnv1.EntryKind_ENTRY_KIND_HOLD_CREATED:
		held = amount
	case kind != cairnv1.EntryKind_ENTRY_KIND_CLOSED:
		counterparty = ""
	}
	if row.Via != nil {
		via = strconv.FormatUint(*row.Via, 10)
	}
	return []string{
		formatTimestamp(row.TimestampMs), strconv.FormatUint(row.BlockHeight, 10), apiconv.FormatEnum(row.Kind, "ENTRY_KIND_"),
		counterparty, via, debit, credit, formatDecimal(row.Balance, scale),
		row.OperationId, strconv.Itoa(int(row.Leg)), table.EscapeText(row.Reference), held, row.RelatedId,
	}
}
