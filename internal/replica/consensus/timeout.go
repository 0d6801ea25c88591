package consensus

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const timeoutDomain = "cairn/timeout/v1\x00"

// computeTimeoutDigest returns what a timeout signs. The sender's lock and intact
// flag are not signed: they are used only when the sender itself delivers them.
func (m *Machine) computeTimeoutDigest(epoch protocol.Epoch, position Position) protocol.Hash {
	buffer := append([]byte(timeoutDomain), m.network.ID[:]...)
	buffer = codec.AppendUvarint(buffer, epoch)
	buffer = codec.AppendUvarint(buffer, m.config.Partition)
	return sha256.Sum256(appendPosition(buffer, position))
}

// checkRoundTimeout times out when the round is known to be of no use to this
// node, or when it has made no progress for the round timeout.
func (m *Machine) checkRoundTimeout() {
	if m.round.timedOut {
		return
	}
	timer := &m.timer
	reason := m.findTimeoutReason()
	switch {
	case reason != "":
		pacing := min(time.Duration(m.position.Round), roundPacingDivisor) * m.config.Timing.RoundTimeout / roundPacingDivisor
		if !m.isDue(timer.roundStart.Add(pacing)) {
			return
		}
	case m.needsAdoption():
		// Another round would need the same timeouts as this one.
		return
	case m.isLeaderAbsent():
		if !m.isDue(m.height.silenceDeadline) {
			return
		}
		reason = "leader took no part in the round change"
	default:
		if !m.isDue(timer.progressTime.Add(timer.timeout)) {
			return
		}
		reason = "no progress for " + timer.timeout.String()
		timer.recordExpiry(m.now)
	}
	m.round.timedOut, m.stateChanged, m.timeoutReason = true, true, reason
	m.counters.Timeouts++
	m.recovery.retransmitTime = m.now
	m.sendTimeout(m.committee.keys...)
}

// findTimeoutReason returns why the node should not wait for its timer, or "".
func (m *Machine) findTimeoutReason() string {
	timeouts := &m.round.timeouts
	switch {
	case m.isFenced():
		return "signing fence"
	case m.round.proposalErr != nil:
		return "invalid proposal: " + m.round.proposalErr.Error()
	case m.isUnreachable(m.round.leader):
		return "leader is unreachable"
	case m.isSplitStalled():
		return "too few votes from one half of the committee"
	case m.isLeaderSuspected():
		return "f+1 members suspect the leader"
	case timeouts.senders.Contains(m.round.leader):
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
	return m.position.Round > 0 && !m.timer.hasProgress() && m.height.timeouts[m.round.leader] == nil
}

// mayStillCommit reports whether the round can expect a commit vote from member. A timeout of
// an earlier round shows that the member runs, whatever the last proposer claimed.
func (m *Machine) mayStillCommit(member protocol.MemberIndex) bool {
	if m.round.timeouts.senders.Contains(member) {
		return m.round.commits.senders.Contains(member)
	}
	return member == m.committee.self || m.isVoting(member) || m.height.timeouts[member] != nil
}

// sendTimeout sends the node's timeout for the current round if it has timed
// out, and otherwise for the previous round, in which it votes no longer either.
func (m *Machine) sendTimeout(to ...protocol.PublicKey) {
	position := m.position
	if !m.round.timedOut {
		if position.Round == 0 {
			return
		}
		position.Round--
	}
	message := &m.height.ownTimeout
	if message.position != position {
		message.position, message.signature = position, m.config.Signer.Sign(m.computeTimeoutDigest(m.committee.epoch, position))
	}
	message.intact = m.intact
	if m.height.lock != nil {
		message.lock = m.height.lock.Certificate
	}
	m.sendDurably(message, to...)
}

func (m *Machine) handleTimeout(member protocol.MemberIndex, message *timeoutMessage) error {
	if err := m.offerLock(member, message.lock); err != nil {
		return err
	}
	if m.height.timeouts[member] == nil || m.coversPreviousRound(message) {
		retained := *message
		if message.lock != nil {
			// Adoption needs only the round, and these votes may be large and unverified.
			retained.lock = &protocol.Certificate{Round: message.lock.Round}
		}
		m.height.timeouts[member] = &retained
	}
	m.countTimeout(member, message)
	return nil
}

// coversPreviousRound reports whether the sender of message votes in no round
// below the current one.
func (m *Machine) coversPreviousRound(message *timeoutMessage) bool {
	return m.position.Round == 0 || message.position.Round >= m.position.Round-1
}

func (m *Machine) countTimeout(member protocol.MemberIndex, message *timeoutMessage) {
	if message.position == m.position {
		m.round.timeouts.addVote(protocol.Vote{Member: member, Signature: message.signature})
	}
}

// collectTimeouts ends the round once this node has collected a timeout certificate.
func (m *Machine) collectTimeouts() {
	isQuorum := func(votes []protocol.Vote) bool { return len(votes) >= m.committee.record.Quorum() }
	votes := m.finishCollection(&m.round.timeouts, true, isQuorum, func(*protocol.Vote) protocol.Hash {
		return m.computeTimeoutDigest(m.committee.epoch, m.position)
	})
	if votes != nil {
		m.changeRound(&timeoutCertificate{position: m.position, votes: votes})
	}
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
	timeoutSent := m.round.timedOut && certificate.position == m.position
	if timeoutSent && !m.isLeader() && m.height.timeouts[m.round.leader] == nil {
		m.markUnreachable(m.round.leader)
	}
	m.counters.RoundChanges++
	m.stateChanged = true
	m.enterRound(certificate)
	// Members behind their fence need this timeout to adopt a lock.
	if !timeoutSent && m.canSign() {
		m.sendTimeout(m.committee.keys...)
	}
}

func (m *Machine) verifyTimeoutCertificate(record *protocol.EpochRecord, certificate *timeoutCertificate) error {
	round := certificate.position.Round
	if len(certificate.votes) < record.Quorum() {
		return fmt.Errorf("timeout certificate of round %d has %d signatures, expected %d",
			round, len(certificate.votes), record.Quorum())
	}
	digest := m.computeTimeoutDigest(record.Epoch, certificate.position)
	checks := make([]protocol.SignatureCheck, len(certificate.votes))
	for index, vote := range certificate.votes {
		if int(vote.Member) >= len(record.Members) || index > 0 && vote.Member <= certificate.votes[index-1].Member {
			return fmt.Errorf("timeout certificate of round %d has unknown or unordered member %d", round, vote.Member)
		}
		checks[index] = protocol.SignatureCheck{Key: record.Members[vote.Member].Key, Digest: digest, Signature: vote.Signature}
	}
	if allValid, _ := m.config.Verifier.Scheme().VerifyBatch(checks); !allValid {
		return fmt.Errorf("timeout certificate of round %d has an invalid signature", round)
	}
	return nil
}
