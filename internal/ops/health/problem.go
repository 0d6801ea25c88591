// Package health defines the problems that Cairn reports, and derives those of one node from
// its status. /readyz, "cairn status", "cairn doctor" and the web page all show these, under
// the names of the alert rules. It may import the generated API code.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// MaxSettlementLatency is the time above which a credit counts toward SettlementSlow, as in its alert rule.
const MaxSettlementLatency = time.Second

// Severity says how soon an operator must act.
type Severity string

// The severities. Those of the alert rules are SeverityCritical and SeverityWarning.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
	// SeverityInfo marks a state that is planned or ends by itself, such as a restore that advances.
	SeverityInfo Severity = "info"
)

// Kind is one alert rule and its runbook entry.
type Kind struct {
	Alert    string   `json:"alert"`
	Severity Severity `json:"severity"`
	Title    string   `json:"title"`
	NextStep string   `json:"next_step"`
}

// The kinds of the network, and then those of a node.
var (
	PartitionStalled = Kind{"CairnPartitionStalled", SeverityCritical, "No quorum",
		"Start or reconnect the named validators. If a quorum is running, compare their clocks. Wipe nothing."}
	CertifiedTimeAhead = Kind{"CairnNodeWarning", SeverityCritical, "Certified time is ahead",
		"Compare the clocks. Payments expire while certified time is ahead of their clients by more than operation_ttl."}
	DeliveryStalled = Kind{"CairnDeliveryStalled", SeverityCritical, "Payments are overdue",
		`Run "cairn delivery explain --chain ID" for the named sender. Nothing is lost, so do not pay again.`}
	MarginLost = Kind{"CairnDurabilityMarginLost", SeverityWarning, "No durability margin",
		"Postpone wipes, and bring back the members that do not vote. If all vote, look for a slow disk or link."}
	SettlementSlow = Kind{"CairnSettlementSlow", SeverityWarning, "Payments are slow",
		"Look for slow or absent members, and then for overload. Nothing is lost, so do not pay again."}
	CheckpointsOverdue = Kind{"CairnCheckpointsOverdue", SeverityWarning, "Checkpoints are overdue",
		`Run "cairn chain checkpoint --all", and look for overload.`}
	ArchiveLag = Kind{"CairnArchiveLag", SeverityWarning, "History is not archived",
		"Bring back the archives. Until then the validators' logs grow, so wipe no validator."}

	NodeDown = Kind{"CairnNodeDown", SeverityCritical, "Node unreachable",
		"Check the process, its log and the route to its api_address. Starting it is safe with any data directory."}
	StorageFailed = Kind{"CairnStorageFailed", SeverityCritical, "Storage failed",
		"Repair or replace the disk, then restart the node."}
	DiskFull = Kind{"CairnStorageFailed", SeverityCritical, "Disk full",
		`Free space first: enlarge the file system, or stop the node and run "cairn prune". Then restart it; a restart on a full disk fails.`}
	PartitionStopped = Kind{"CairnPartitionStopped", SeverityCritical, "Partition stopped",
		"Keep every data directory, and find the error in the runbook."}
	ChainsStopped = Kind{"CairnChainsStopped", SeverityCritical, "Chains stopped",
		"Check the disk, then restart the node."}
	ChainsRefused = Kind{"CairnChainsRefused", SeverityCritical, "Chains refused",
		"Check that the node reaches other validators. Its log names the peers that served corrupt data."}
	HistoryMissing = Kind{"CairnHistoryMissing", SeverityCritical, "History is missing",
		"Wipe nothing, and start every archive. The node refills its log from any peer that has the batches."}
	Equivocation = Kind{"CairnEquivocation", SeverityCritical, "A member equivocated",
		"Find the member in this node's log. Stop its duplicate process, or replace its key."}
	DuplicateKey = Kind{"CairnDuplicateKey", SeverityCritical, "Duplicate key",
		"Stop one of the two processes. If its operator did not start both, replace the key."}
	AdmissionThrottled = Kind{"CairnAdmissionThrottled", SeverityCritical, "Admission throttled",
		"Free disk space, or raise memory_limit and restart."}
	NodeBehind = Kind{"CairnNodeBehind", SeverityWarning, "Behind",
		"Check the node's peer connections, then its CPU and disk."}
	MemberSlow = Kind{"CairnMemberSlow", SeverityWarning, "Slow",
		"Relieve or replace the named resource. The member delays its own terms and clients, and every batch that needs its vote."}
	JoinStalled = Kind{"CairnNodeNotReady", SeverityWarning, "Start makes no progress",
		`Start the peers that it waits for, and check its peer connections with "cairn doctor --config FILE".`}
	NodeWarning = Kind{"CairnNodeWarning", SeverityWarning, "Warning",
		"Correct the named cause. The runbook has the action for each kind."}

	Joining       = Kind{"CairnNodeNotReady", SeverityInfo, "Joining", "None while it advances."}
	Draining      = Kind{"CairnNodeNotReady", SeverityInfo, "Drained for maintenance", `Stop the node, or run "cairn maintenance end NAME".`}
	PlannedOutage = Kind{"CairnNodeDown", SeverityInfo, "Down for maintenance", `Start the node, and run "cairn maintenance end NAME".`}
)

// kindsByUrgency descends in severity, and has a cause before its effects.
var kindsByUrgency = []Kind{
	PartitionStalled, CertifiedTimeAhead, DeliveryStalled, Equivocation, DuplicateKey, DiskFull, StorageFailed, PartitionStopped, ChainsStopped, ChainsRefused,
	HistoryMissing, NodeDown, AdmissionThrottled, JoinStalled, NodeBehind, MemberSlow, MarginLost, SettlementSlow, ArchiveLag,
	CheckpointsOverdue, NodeWarning, PlannedOutage, Draining, Joining,
}

// Problem is everything of one Kind about one subject.
type Problem struct {
	Kind
	// Subject names a validator or archive. It is empty for the network, and in a node's own list.
	Subject string   `json:"subject,omitempty"`
	Causes  []string `json:"causes,omitempty"`
	// Runbook is a path in the repository and in the release archive.
	Runbook string `json:"runbook"`
}

// Problems is a list with one entry for each kind and subject.
type Problems []Problem

// AddCause adds a cause to the entry of kind and subject, which it creates if necessary.
func (p *Problems) AddCause(kind Kind, subject, format string, arguments ...any) {
	index := slices.IndexFunc(*p, func(problem Problem) bool { return problem.Kind == kind && problem.Subject == subject })
	if index < 0 {
		index = len(*p)
		*p = append(*p, Problem{Kind: kind, Subject: subject, Runbook: "docs/operating/runbook.md#" + strings.ToLower(kind.Alert)})
	}
	(*p)[index].Causes = append((*p)[index].Causes, fmt.Sprintf(format, arguments...))
}

// HasKind reports whether any entry has one of kinds.
func (p *Problems) HasKind(kinds ...Kind) bool {
	return slices.ContainsFunc(*p, func(problem Problem) bool { return slices.Contains(kinds, problem.Kind) })
}

// SortByUrgency puts the entries in the order in which to resolve them.
func (p *Problems) SortByUrgency() {
	slices.SortStableFunc(*p, func(a, b Problem) int {
		return cmp.Compare(slices.Index(kindsByUrgency, a.Kind), slices.Index(kindsByUrgency, b.Kind))
	})
}

// FormatHeading returns the title, after the subject if there is one.
func (p *Problem) FormatHeading() string {
	if p.Subject == "" {
		return p.Title
	}
	return p.Subject + ": " + p.Title
}
