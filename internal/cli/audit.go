package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const defaultAuditClockSkew = 50 * time.Millisecond

func newAuditCommand() *cobra.Command {
	var options audit.Options
	command := &cobra.Command{
		Use:   "audit [--history FILE...]",
		Short: "Check the ledger, the validators and client histories against the guarantees",
		Long: "Check exactly-once delivery, order, conservation of money, equal hashes, client results, votes and reads.\n" +
			"The report names each check that was partial or skipped, and each node that did not answer.",
	}
	networkPath, flags := addNetworkFlag(command), command.Flags()
	addJSONFlag(command)
	flags.StringArrayVar(&options.HistoryFiles, "history", nil, "history `file` of cairn load; more files may follow")
	flags.BoolVar(&options.CompleteHistory, "complete-history", false, "the histories hold every payment since genesis, so balances must match them")
	flags.StringArrayVar(&options.TraceFiles, "trace", nil, "trace `file` of a node; may be repeated (default: those in the network directory)")
	flags.DurationVar(&options.NodeTimeout, "node-timeout", audit.DefaultNodeTimeout, "how long to wait for each node's status")
	flags.DurationVar(&options.ClockSkew, "clock-skew", defaultAuditClockSkew, "largest difference between the clocks that wrote histories and traces")
	flags.BoolVar(&options.StateOnly, "state-only", false, "start from the current state even if a node has every batch")
	flags.StringVar(&options.SincePath, "since", "", "start from this closing `file` instead of genesis")
	flags.StringVar(&options.SavePath, "save", "", "write a closing to this `file`, if the audit passes; an interrupted audit resumes")
	balancesPath := flags.String("balances", "", "write each chain's balance to this CSV `file`, if the audit passes")
	restrictionsPath := flags.String("restrictions", "", "write the frozen and closed chains and the held amounts to this CSV `file`, if the audit passes")
	at := flags.String("at", "", "report balances and payments in flight just before this `time`; a date means its end, in UTC")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 && len(options.HistoryFiles) == 0 {
			return fmt.Errorf("unexpected argument %q; history files follow --history", arguments[0])
		}
		options.HistoryFiles = append(options.HistoryFiles, arguments...)
		directory, err := netdir.Open(*networkPath)
		if err != nil {
			return err
		}
		if options.At, err = parseTime("--at", *at, 24*time.Hour); err != nil {
			return err
		}
		if len(options.TraceFiles) == 0 {
			options.TraceFiles = findTraceFiles(directory.Path)
		}
		options.OnProgress = func(stage string) { printProgress(command, "%s", stage) }
		report, err := audit.Run(command.Context(), directory, options)
		if err != nil {
			return err
		}
		if *balancesPath != "" && report.OK {
			if err := writeBalances(*balancesPath, report.Ledger.Balances); err != nil {
				return err
			}
		}
		if *restrictionsPath != "" && report.OK {
			if err := writeRestrictions(*restrictionsPath, report.Ledger); err != nil {
				return err
			}
		}
		err = printResult(command, report, func(output io.Writer) { printAudit(output, directory.Genesis, report, *at != "") })
		if err != nil {
			return err
		}
		return report.Err()
	}
	return command
}

func findTraceFiles(networkPath string) []string {
	// The pattern is constant, and Glob fails only if it is malformed.
	paths, _ := fs.Glob(os.DirFS(networkPath), path.Join(testnet.NodesDirectory, "*", testnet.TraceFile))
	for index := range paths {
		paths[index] = filepath.Join(networkPath, paths[index])
	}
	return paths
}

func writeBalances(filePath string, balances []audit.Balance) error {
	content := []byte("chain,balance\n")
	for _, balance := range balances {
		content = fmt.Appendf(content, "%d,%d\n", balance.Chain, balance.Amount)
	}
	return config.WriteFile(filePath, content, config.PublicFileMode)
}

func writeRestrictions(filePath string, ledger audit.Ledger) error {
	if !ledger.HasRestrictions {
		return errors.New("--restrictions needs an audit from a closing or from genesis")
	}
	content := []byte("chain,status,held\n")
	for _, restriction := range ledger.Restrictions {
		content = fmt.Appendf(content, "%d,%s,%d\n", restriction.Chain, restriction.Status, restriction.Held)
	}
	return config.WriteFile(filePath, content, config.PublicFileMode)
}

func printRestrictions(output io.Writer, genesis *protocol.Genesis, restrictions []audit.Restriction) {
	var held protocol.Amount
	counts := map[v4.Status]int{}
	for _, restriction := range restrictions {
		held += restriction.Held
		counts[restriction.Status]++
	}
	if len(restrictions) > 0 {
		fmt.Fprintf(output, "Holds reserve %s of the balances. Frozen chains: %d. Closed chains: %d.\n",
			formatAmount(genesis, uint64(held)), counts[v4.StatusFrozen], counts[v4.StatusClosed])
	}
}

func printAudit(output io.Writer, genesis *protocol.Genesis, report *audit.Report, listInFlight bool) {
	fmt.Fprintln(output, "CHECK\tRESULT\tNOTES")
	for _, result := range report.Checks {
		notes := result.Limitations
		if result.ViolationCount > 0 {
			notes = []string{fmt.Sprintf("violations: %d", result.ViolationCount)}
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", result.Check, result.Status, strings.Join(notes, "; "))
	}
	counts, ledger := report.Counts, report.Ledger
	fmt.Fprintf(output, "\nChecked %d of %d nodes, %d batches, %d operations, %d messages, %d client payments, %d reads and %d votes.\n",
		counts.Nodes-len(report.UncheckedNodes), counts.Nodes, counts.Batches, counts.Operations, counts.ConsumedMessages,
		counts.ClientPayments, counts.ClientReads, counts.Votes)
	for _, node := range report.UncheckedNodes {
		fmt.Fprintf(output, "Not checked: %v\n", node)
	}
	if !report.Since.IsZero() {
		fmt.Fprintf(output, "Continued from the closing at %s.\n", formatTimestamp(report.Since.UnixMilli()))
	}
	fmt.Fprintf(output, "\nAt %s:\n", formatTimestamp(ledger.Time.UnixMilli()))
	fmt.Fprintf(output, "balances of %d chains\t%s\n", len(ledger.Balances), formatAmount(genesis, uint64(ledger.BalanceTotal)))
	fmt.Fprintf(output, "%d payments in flight\t%s\n", len(ledger.InFlight), formatAmount(genesis, uint64(ledger.InFlightTotal)))
	fmt.Fprintf(output, "supply\t%s\n", formatAmount(genesis, uint64(ledger.Supply)))
	printRestrictions(output, genesis, ledger.Restrictions)
	if !listInFlight || len(ledger.InFlight) == 0 {
		return
	}
	fmt.Fprintln(output, "\nSENT\tID\tFROM\tTO\tAMOUNT\tREFUND")
	for _, payment := range ledger.InFlight {
		fmt.Fprintf(output, "%s\t%s\t%d\t%d\t%s\t%t\n", formatTimestamp(payment.SentAt.UnixMilli()), payment.ID,
			payment.Sender, payment.FinalRecipient, formatAmount(genesis, uint64(payment.Amount)), payment.Refund)
	}
}
