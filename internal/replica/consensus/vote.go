package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// FindPendingVote returns the batch for which the node is about to send a vote, and
// needs a call of CastVote. The driver has proposed that batch or reported it valid.
func (m *Machine) FindPendingVote() (headerHash protocol.Hash, found bool) {
	_, headerHash, found = m.findNextVote()
	if !found && m.round.isResendDue && m.canSign() && !m.round.timedOut {
		headerHash = m.round.vote.headerHash
		found = m.findValidCandidate(headerHash) != nil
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
	lock, previous := m.height.lock, m.round.vote
	switch {
	case !m.canVote():
	case lock != nil && lock.Round == m.position.Round:
		phase, headerHash = protocol.PhaseCommit, lock.hash
		found = previous == nil || previous.phase == protocol.PhasePrepare
	case previous == nil:
		phase, headerHash = protocol.PhasePrepare, m.round.proposalHash
		found = lock == nil || lock.hash == headerHash
	}
	return phase, headerHash, found && m.findValidCandidate(headerHash) != nil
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
	m.round.vote, m.stateChanged = message, true
	m.sendDurably(message, m.listVoteRecipients()...)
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
	leader := m.committee.keys[m.round.leader]
	// The leader may lack a prepare vote of this lock, and only commit votes are repeated now.
	if message.phase == protocol.PhaseCommit && m.round.prepares.complete && !m.isLeader() {
		m.sendImmediately(&lockMessage{*m.height.lock.Certificate}, leader)
	}
	m.sendDurably(message, leader)
}

func (m *Machine) computeVoteDigest(phase protocol.Phase, headerHash protocol.Hash, excluded []protocol.ChainID) protocol.Hash {
	return protocol.ComputeVoteDigest(m.network.ID, m.committee.epoch, m.config.Partition,
		m.position.Height, m.position.Round, phase, headerHash, excluded)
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
	if message.position.Height > m.position.Height {
		m.deferMessage(deferredMessage{from, message, m.now, payloadBytes})
		return nil
	}
	return m.recordVote(member, message)
}

func (m *Machine) recordVote(member protocol.MemberIndex, message *voteMessage) error {
	// A vote that comes too late for its certificate still shows that its sender
	// counts towards the margin.
	m.markReachable(member)
	m.recordActivity(member, message.position.Height)
	m.detectDoubleVote(member, message)
	if message.position != m.position {
		return nil
	}
	if message.vote.Member != member {
		return fmt.Errorf("vote names member %d, but its sender is member %d", message.vote.Member, member)
	}
	m.countVote(member, message)
	return nil
}

// countVote adds message, which may be nil, to its collector if it is the vote of
// member for the round's proposal.
func (m *Machine) countVote(member protocol.MemberIndex, message *voteMessage) {
	switch {
	case message == nil || message.vote.Member != member:
	case message.position != m.position || message.headerHash != m.round.proposalHash || message.headerHash == protocol.Hash{}:
	case message.phase == protocol.PhasePrepare:
		m.round.prepares.addVote(message.vote)
	default:
		m.round.commits.addVote(message.vote)
	}
}

// countEarlyVotes counts the votes that arrived before the round's proposal.
func (m *Machine) countEarlyVotes() {
	for member := range protocol.MemberIndex(len(m.committee.keys)) {
		m.countVote(member, m.committee.members[member].lastPrepare)
		m.countVote(member, m.committee.members[member].lastCommit)
	}
}

func (m *Machine) detectDoubleVote(member protocol.MemberIndex, message *voteMessage) {
	last := &m.committee.members[member].lastPrepare
	if message.phase == protocol.PhaseCommit {
		last = &m.committee.members[member].lastCommit
	}
	previous := *last
	*last = message
	if previous == nil || previous.position != message.position {
		return
	}
	if previous.headerHash != message.headerHash || !slices.Equal(previous.vote.Excluded, message.vote.Excluded) {
		m.output.Conflicts = append(m.output.Conflicts, Conflict{
			Member: m.committee.keys[member], Position: message.position, Kind: "vote",
			First: previous.headerHash, Second: message.headerHash,
		})
	}
}

// collectVotes turns the votes for the round's proposal into certificates. Every
// vote, this node's own included, was durable before it arrived, so the
// certificates wait for no write. Only the leader sends them on.
func (m *Machine) collectVotes() {
	proposal := m.findCandidate(m.round.proposalHash)
	if proposal == nil || m.isRetired(m.committee.epoch) {
		return
	}
	// A lock moves no member's position, so it needs no durability margin.
	if lock := m.buildCertificate(&m.round.prepares, protocol.PhasePrepare, proposal); lock != nil {
		m.height.offeredLocks[m.committee.self] = lock
		m.timer.recordProgress(m.now)
		if m.isLeader() {
			m.sendImmediately(&lockMessage{*lock.Certificate}, m.committee.otherKeys...)
		}
	}
	if certificate := m.buildCertificate(&m.round.commits, protocol.PhaseCommit, proposal); certificate != nil {
		m.reports.margin.recordCertificate(len(m.round.commits.votes) >= m.committee.record.Margin(), m.now, m.getReportLifetime())
		m.config.Verifier.MarkVerified(certificate.Certificate)
		if m.isLeader() {
			m.broadcastImmediately(&commitMessage{*certificate.Certificate})
		}
		m.raiseHighest(m.committee.keys[m.round.leader], certificate)
	}
}

func (m *Machine) buildCertificate(votes *collector, phase protocol.Phase, proposal *candidate) *hashedCertificate {
	newCertificate := func(votes []protocol.Vote) protocol.Certificate {
		return protocol.Certificate{Header: *proposal.header, Round: m.position.Round, Phase: phase, Votes: votes}
	}
	areEnough := func(votes []protocol.Vote) bool { return new(newCertificate(votes)).HasEnoughVotes(m.committee.record) }
	selected := m.finishCollection(votes, phase == protocol.PhaseCommit, areEnough, func(vote *protocol.Vote) protocol.Hash {
		return m.computeVoteDigest(phase, proposal.hash, vote.Excluded)
	})
	if selected == nil {
		return nil
	}
	return &hashedCertificate{Certificate: new(newCertificate(selected)), hash: proposal.hash}
}
