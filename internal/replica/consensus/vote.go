package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// FindPendingVote returns the batch for which the node is about to send a vote, and
// needs a call of CastVote. The driver has proposed that batch or reported it valid.
func (m *Machine) FindPendingVote() (headerHash protocol.Hash, found bool) {
	_, headerHash, found = m.findNextVote()
	if !found && m.round.isResendDue && m.canSign() && !m.timeouts.timedOut {
		headerHash = m.round.vote.headerHash
		found = m.candidates.findValidCandidate(headerHash) != nil
	}
	return headerHash, found
}

// CastVote sends the pending vote for headerHash. excluded lists, in ascending order, the
// chains of that batch that are not running at the time of the call, so the caller must be
// the owner that stops chains (P3). The list serves for this one vote. If the protocol allows
// no vote with it, the vote stays pending, and the driver tries again after later inputs.
func (m *Machine) CastVote(now time.Time, headerHash protocol.Hash, excluded []protocol.ChainID) {
	pendingHash, isPending := m.FindPendingVote()
	if !isPending || pendingHash != headerHash {
		return
	}
	m.now = now
	m.round.isResendDue = false
	if phase, _, isNew := m.findNextVote(); isNew {
		m.signVote(phase, headerHash, excluded)
	} else {
		m.resendVote(excluded)
	}
}

// findNextVote returns a commit vote for a lock of the current round, or else a prepare
// vote for the round's proposal unless the node is locked on another batch.
func (m *Machine) findNextVote() (phase protocol.Phase, headerHash protocol.Hash, found bool) {
	lock, previous := m.locks.lock, m.round.vote
	switch {
	case !m.canVote():
	case lock != nil && lock.Round == m.position.Round:
		phase = protocol.PhaseCommit
		headerHash = lock.hash
		found = previous == nil || previous.phase == protocol.PhasePrepare
	case previous == nil:
		phase = protocol.PhasePrepare
		headerHash = m.proposalHash
		found = lock == nil || lock.hash == headerHash
	}
	return phase, headerHash, found && m.candidates.findValidCandidate(headerHash) != nil
}

func (m *Machine) signVote(phase protocol.Phase, headerHash protocol.Hash, excluded []protocol.ChainID) {
	if len(excluded) > protocol.MaxExcludedChains || len(excluded) > 0 && !m.mayVoteWithExclusions(headerHash) {
		return
	}
	message := &voteMessage{
		position: m.position, phase: phase, headerHash: headerHash,
		vote: protocol.Vote{Member: m.committee.self, Excluded: slices.Clone(excluded)},
	}
	message.vote.Signature = m.config.Signer.Sign(m.computeVoteDigest(phase, headerHash, excluded))
	m.round.vote = message
	m.stateChanged = true
	signed, sent := timing.PrepareSigned, timing.PrepareSent
	if phase == protocol.PhaseCommit {
		signed, sent = timing.CommitSigned, timing.CommitSent
	}
	m.recordEvent(timing.Event{Kind: signed, Time: m.now})
	m.output.Messages = append(m.output.Messages, Message{
		To: m.voteTree.listRecipients(), Payload: encodeMessage(message), SendEvent: sent, Height: m.position.Height,
	})
}

// resendVote repeats the node's latest vote, unless a chain that the vote covers
// has stopped since. A second vote with another excluded list would be a conflict.
func (m *Machine) resendVote(excluded []protocol.ChainID) {
	message := m.round.vote
	for _, chain := range excluded {
		if _, wasExcluded := slices.BinarySearch(message.vote.Excluded, chain); !wasExcluded {
			return
		}
	}
	leader := m.committee.keys[m.leader]
	// The leader may lack a prepare vote of this lock, and only commit votes are repeated now.
	if message.phase == protocol.PhaseCommit && m.votes.prepares.complete && !m.isLeader() {
		m.sendImmediately(&lockMessage{*m.locks.lock.Certificate}, leader)
	}
	m.sendDurably(message, leader)
}

func (m *Machine) handleVote(from protocol.PublicKey, message *voteMessage, payloadBytes int) error {
	if m.config.ObserveVotes {
		m.output.ObservedVotes = append(m.output.ObservedVotes, ObservedVote{
			Voter: from, Position: message.position, Phase: message.phase, HeaderHash: message.headerHash, Vote: message.vote,
		})
	}
	member, ok := m.committee.record.FindMember(from)
	if !ok {
		return nil
	}
	m.voteTree.bundleVote(from, message)
	if message.position.Height > m.position.Height {
		m.buffer.deferMessage(deferredMessage{from, message, m.now, payloadBytes})
		return nil
	}
	return m.recordVote(member, message)
}

func (m *Machine) recordVote(member protocol.MemberIndex, message *voteMessage) error {
	// A vote that comes too late for its certificate still shows that its sender
	// counts towards the margin.
	m.activity.markReachable(member)
	m.activity.recordActivity(member, message.position.Height)
	m.reports.recordVoter(member)
	m.votes.detectDoubleVote(member, message)
	if message.position != m.position {
		return nil
	}
	if message.vote.Member != member {
		return fmt.Errorf("vote names member %d, but its sender is member %d", message.vote.Member, member)
	}
	m.votes.countVote(member, message)
	return nil
}

// collectVotes turns the votes for the round's proposal into certificates. Every
// vote, this node's own included, was durable before it arrived, so the
// certificates wait for no write. Only the leader sends them on.
func (m *Machine) collectVotes() {
	proposal := m.candidates.findCandidate(m.proposalHash)
	if proposal == nil || m.isRetired(m.committee.epoch) {
		return
	}
	// A lock moves no member's position, so it needs no durability margin.
	if lock := m.votes.buildCertificate(&m.votes.prepares, protocol.PhasePrepare, proposal); lock != nil {
		m.locks.offered[m.committee.self] = lock
		m.recordEvent(timing.Event{Kind: timing.Locked, Time: m.now, LastVoter: m.getLastVoter(&m.votes.prepares)})
		m.recordSplitWait(proposal.header)
		m.timer.recordProgress(m.now)
		if m.isLeader() {
			m.voteTree.sendCertificate(lock.Certificate)
		}
	}
	if certificate := m.votes.buildCertificate(&m.votes.commits, protocol.PhaseCommit, proposal); certificate != nil {
		m.reports.margin.recordCertificate(!m.votes.commits.isMarginLate, m.now, m.reports.getReportLifetime())
		if m.votes.commits.hasMarginWaitExpired {
			m.activity.recordMissingVotes()
		}
		commits := &m.votes.commits
		m.recordEvent(timing.Event{Kind: timing.CommitQuorumReached, Time: commits.quorumTime, LastVoter: m.getLastVoter(commits)})
		m.config.Verifier.MarkVerified(certificate.Certificate)
		if m.isLeader() {
			m.voteTree.sendCertificate(certificate.Certificate)
			m.updateProposalHold()
		}
		m.raiseHighest(m.committee.keys[m.leader], certificate)
	}
}

// getLastVoter requires a collector with a vote.
func (v *view) getLastVoter(votes *collector) protocol.PublicKey {
	return v.committee.keys[votes.votes[len(votes.votes)-1].Member]
}

// handleLock makes a leader pass on a lock that a voter has collected before it.
func (m *Machine) handleLock(member protocol.MemberIndex, message *lockMessage) error {
	if err := m.locks.offerLock(member, &message.Certificate); err != nil {
		return err
	}
	lock, prepares := m.locks.offered[member], &m.votes.prepares
	if m.tree.payload != nil && !prepares.complete && lock != nil && lock.Round == m.position.Round {
		prepares.complete = true
		m.voteTree.sendCertificate(lock.Certificate)
	}
	if member == m.leader && lock != nil {
		m.voteTree.forwardCertificate(lock.Certificate)
	}
	if member == m.leader {
		m.voteDirectly()
	}
	return nil
}
