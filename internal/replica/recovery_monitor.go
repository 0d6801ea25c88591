package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// ErrPartitionSuspended reports that a member casts no votes because another partition needs governance.
var ErrPartitionSuspended = errors.New("voting is suspended until another partition can resume")

var errMissingStatement = errors.New("no node has sent the resume statement that the network runs on")

// stateLifetimeIntervals is the number of maintenance intervals for which a relayed recovery.State counts.
const stateLifetimeIntervals = 3

// recoveryMonitor collects the evidence for recovery.Decide, and says whether the replica may vote. It learns of the other
// partitions from its siblings, and from the other members' siblings through those members. A replica that votes sends nothing.
// See docs/internals/recovery.md.
type recoveryMonitor struct {
	config     *Config
	machine    *consensus.Machine
	siblings   siblingSet
	statements statementState
	tips       tipExchange
	// answers holds the latest answer of each member.
	answers  map[protocol.PublicKey]*stateAnswer
	decision recovery.Decision
	// mismatch is that of the latest engine.StreamStatus, or nil.
	mismatch *engine.StreamMismatch
	// sent describes the latest report to all siblings.
	sent reportSummary
	// hasPolledSiblings reports that a member's query has caused a poll in this maintenance interval.
	hasPolledSiblings bool
}

// reportSummary is the part of a siblingReport whose change the siblings learn at once.
type reportSummary struct {
	state       recovery.State
	finalHeight protocol.BatchHeight
	hasFinalTip bool
}

// newRecoveryMonitor returns a monitor that needs attachMachine. listCertificates is statementState.listCertificates.
func newRecoveryMonitor(config *Config, candidates *candidateSet, listCertificates func() []*protocol.Certificate) *recoveryMonitor {
	m := &recoveryMonitor{
		config:     config,
		statements: statementState{verifier: config.Verifier, listCertificates: listCertificates},
		answers:    map[protocol.PublicKey]*stateAnswer{},
	}
	reports := make([]receivedSiblingReport, config.Verifier.Network().PartitionCount)
	m.tips = tipExchange{config: config, candidates: candidates, siblings: make([]siblingTip, len(reports))}
	m.tips.startTime = protocol.NewTimestamp(config.Loop.Now())
	m.siblings = siblingSet{config: config, statements: &m.statements, tips: &m.tips, reports: reports, startTime: config.Loop.Now()}
	return m
}

func (m *recoveryMonitor) attachMachine(machine *consensus.Machine) {
	m.machine = machine
	m.siblings.machine, m.tips.machine = machine, machine
	m.tips.initialHeight = machine.HighestCertificate().Header.Height
	m.updateDecision()
}

func (m *recoveryMonitor) isCurrent(reportTime time.Time) bool {
	return m.config.Loop.Now().Sub(reportTime).Abs() < stateLifetimeIntervals*m.config.Options.MaintenanceInterval
}

// listCurrentStates returns stateAnswer.states.
func (m *recoveryMonitor) listCurrentStates() []recovery.State {
	states := make([]recovery.State, len(m.siblings.reports))
	for partition := range states {
		if report := &m.siblings.reports[partition]; m.isCurrent(report.receiveTime) {
			states[partition] = report.state
		}
	}
	states[m.config.Partition] = m.machine.GetRecoveryState()
	return states
}

func (m *recoveryMonitor) collectEvidence() *recovery.Evidence {
	committee, self := m.config.Verifier.LatestEpoch(), m.config.Partition
	evidence := &recovery.Evidence{Self: self, IsRunning: m.machine.IsPartitionRunning(), FaultLimit: committee.FaultLimit()}
	evidence.ChecksCut, evidence.HasCheckedCut = m.tips.isRequired(), !m.tips.isWaiting()
	for partition := range m.siblings.reports {
		report, tip := &m.siblings.reports[partition], m.tips.siblings[partition].tip
		if tip != nil && !tip.IsFinal && !m.isCurrent(report.receiveTime) {
			tip = nil
		}
		evidence.Partitions = append(evidence.Partitions, recovery.Partition{Own: report.state, Tip: tip, ConfirmedHash: report.confirmedHash})
	}
	evidence.Partitions[self].Tip = m.tips.buildOwnTip()
	// The signing fence enforces the judgement of the replica's own partition. Of that one, only passed fences count here.
	evidence.Partitions[self].Own = recovery.StateSettled
	if m.mismatch != nil {
		evidence.Partitions[m.mismatch.Peer].HasMismatch = true
	}
	for _, member := range committee.Members {
		var states []recovery.State
		if answer := m.answers[member.Key]; member.Key == m.config.Signer.PublicKey() {
			states = m.listCurrentStates()
		} else if answer != nil && m.isCurrent(answer.queryTime.Time()) {
			states = answer.states
			for partition := range evidence.Partitions {
				if slices.Contains(answer.checked, protocol.PartitionID(partition)) {
					evidence.Partitions[partition].CheckedCount++
				}
			}
		}
		for partition, state := range states {
			if partition != int(self) || state == recovery.StatePassed {
				evidence.Partitions[partition].Members.Add(state)
			}
		}
	}
	return evidence
}

func (m *recoveryMonitor) updateDecision() {
	if m.config.Archive {
		m.decision = recovery.Decision{Cause: recovery.CauseSettled}
		return
	}
	evidence := m.collectEvidence()
	for partition := range m.siblings.reports {
		// The objection or the final tip of a silent sibling ends only when its partition is seen to run.
		report := &m.siblings.reports[partition]
		if !m.isCurrent(report.receiveTime) && evidence.Partitions[partition].Members.IsRunning(evidence.FaultLimit) {
			m.tips.siblings[partition].tip = nil
			if report.state.IsUnsettled() {
				report.state = recovery.StateUnknown
			}
		}
	}
	m.decision = recovery.Decide(evidence)
	// Neither a first launch nor a fence without a result has a tip to check.
	if m.machine.Fence() == consensus.FenceQuerying || m.machine.HighestCertificate().Header.Height == 0 {
		m.tips.hasCheckedCut = false
	} else if evidence.ChecksCut && m.decision.GetAction() == recovery.Continue {
		m.tips.hasCheckedCut = true
	}
	m.machine.HoldFence(m.config.Loop.Now(), evidence.IsCold() && m.decision.GetAction() != recovery.Continue)
}

// followMachine runs before every vote, so that a restart of all partitions does not wait for pollPartitions.
func (m *recoveryMonitor) followMachine() {
	for summary := m.summarizeReport(); summary != m.sent; summary = m.summarizeReport() {
		m.sent = summary
		m.siblings.broadcastReport(summary.state != recovery.StatePassed)
		m.updateDecision()
	}
}

func (m *recoveryMonitor) summarizeReport() reportSummary {
	summary := reportSummary{state: m.siblings.getOwnState()}
	summary.finalHeight, summary.hasFinalTip = m.tips.findFinalHeight()
	return summary
}

// setMismatch takes effect with the next pollPartitions.
func (m *recoveryMonitor) setMismatch(mismatch *engine.StreamMismatch) {
	if mismatch != nil && m.mismatch == nil {
		m.config.Logger.Error("certified headers contradict each other; suspending votes", "error", mismatch.Err)
	}
	m.mismatch, m.siblings.hasMismatch = mismatch, mismatch != nil
}

// pollPartitions runs once per maintenance interval.
func (m *recoveryMonitor) pollPartitions() {
	m.hasPolledSiblings = false
	m.tips.updateProvider()
	m.updateDecision()
	err, isQuerying := m.checkVoting(), m.machine.Fence() == consensus.FenceQuerying
	if errors.Is(err, ErrPartitionSuspended) {
		m.machine.PublishRecordedCertificate(m.config.Loop.Now())
	}
	if err != nil || isQuerying {
		m.siblings.broadcastReport(true)
	}
	hasObjection := slices.ContainsFunc(m.siblings.reports, func(report receivedSiblingReport) bool { return report.state.IsUnsettled() })
	// A cold member that relies on answers must renew them.
	needsAnswers := err != nil || hasObjection || len(m.answers) > 0 && !m.machine.IsPartitionRunning()
	if !needsAnswers || isQuerying {
		clear(m.answers)
		return
	}
	query := &stateQuery{queryTime: protocol.NewTimestamp(m.config.Loop.Now())}
	for partition := range protocol.PartitionID(len(m.siblings.reports)) {
		query.partitions = append(query.partitions, partition)
	}
	payload := encodeMessage(kindStateQuery, query)
	for _, member := range m.config.Verifier.LatestEpoch().Members {
		if member.Key != m.config.Signer.PublicKey() {
			m.config.Sender.Send(member.Key, m.config.Partition, peer.LaneReplica, payload)
		}
	}
}

// handleQuery also answers a validator outside the latest committee, whose partition may still be in the previous epoch.
func (m *recoveryMonitor) handleQuery(from protocol.PublicKey, query *stateQuery) {
	if !m.hasPolledSiblings {
		m.hasPolledSiblings = true
		m.siblings.broadcastReport(true)
	}
	answer := &stateAnswer{queryTime: query.queryTime, states: m.listCurrentStates()}
	if m.tips.isRequired() {
		answer.checked = recovery.ListCheckedPartitions(m.collectEvidence())
	}
	payload := encodeMessage(kindStateAnswer, answer)
	if m.config.GetWireVersion != nil && m.config.GetWireVersion(from) == peer.WireVersion3 {
		payload = encodeMessage(kindPassedAnswer, newPassedAnswer(answer))
	}
	m.config.Sender.Send(from, m.config.Partition, peer.LaneReplica, payload)
}

func (m *recoveryMonitor) handleAnswer(from protocol.PublicKey, answer *stateAnswer) {
	_, isMember := m.config.Verifier.LatestEpoch().FindMember(from)
	if isMember && m.isCurrent(answer.queryTime.Time()) && len(answer.states) == len(m.siblings.reports) {
		m.answers[from] = answer
		m.updateDecision()
	}
}

// checkVoting returns why the replica must neither propose nor vote, or nil.
func (m *recoveryMonitor) checkVoting() error {
	if m.config.Archive || m.machine.HighestCertificate().Header.Height == 0 {
		return nil
	}
	switch partition := m.decision.Partition; {
	case m.mismatch != nil:
		return fmt.Errorf(`partition %d: %w: %w: choose a consistent cut with "cairn resume"`, m.config.Partition, ErrPartitionSuspended, m.mismatch.Err)
	case m.decision.GetAction() == recovery.NeedsGovernance:
		return fmt.Errorf(`partition %d: %w: partition %d may have lost batches that this one has used: `+
			`bring back a disk with them, or give them up with "cairn resume"`, m.config.Partition, ErrPartitionSuspended, partition)
	case m.decision.Cause == recovery.CausePartitionInDoubt:
		return fmt.Errorf("nodes of partition %d have no intact log, and cannot tell yet whether that partition has lost batches", partition)
	case m.decision.Cause == recovery.CauseMissingTip:
		return fmt.Errorf("at most f members have stayed up, and the streams of partition %d have not been compared yet", partition)
	case m.decision.GetAction() == recovery.Wait:
		return fmt.Errorf("at most f members have stayed up, and the nodes of partition %d have not reported yet that it has lost no batch", partition)
	}
	return m.checkStatements()
}

func (m *recoveryMonitor) checkStatements() error {
	if m.statements.hasDiscardedState() {
		return errors.New("the node must first remove what a recovery has discarded")
	}
	if missing := m.config.Verifier.FindMissingGeneration(&m.machine.HighestCertificate().Header); missing != 0 {
		return fmt.Errorf(`%w: if none has the one of %s, give its file to "cairn resume submit"`, errMissingStatement, missing)
	}
	return m.siblings.checkStatementsApplied()
}

// mayVoteFor is checkVoting for one batch. A locked batch may have been confirmed, so it precedes the cut check.
func (m *recoveryMonitor) mayVoteFor(headerHash protocol.Hash) bool {
	if m.checkVoting() == nil {
		return true
	}
	if m.decision.Cause != recovery.CauseMissingTip || m.mismatch != nil || m.checkStatements() != nil {
		return false
	}
	lock, _ := m.machine.FindLockedBatch()
	return lock != nil && lock.Header.ComputeHash() == headerHash
}

// describeSuspension sets status.RecoveryCause, and status.Suspension for a member that could otherwise vote.
func (m *recoveryMonitor) describeSuspension(status *Status) {
	status.RecoveryCause = m.machine.GetRecoveryCause()
	if !status.Consensus.Member || status.Consensus.Fence == consensus.FenceQuerying || status.Err != nil {
		return
	}
	switch status.Suspension = m.checkVoting(); {
	case status.Suspension == nil:
		return
	case errors.Is(status.Suspension, ErrPartitionSuspended):
		status.Err = status.Suspension
	case len(status.Consensus.WaitingFor) == 0:
		status.Consensus.WaitingFor = []protocol.PublicKey{m.config.Signer.PublicKey()}
	}
	status.RecoveryCause, status.Consensus.Voting = m.decision.Cause, false
	if errors.Is(status.Suspension, errMissingStatement) {
		status.RecoveryCause = recovery.CauseMissingStatement
	}
	if status.Phase == PhaseReady {
		status.Phase = PhaseFenced
	}
}
