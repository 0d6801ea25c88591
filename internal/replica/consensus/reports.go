package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// reportSet holds what each member tells the committee outside the voting
// protocol: the chains that it cannot sign for, the term that it suspects,
// whether its certificates lack the durability margin, and its fitness to lead.
type reportSet struct {
	*view
	activity *activity
	// members is indexed by member index.
	members []memberReport

	own         reportMessage
	ownOverflow reportOverflow
	changed     bool
	sendTime    time.Time
	// loadRecipient is the leader that has last received the node's load.
	loadRecipient protocol.MemberIndex
	// withdrawalTime is when the node first sent its current withdrawal, or zero.
	withdrawalTime time.Time
	// withdrawalHeight is the last height whose proposal may precede the arrival of that withdrawal, or which follows one that this node leads.
	withdrawalHeight protocol.BatchHeight
	// knowsOwnChains reports that a ledger has set own.unavailable.
	knowsOwnChains bool
	// anyUnavailable is set while some member's report lists a chain.
	anyUnavailable bool
	margin         marginHistory
}

type memberReport struct {
	report reportMessage
	// overflow continues report.unavailable. Neither slice is modified.
	overflow   []protocol.ChainID
	reportTime time.Time
}

func (r *reportSet) startEpoch() { r.members = make([]memberReport, len(r.committee.keys)) }

func (r *reportSet) discardReport(member protocol.MemberIndex) { r.members[member] = memberReport{} }

func (r *reportSet) getReportLifetime() time.Duration {
	return reportLifetimeIntervals * r.config.Timing.ReportInterval
}

// SetUnavailableChains announces to the committee, until the next call, the
// chains that are not running on this node.
func (m *Machine) SetUnavailableChains(now time.Time, chains []protocol.ChainID) {
	m.now = now
	m.reports.setUnavailable(chains)
	m.applyRules()
}

func (r *reportSet) setUnavailable(chains []protocol.ChainID) {
	r.knowsOwnChains = true
	chains = slices.Compact(slices.Sorted(slices.Values(chains)))
	listedCount := min(len(chains), protocol.MaxExcludedChains)
	listed, overflow := chains[:listedCount], chains[listedCount:min(len(chains), listedCount+maxOverflowChains)]
	if !slices.Equal(listed, r.own.unavailable) || !slices.Equal(overflow, r.ownOverflow.unavailable) {
		r.own.unavailable, r.ownOverflow.unavailable = listed, overflow
		r.changed = true
	}
}

// SetReadyToLead declares whether the node should get terms. One that is not ready keeps voting. It
// ends its term with its next proposal, and gets another only if no fit member is eligible.
func (m *Machine) SetReadyToLead(now time.Time, isReady bool) {
	m.now = now
	m.reports.setWithdrawn(!isReady)
	m.applyRules()
}

func (r *reportSet) setWithdrawn(withdrawn bool) {
	if withdrawn != r.own.withdrawn {
		r.own.withdrawn = withdrawn
		r.withdrawalTime = time.Time{}
		r.changed = true
	}
}

func (r *reportSet) isWithdrawn(member protocol.MemberIndex) bool {
	return r.members[member].report.withdrawn
}

// recordVoter ends the withdrawal of a member that votes and no longer repeats it.
func (r *reportSet) recordVoter(member protocol.MemberIndex) {
	if state := &r.members[member]; state.reportTime.IsZero() {
		state.report.withdrawn = false
	}
}

// isWithdrawalKnown reports whether the node has sent its withdrawal twice, and withdrawalHeight is certified.
// No open proposal then names it, and the next leader has the last certificate that it has collected.
func (r *reportSet) isWithdrawalKnown() bool {
	return !r.withdrawalTime.IsZero() && r.sendTime.After(r.withdrawalTime) && r.highest.Header.Height >= r.withdrawalHeight
}

// SetLoad declares the CPU utilization of the node's host, in percent. Leaders avoid a
// successor whose host is much busier than those of most members.
func (m *Machine) SetLoad(percent int) {
	m.reports.own.loadPercent = uint8(min(max(percent, 0), maxLoadPercent))
}

// GCForecast says when the node's next long garbage collection starts. One doubles the duration of a leader's batches.
type GCForecast uint8

const (
	// GCDistant has no effect.
	GCDistant GCForecast = iota
	// GCSoon makes leaders prefer another successor.
	GCSoon
	// GCImminent also ends the node's term, if a fit member is eligible.
	GCImminent
)

// SetGCForecast declares forecast until the next call.
func (m *Machine) SetGCForecast(forecast GCForecast) {
	m.reports.own.collectsSoon, m.leadership.isGCImminent = forecast != GCDistant, forecast == GCImminent
}

func (r *reportSet) getLoad(member protocol.MemberIndex) int {
	return int(r.members[member].report.loadPercent)
}

// computeMedianLoad returns the median of the known loads, or 0.
func (r *reportSet) computeMedianLoad() int {
	var loads []int
	for member := range protocol.MemberIndex(len(r.members)) {
		if load := r.getLoad(member); load > 0 {
			loads = append(loads, load)
		}
	}
	if len(loads) == 0 {
		return 0
	}
	slices.Sort(loads)
	return loads[len(loads)/2]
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
		r.own.leader = term.Leader
		r.own.termStart = term.TermStart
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
		if len(report.unavailable) < protocol.MaxExcludedChains {
			r.members[member].overflow = nil
		}
	}
}

func (r *reportSet) handleOverflow(from protocol.PublicKey, overflow *reportOverflow) {
	if member, ok := r.committee.record.FindMember(from); ok {
		r.members[member].overflow = overflow.unavailable
	}
}

// updateReports expires the members' reports and sends this node's when it is due.
func (r *reportSet) updateReports() {
	timing := &r.config.Timing
	if isMissed := r.margin.isMarginMissed(r.now); isMissed != r.own.marginMissed {
		r.own.marginMissed = isMissed
		r.changed = true
	}
	expiry := r.now.Add(-r.getReportLifetime())
	r.anyUnavailable = false
	for index := range r.members {
		state := &r.members[index]
		if !state.reportTime.IsZero() && state.reportTime.Before(expiry) {
			// A suspicion lasts for its term, and a silent member's withdrawal until it votes again.
			state.report.unavailable, state.overflow = nil, nil
			state.report.marginMissed = false
			state.report.loadPercent, state.report.collectsSoon = 0, false
			state.reportTime = time.Time{}
		}
		r.anyUnavailable = r.anyUnavailable || len(state.report.unavailable) > 0
	}

	own, interval := &r.own, timing.ReportInterval
	if own.withdrawn && r.isLeader() {
		r.withdrawalHeight = max(r.withdrawalHeight, r.position.Height+1)
	}
	if r.changed {
		interval = timing.HeartbeatInterval
	}
	concernsAll := r.changed || len(own.unavailable) > 0 || own.marginMissed || own.withdrawn || r.suspectsTerm(own)
	// A member with an unavailable chain needs to know who runs it.
	confirmsChains := r.anyUnavailable && r.knowsOwnChains
	if !r.committee.isMember || !concernsAll && !confirmsChains && own.loadPercent == 0 {
		return
	}
	// A new leader that is slow chooses its successor within a few batches, and must know the loads by then.
	isNewLeader := r.loadRecipient != r.leader && !concernsAll && !confirmsChains
	r.loadRecipient = r.leader
	if isNewLeader {
		r.sendTime = time.Time{}
	}
	if !r.startInterval(&r.sendTime, interval) {
		return
	}
	if own.withdrawn && r.withdrawalTime.IsZero() {
		r.withdrawalTime, r.withdrawalHeight = r.now, r.getKnownPosition().Height+1
	}
	r.changed = false
	var recipients []protocol.PublicKey
	for index, key := range r.committee.keys {
		usesLoad := protocol.MemberIndex(index) == r.leader && own.loadPercent > 0
		if concernsAll || usesLoad || confirmsChains && len(r.members[index].report.unavailable) > 0 {
			recipients = append(recipients, key)
		}
	}
	if len(own.unavailable) == protocol.MaxExcludedChains {
		r.sendImmediately(&r.ownOverflow, recipients...)
	}
	r.sendImmediately(own, recipients...)
}
