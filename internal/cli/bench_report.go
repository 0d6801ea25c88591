package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/corvane-pay/cairn/internal/lab/bench"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// The files of a report directory, beside the profiles.
const (
	benchReportFile      = "report.json"
	benchDiagnosticsFile = "diagnostics.json"
)

// benchResult is the output of a benchmark.
type benchResult interface {
	getSummary() *benchSummary
	listLoads() []*loadgen.Report
	writeFigures(output io.Writer)
}

// benchSummary is the part of the output that all benchmarks share.
type benchSummary struct {
	// Valid reports that the run has no violation and the audit passed.
	Valid bool `json:"valid"`
	// Audit is "passed", "failed", "interrupted", "skipped" or, in a report file, "pending".
	Audit string `json:"audit"`
	Seed  uint64 `json:"seed,string"`
	// ReportDirectory is empty if no report was written.
	ReportDirectory string `json:"report_directory,omitempty"`
	bench.NetworkSize
}

func (s *benchSummary) getSummary() *benchSummary { return s }

// writeReport writes result with its per-second series, and diagnostics, to --report.
// Without that flag it writes them only if hasFailed is set, to a new directory.
func (b *benchFlags) writeReport(result benchResult, diagnostics *bench.Diagnostics, hasFailed bool) (err error) {
	if b.reportDirectory == "" && hasFailed {
		b.reportDirectory, err = os.MkdirTemp("", "cairn-report-")
	}
	if b.reportDirectory == "" {
		return err
	}
	if summary := result.getSummary(); summary.ReportDirectory == "" {
		summary.ReportDirectory = b.reportDirectory
		printProgress(b.command, "Writing the report to %s", b.reportDirectory)
		err = errors.Join(
			config.WriteJSON(filepath.Join(b.reportDirectory, benchDiagnosticsFile), diagnostics, config.PublicFileMode),
			diagnostics.WriteProfiles(b.reportDirectory),
		)
	}
	return errors.Join(err, config.WriteJSON(filepath.Join(b.reportDirectory, benchReportFile), result, config.PublicFileMode))
}

// printResult removes the per-second series from result, unless --series is set.
func (b *benchFlags) printResult(result benchResult, verdict *bench.Verdict) error {
	if !b.includeSeries {
		for _, load := range result.listLoads() {
			load.Seconds = nil
		}
	}
	return printResult(b.command, result, func(output io.Writer) {
		result.writeFigures(output)
		writeReaderReport(output, verdict.ReaderReport)
		s, checked := result.getSummary(), verdict.Checked
		fmt.Fprintf(output, "checked\t%d balances, %d credits, %d records of joiners, %d refused forgeries\n",
			checked.Balances, checked.Credits, checked.JoinerRecords, checked.RefusedForgeries)
		for _, violation := range verdict.Violations {
			fmt.Fprintf(output, "violation\t%s\n", violation)
		}
		fmt.Fprintf(output, "network\t%d validators, %d nodes, %d partitions, %d chains, seed %d\n", s.Validators, s.Nodes, s.Partitions, s.Chains, s.Seed)
		fmt.Fprintf(output, "audit\t%s\nvalid\t%t\n", s.Audit, s.Valid)
	})
}
