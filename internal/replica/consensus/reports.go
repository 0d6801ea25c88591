package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// reportState holds what this node tells the committee outside the voting
// protocol: the chains that it cannot sign for, the term that it suspects, and
// whether its certificates lack the durability margin.
type reportState struct {
	own      reportMessage
	changed  bool
	sendTime time.Time
	// anyUnavailable is set while some member's report lists a chain.
	anyUnavailable bool
	margin         marginHistory
}

func (m *Machine) getReportLifetime() time.Duration {
	return reportLifetimeIntervals * m.config.Timing.ReportInterval
}

// SetUnavailableChains announces to the committee, until the next call, the
// chains whose workers are not running on this node.
func (m *Machine) SetUnavailableChains(now time.Time, chains []protocol.ChainID) {
	m.now = now
	chains = slices.Compact(slices.Sorted(slices.Values(chains)))
	chains = chains[:min(len(chains), protocol.MaxExcludedChains)]
	if !slices.Equal(chains, m.reports.own.unavailable) {
		m.reports.own.unavailable, m.reports.changed = chains, true
	}
	m.applyRules()
}

// SuspectLeader reports that the leader censors operations or withholds
// checkpoints. Such a leader keeps certifying batches, so a timeout at one height
// would not replace it. The suspicion therefore lasts for the rest of the term.
// The node keeps voting until f+1 members share it; then every member times out.
func (m *Machine) SuspectLeader(now time.Time) {
	m.now = now
	if !m.suspectsTerm(&m.reports.own) {
		m.reports.own.suspects, m.reports.own.termStart = true, m.tip.Header.Leadership.TermStart
		m.reports.own.leader, m.reports.changed = m.tip.Header.Leadership.Leader, true
	}
	m.applyRules()
}

// suspectsTerm reports whether report suspects the leader of the current term.
func (m *Machine) suspectsTerm(report *reportMessage) bool {
	leadership := &m.tip.Header.Leadership
	return report.suspects && report.leader == leadership.Leader && report.termStart == leadership.TermStart
}

// isLeaderSuspected reports whether f+1 members suspect the leader of the round.
func (m *Machine) isLeaderSuspected() bool {
	suspicionCount := 0
	for index := range m.committee.members {
		if m.suspectsTerm(&m.committee.members[index].report) {
			suspicionCount++
		}
	}
	return m.position.Round == 0 && suspicionCount > m.committee.record.FaultLimit()
}

func (m *Machine) handleReport(from protocol.PublicKey, report *reportMessage) {
	if member, ok := m.committee.record.FindMember(from); ok {
		m.committee.members[member].report = *report
		m.committee.members[member].reportTime = m.now
	}
}

// updateReports expires the members' reports and sends this node's when it is due.
func (m *Machine) updateReports() {
	reports, timing := &m.reports, &m.config.Timing
	if isMissed := reports.margin.isMarginMissed(m.now); isMissed != reports.own.marginMissed {
		reports.own.marginMissed, reports.changed = isMissed, true
	}
	expiry := m.now.Add(-m.getReportLifetime())
	reports.anyUnavailable = false
	for index := range m.committee.members {
		state := &m.committee.members[index]
		if (len(state.report.unavailable) > 0 || state.report.marginMissed) && state.reportTime.Before(expiry) {
			state.report.unavailable, state.report.marginMissed = nil, false
		}
		reports.anyUnavailable = reports.anyUnavailable || len(state.report.unavailable) > 0
	}

	interval := timing.ReportInterval
	if reports.changed {
		interval = timing.HeartbeatInterval
	} else if len(reports.own.unavailable) == 0 && !reports.own.marginMissed && !m.suspectsTerm(&reports.own) {
		return
	}
	if m.committee.isMember && m.startInterval(&reports.sendTime, interval) {
		reports.changed = false
		m.sendImmediately(&reports.own, m.committee.keys...)
	}
}
