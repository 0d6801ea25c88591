package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Check names one property. docs/reference/audit.md defines each.
type Check string

// The checks of an audit.
const (
	CheckExactlyOnce      Check = "exactly_once"
	CheckOrder            Check = "order"
	CheckConservation     Check = "conservation"
	CheckEqualHashes      Check = "equal_hashes"
	CheckOutboxes         Check = "outboxes"
	CheckClientResults    Check = "client_results"
	CheckMonotonicReads   Check = "monotonic_reads"
	CheckConflictingVotes Check = "conflicting_votes"
	CheckFailStop         Check = "fail_stop"
	CheckLedgerRules      Check = "ledger_rules"
)

var allChecks = []Check{
	CheckExactlyOnce, CheckOrder, CheckConservation, CheckEqualHashes, CheckOutboxes,
	CheckClientResults, CheckMonotonicReads, CheckConflictingVotes, CheckFailStop, CheckLedgerRules,
}

// The values of CheckResult.Status.
const (
	StatusPassed  = "passed"
	StatusPartial = "partial"
	StatusSkipped = "skipped"
	StatusFailed  = "failed"
)

// Report is the result of an audit.
type Report struct {
	// OK reports that no check failed. Checks says which were partial or skipped.
	OK         bool          `json:"ok"`
	Violations []Violation   `json:"violations"`
	Checks     []CheckResult `json:"checks"`
	// UncheckedNodes lists the nodes whose state is missing from the audit, in whole or in part.
	UncheckedNodes []UncheckedNode `json:"unchecked_nodes"`
	// FromGenesis reports whether every batch was replayed.
	FromGenesis bool `json:"from_genesis"`
	// Since is the time of the closing from which the audit started, if any.
	Since  time.Time `json:"since,omitzero"`
	Counts Counts    `json:"counts"`
	Ledger Ledger    `json:"ledger"`
}

// Violation is evidence against a promise.
type Violation struct {
	Check   Check  `json:"check"`
	Message string `json:"message"`
}

// CheckResult says how far one check was made.
type CheckResult struct {
	Check          Check  `json:"check"`
	Status         string `json:"status"`
	ViolationCount int    `json:"violation_count"`
	// Limitations says what was not checked, and why.
	Limitations []string `json:"limitations,omitempty"`
}

// UncheckedNode is a node that was unreachable or refused to answer.
type UncheckedNode struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Reason  string `json:"reason"`
}

// String returns the node's name and address, and the reason.
func (n UncheckedNode) String() string {
	return fmt.Sprintf("%s at %s: %s", n.Name, n.Address, n.Reason)
}

// Counts gives the amount of evidence that an audit examined.
type Counts struct {
	Nodes            int `json:"nodes"`
	ChainStates      int `json:"chain_states"`
	Batches          int `json:"batches"`
	Operations       int `json:"operations"`
	ConsumedMessages int `json:"consumed_messages"`
	ClientPayments   int `json:"client_payments"`
	ClientReads      int `json:"client_reads"`
	Votes            int `json:"votes"`
}

// Ledger is the distribution of the supply after every batch with a timestamp before Time.
type Ledger struct {
	Time          time.Time       `json:"time"`
	Supply        protocol.Amount `json:"supply,string"`
	BalanceTotal  protocol.Amount `json:"balance_total,string"`
	InFlightTotal protocol.Amount `json:"in_flight_total,string"`
	InFlight      []Payment       `json:"in_flight"`
	// Balances is in chain order, and omits the admin chain.
	Balances []Balance `json:"-"`
	// Restrictions lists, in chain order, the chains that are frozen or closed or have open holds. Only
	// an audit with HasRestrictions knows them: one from a closing, or from genesis.
	Restrictions    []Restriction `json:"-"`
	HasRestrictions bool          `json:"-"`
}

// Restriction is what keeps a chain's owner from spending its balance.
type Restriction struct {
	Chain  protocol.ChainID
	Status v4.Status
	// Held is the part of the balance that open holds reserve.
	Held protocol.Amount
}

// Balance is the money that one chain holds.
type Balance struct {
	Chain  protocol.ChainID
	Amount protocol.Amount
}

// Payment is a credit or a refund that has been sent and not consumed.
type Payment struct {
	ID        protocol.OperationID `json:"id"`
	Payer     protocol.ChainID     `json:"payer,string"`
	Sender    protocol.ChainID     `json:"sender,string"`
	Recipient protocol.ChainID     `json:"recipient,string"`
	// FinalRecipient differs from Recipient if that is a relay.
	FinalRecipient protocol.ChainID  `json:"final_recipient,string"`
	Sequence       protocol.Sequence `json:"sequence,string"`
	Amount         protocol.Amount   `json:"amount,string"`
	Refund         bool              `json:"refund"`
	// SentAt is zero if an audit from state has only found the payment in a stream or an inbox.
	SentAt time.Time `json:"sent_at,omitzero"`
}

// Err returns nil if the audit passed, and otherwise an error that lists the violations.
func (r *Report) Err() error {
	if r.OK {
		return nil
	}
	var lines strings.Builder
	for _, violation := range r.Violations {
		fmt.Fprintf(&lines, "\n  %s: %s", violation.Check, violation.Message)
	}
	return fmt.Errorf("audit found violations:%s", lines.String())
}

// findings collects a Report. Its methods are safe for concurrent use.
type findings struct {
	mutex   sync.Mutex
	report  Report
	results map[Check]*CheckResult
}

func newFindings() *findings {
	f := &findings{report: Report{Violations: []Violation{}, UncheckedNodes: []UncheckedNode{}}, results: map[Check]*CheckResult{}}
	for _, check := range allChecks {
		f.results[check] = &CheckResult{Check: check, Status: StatusPassed}
	}
	return f
}

func (f *findings) addViolation(check Check, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := f.results[check]
	result.Status = StatusFailed
	if result.ViolationCount++; result.ViolationCount <= maxViolationsPerCheck {
		f.report.Violations = append(f.report.Violations, Violation{check, fmt.Sprintf(format, arguments...)})
	}
}

// addLimitation gives check the status StatusPartial or StatusSkipped, unless it failed.
func (f *findings) addLimitation(check Check, status, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := f.results[check]
	if result.Status == StatusPassed {
		result.Status = status
	}
	if text := fmt.Sprintf(format, arguments...); !slices.Contains(result.Limitations, text) {
		result.Limitations = append(result.Limitations, text)
	}
}

func (f *findings) addUncheckedNode(node *node, reason string) {
	f.addLimitation(CheckEqualHashes, StatusPartial, "some nodes were not checked")
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.ContainsFunc(f.report.UncheckedNodes, func(other UncheckedNode) bool { return other.Address == node.Address }) {
		f.report.UncheckedNodes = append(f.report.UncheckedNodes, UncheckedNode{node.Name, node.Address, reason})
	}
}

func (a *auditor) buildReport() *Report {
	report := a.report
	report.OK, report.FromGenesis = len(report.Violations) == 0, a.hasFullModel && a.closing == nil
	for _, check := range allChecks {
		report.Checks = append(report.Checks, *a.results[check])
	}
	for _, p := range a.partitions {
		report.Counts.ChainStates += p.counts.ChainStates
		report.Counts.Batches += p.counts.Batches
		report.Counts.Operations += p.counts.Operations
		report.Counts.ConsumedMessages += p.counts.ConsumedMessages
		report.Counts.ClientPayments += p.counts.ClientPayments
		report.Counts.Votes += len(p.votes)
	}
	slices.SortFunc(report.UncheckedNodes, func(x, y UncheckedNode) int {
		return cmp.Or(cmp.Compare(x.Name, y.Name), cmp.Compare(x.Address, y.Address))
	})
	return &report
}
