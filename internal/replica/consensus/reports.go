package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// reportSet holds what each member tells the committee outside the voting
// protocol: the chains that it cannot sign for, the term that it suspects, and
// whether its certificates lack the durability margin.
type reportSet struct {
	*view
	activity *activity
	// members is indexed by member index.
	members []memberReport

	own      reportMessage
	changed  bool
	sendTime time.Time
	// anyUnavailable is set while some member's report lists a chain.
	anyUnavailable bool
	margin         marginHistory
}

type memberReport struct {
	report     reportMessage
	reportTime time.Time
}

func (r *reportSet) startEpoch() { r.members = make([]memberReport, len(r.committee.keys)) }

func (r *reportSet) discardReport(member protocol.MemberIndex) { r.members[member] = memberReport{} }

func (r *reportSet) getReportLifetime() time.Duration {
	return reportLifetimeIntervals * r.config.Timing.ReportInterval
}

// SetUnavailableChains announces to the committee, until the next call, the
// chains whose workers are not running on this node.
func (m *Machine) SetUnavailableChains(now time.Time, chains []protocol.ChainID) {
	m.now = now
	m.reports.setUnavailable(chains)
	m.applyRules()
}

func (r *reportSet) setUnavailable(chains []protocol.ChainID) {
	chains = slices.Compact(slices.Sorted(slices.Values(chains)))
	chains = chains[:min(len(chains), protocol.MaxExcludedChains)]
	if !slices.Equal(chains, r.own.unavailable) {
		r.own.unavailable = chains
		r.changed = true
	}
}

// SuspectLeader reports that the leader censors operations or withholds
// checkpoints. Such a leader keeps certifying batches, so a timeout at one height
// would not replace it. The suspicion therefore lasts for the rest of the term.
// The node keeps voting until f+1 members share it; then every member times out.
func (m *Machine) SuspectLeader(now time.Time) {
	m.now = now
	m.reports.suspectTerm()
	m.applyRules()
}

func (r *reportSet) suspectTerm() {
	if !r.suspectsTerm(&r.own) {
		term := &r.tip.Header.Leadership
		r.own.suspects = true
		r.own.leader, r.own.termStart = term.Leader, term.TermStart
		r.changed = true
	}
}

// suspectsTerm reports whether report suspects the leader of the current term.
func (r *reportSet) suspectsTerm(report *reportMessage) bool {
	leadership := &r.tip.Header.Leadership
	return report.suspects && report.leader == leadership.Leader && report.termStart == leadership.TermStart
}

// isLeaderSuspected reports whether f+1 members suspect the leader of the round.
func (r *reportSet) isLeaderSuspected() bool {
	suspicionCount := 0
	for index := range r.members {
		if r.suspectsTerm(&r.members[index].report) {
			suspicionCount++
		}
	}
	return r.position.Round == 0 && suspicionCount > r.committee.record.FaultLimit()
}

func (r *reportSet) handleReport(from protocol.PublicKey, report *reportMessage) {
	if member, ok := r.committee.record.FindMember(from); ok {
		r.members[member].report = *report
		r.members[member].reportTime = r.now
	}
}

// updateReports expires the members' reports and sends this node's when it is due.
func (r *reportSet) updateReports() {
	timing := &r.config.Timing
	if isMissed := r.margin.isMarginMissed(r.now); isMissed != r.own.marginMissed {
		r.own.marginMissed, r.changed = isMissed, true
	}
	expiry := r.now.Add(-r.getReportLifetime())
	r.anyUnavailable = false
	for index := range r.members {
		state := &r.members[index]
		if (len(state.report.unavailable) > 0 || state.report.marginMissed) && state.reportTime.Before(expiry) {
			state.report.unavailable, state.report.marginMissed = nil, false
		}
		r.anyUnavailable = r.anyUnavailable || len(state.report.unavailable) > 0
	}

	interval := timing.ReportInterval
	if r.changed {
		interval = timing.HeartbeatInterval
	} else if len(r.own.unavailable) == 0 && !r.own.marginMissed && !r.suspectsTerm(&r.own) {
		return
	}
	if r.committee.isMember && r.startInterval(&r.sendTime, interval) {
		r.changed = false
		r.sendImmediately(&r.own, r.committee.keys...)
	}
}
