package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// checkRoundTimeout times out when the round is known to be of no use to this
// node, or when it has made no progress for the round timeout.
func (m *Machine) checkRoundTimeout() {
	if m.timeouts.timedOut {
		return
	}
	timer := &m.timer
	reason := m.findTimeoutReason()
	switch {
	case m.isLeaderAbsent() && !m.fence.needsAdoption() && m.isDue(m.activity.silenceDeadline):
		// This needs no pacing, since it ends at the first leader that has sent a timeout.
		reason = "leader took no part in the round change"
	case reason != "":
		pacing := min(time.Duration(m.position.Round), roundPacingDivisor) * m.config.Timing.RoundTimeout / roundPacingDivisor
		if !m.isDue(timer.roundStart.Add(pacing)) {
			return
		}
	case m.fence.needsAdoption():
		// Another round would need the same timeouts as this one.
		return
	case m.isLeaderAbsent():
		return
	default:
		if !m.isDue(timer.progressTime.Add(timer.timeout)) {
			return
		}
		reason = "no progress for " + timer.timeout.String()
		timer.recordExpiry(m.now)
	}
	m.timeouts.timedOut = true
	m.stateChanged = true
	m.timeoutReason = reason
	m.counters.Timeouts++
	m.positions.retransmitTime = m.now
	m.sendTimeout(m.committee.keys...)
}

// findTimeoutReason returns why the node should not wait for its timer, or "".
func (m *Machine) findTimeoutReason() string {
	timeouts := &m.votes.timeouts
	switch {
	case m.fence.isFenced():
		return "signing fence"
	case m.round.proposalErr != nil:
		return "invalid proposal: " + m.round.proposalErr.Error()
	case m.activity.isUnreachable(m.leader):
		return "leader is unreachable"
	case m.hasLeaderStalled():
		return "leader has not applied the parent batch"
	case m.isSplitStalled():
		return "too few votes from one half of the committee"
	case m.reports.isLeaderSuspected():
		return "f+1 members suspect the leader"
	case timeouts.senders.Contains(m.leader):
		return "leader timed out"
	case len(timeouts.votes) > m.committee.record.FaultLimit():
		return "f+1 members timed out"
	case len(timeouts.votes) > 0 && !m.isLeaderAbsent() && m.countMembers(m.mayStillCommit) < m.committee.record.Quorum():
		return "less than a quorum can still vote"
	}
	return ""
}

// isLeaderAbsent reports whether the leader of a later round has sent nothing at this height.
func (m *Machine) isLeaderAbsent() bool {
	return m.position.Round > 0 && !m.timer.hasProgress() && m.timeouts.received[m.leader] == nil
}

// mayStillCommit reports whether the round can expect a commit vote from member. A timeout of
// an earlier round shows that the member runs, whatever the last proposer claimed.
func (m *Machine) mayStillCommit(member protocol.MemberIndex) bool {
	if m.votes.timeouts.senders.Contains(member) {
		return m.votes.commits.senders.Contains(member)
	}
	return member == m.committee.self || m.activity.isVoting(member) || m.timeouts.received[member] != nil
}

func (m *Machine) sendTimeout(to ...protocol.PublicKey) {
	message := m.timeouts.signTimeout()
	if message == nil {
		return
	}
	message.intact = m.fence.intact
	if m.locks.lock != nil {
		message.lock = m.locks.lock.Certificate
	}
	m.sendDurably(message, to...)
}

func (m *Machine) handleTimeout(member protocol.MemberIndex, message *timeoutMessage) error {
	if err := m.locks.offerLock(member, message.lock); err != nil {
		return err
	}
	m.timeouts.recordTimeout(member, message)
	m.activity.recordTimeout(member)
	m.votes.countTimeout(member, message)
	return nil
}

// collectTimeouts ends the round once this node has collected a timeout certificate.
func (m *Machine) collectTimeouts() {
	isQuorum := func(votes []protocol.Vote) bool { return len(votes) >= m.committee.record.Quorum() }
	votes := m.votes.finishCollection(&m.votes.timeouts, true, isQuorum, func(*protocol.Vote) protocol.Hash {
		return m.computeTimeoutDigest(m.committee.epoch, m.position)
	})
	if votes == nil {
		return
	}
	if m.votes.timeouts.hasMarginWaitExpired {
		m.activity.recordMissingTimeouts()
	}
	m.changeRound(&timeoutCertificate{position: m.position, votes: votes})
}

func (m *Machine) handleTimeoutCertificate(certificate *timeoutCertificate) error {
	if certificate.position.Round < m.position.Round {
		return nil
	}
	if err := m.verifyTimeoutCertificate(m.committee.record, certificate); err != nil {
		return err
	}
	m.changeRound(certificate)
	return nil
}

func (m *Machine) changeRound(certificate *timeoutCertificate) {
	timeoutSent := m.timeouts.timedOut && certificate.position == m.position
	if timeoutSent && !m.isLeader() && m.timeouts.received[m.leader] == nil {
		m.activity.markUnreachable(m.leader)
	}
	m.counters.RoundChanges++
	m.stateChanged = true
	m.enterRound(certificate)
	// Members behind their fence need this timeout to adopt a lock.
	if !timeoutSent && m.canSign() {
		m.sendTimeout(m.committee.keys...)
	}
}
