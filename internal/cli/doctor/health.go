package doctor

import (
	"fmt"
	"strings"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxListedCauses bounds the lines of one finding.
const maxListedCauses = 3

// checkHealth reports the problems that "cairn status" shows. A critical one is an error,
// except the lack of a quorum before the launch.
func (r *Report) checkHealth(survey *netstatus.Survey, hasLaunched bool) {
	for _, problem := range survey.ListProblems() {
		// The reachability check has reported the nodes that gave no status.
		if problem.Severity == health.SeverityInfo || problem.Kind == health.NodeDown {
			continue
		}
		level := LevelWarning
		if problem.Severity == health.SeverityCritical && (hasLaunched || problem.Kind != health.PartitionStalled) {
			level = LevelError
		}
		detail := problem.FormatHeading() + "\n" + strings.Join(problem.Causes[:min(len(problem.Causes), maxListedCauses)], "\n")
		if count := len(problem.Causes) - maxListedCauses; count > 0 {
			detail += fmt.Sprintf("\nand %d more in \"cairn status --json\"", count)
		}
		r.Findings = append(r.Findings, Finding{Check: "health", Level: level, Detail: detail, Fix: problem.NextStep, Runbook: problem.Runbook})
	}
	r.addSuccess("health", "every partition has a quorum, and no node reports a problem")
}

// checkLogGrowth reports a network with too few archives, in which the validators keep every batch.
func (r *Report) checkLogGrowth(survey *netstatus.Survey) {
	archives := map[protocol.PublicKey]bool{}
	for _, report := range survey.Nodes {
		if report.Node.Archive {
			archives[report.Node.Key] = true
		}
	}
	for _, summary := range survey.SummarizePartitions() {
		if count := survey.CountUnarchivedBatches(summary.Partition); len(archives) < config.DefaultArchiveQuorum && count > 0 && !survey.HasArchivedBatches(summary.Partition) {
			r.addProblem("history", LevelWarning,
				fmt.Errorf("the validators' logs grow without bound: the network has %d archives, and partition %d keeps %d batches", len(archives), summary.Partition, count),
				"create archives with \"cairn init --archive\" and add them to nodes_file")
			return
		}
	}
}
