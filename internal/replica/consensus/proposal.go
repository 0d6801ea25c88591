package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// ErrCannotPropose is returned by Propose when CanPropose reports false.
var ErrCannotPropose = errors.New("node cannot propose a fresh batch")

// CanPropose reports whether the node leads the current round and needs a fresh
// batch. The Machine proposes locked batches again by itself. In a round above 0
// the driver should propose at once.
func (m *Machine) CanPropose() (protocol.Round, bool) {
	return m.position.Round, m.mustPropose() && m.locks.lock == nil
}

// mustPropose reports whether the round waits for this node's proposal. A leader
// first waits, for a bounded time, for the body of any lock above its own.
func (m *Machine) mustPropose() bool {
	if !m.canVote() || !m.isLeader() || m.tree.payload != nil {
		return false
	}
	return !m.locks.hasPendingLock() || m.isDue(m.timer.roundStart.Add(m.timer.timeout/lockedBodyWaitDivisor))
}

// Propose proposes a batch that the driver has executed. The driver sets
// Timestamp, which must not be below the tip's, BodyHash, the roots, ReplayFrom
// and SwitchesEpoch. It sets SplitsChecks if ProposalOptions.ShouldSplitChecks, and
// Propose may clear it. Propose fills the other fields of *header and returns its
// hash. It retains body.
func (m *Machine) Propose(now time.Time, header *protocol.Header, body, evidence []byte) (protocol.Hash, error) {
	m.now = now
	if err := m.fillHeader(header); err != nil {
		return protocol.Hash{}, fmt.Errorf("partition %d: propose at height %d round %d: %w",
			m.config.Partition, m.position.Height, m.position.Round, err)
	}
	message := &proposalMessage{header: *header, body: body, evidence: evidence}
	proposal := m.candidates.addCandidate(&message.header, header.ComputeHash(), body, nil)
	m.candidates.acceptCandidate(proposal)
	m.leadership.resigning = false
	if header.SplitsChecks {
		m.counters.SplitProposals++
	}
	m.sendProposal(proposal.hash, message)
	m.applyRules()
	return proposal.hash, nil
}

func (m *Machine) fillHeader(header *protocol.Header) error {
	if _, ok := m.CanPropose(); !ok {
		return ErrCannotPropose
	}
	header.Network = m.network.ID
	header.Partition = m.config.Partition
	header.Epoch = m.committee.epoch
	header.Height = m.position.Height
	header.Parent = m.tip.hash
	header.SplitsChecks = header.SplitsChecks && m.canSplitChecks()
	header.EpochStart = m.computeEpochStart(header)
	next, known := m.config.Verifier.FindEpoch(header.NextEpoch())
	if !known {
		return fmt.Errorf("switch to epoch %d: %w", header.NextEpoch(), protocol.ErrUnknownEpoch)
	}
	m.leadership.fillLeadership(header, next)
	return m.checkSuccessor(header)
}

func (m *Machine) proposeLockedBatch() {
	lock := m.locks.lock
	if !m.mustPropose() || lock == nil {
		return
	}
	if locked := m.candidates.findValidCandidate(lock.hash); locked != nil {
		m.counters.Reproposals++
		m.sendProposal(lock.hash, &proposalMessage{header: lock.Header, lock: lock.Certificate, body: locked.body})
	}
}

// sendProposal sends message while the leader's own write is still in progress.
// That is safe: a proposal is no vote, and the fence keeps a restarted leader from
// proposing in this round again.
func (m *Machine) sendProposal(headerHash protocol.Hash, message *proposalMessage) {
	m.recordEvent(timing.Event{Kind: timing.Proposed, Time: m.now})
	message.timeoutCertificate = m.timeouts.certificate
	m.proposalHash = headerHash
	m.timer.recordProgress(m.now)
	clear(m.candidates.transferTimes) // Each member may request each new proposal at once.
	if m.drafts.hasCompleteDraft() {
		m.drafts.sendHeader(message)
	} else {
		m.tree.disseminateProposal(message)
	}
	m.voteTree.recordProposal(message)
}

// acceptForwardedCopy handles a forwarder's copy as the leader's own message, once the notice has authenticated it.
func (m *Machine) acceptForwardedCopy() error {
	message, err := m.tree.takeCopy()
	if message == nil {
		return err
	}
	if leaf := &m.tree.leaf; message.sharesTree && !leaf.requested {
		m.voteTree.parent = m.committee.keys[leaf.notice.forwarder]
	}
	return m.handleProposal(m.leader, message, m.tree.leaf.noticeTime)
}

func (m *Machine) handleProposal(member protocol.MemberIndex, message *proposalMessage, receiveTime time.Time) error {
	if message.timeoutCertificate != nil {
		if err := m.handleTimeoutCertificate(message.timeoutCertificate); err != nil {
			return err
		}
	}
	if message.getPosition() != m.position {
		return nil
	}
	if member != m.leader {
		if len(message.forwarders) > 0 {
			m.tree.recordCopy(member, message)
			return m.acceptForwardedCopy()
		}
		return fmt.Errorf("proposal from member %d, but member %d leads round %d", member, m.leader, m.position.Round)
	}
	headerHash := message.header.ComputeHash()
	if m.proposalHash != (protocol.Hash{}) {
		if headerHash != m.proposalHash {
			m.output.Conflicts = append(m.output.Conflicts, Conflict{
				Member: m.committee.keys[member], Position: m.position, Kind: "proposal",
				First: m.proposalHash, Second: headerHash,
			})
		}
		return nil
	}
	if err := m.checkProposal(member, message, receiveTime); err != nil {
		m.round.proposalErr = err
		return err
	}
	if !m.drafts.isRebuilding() {
		m.recordEvent(timing.Event{Kind: timing.ProposalReceived, Time: receiveTime})
	}
	m.proposalHash = headerHash
	m.votes.countEarlyVotes()
	m.timer.recordProgress(m.now)
	// A lock that is not above this node's own was not verified, and justifies nothing.
	if message.lock == nil || m.IsPrepared(headerHash) {
		m.candidates.addCandidate(&message.header, headerHash, message.body, message.evidence)
	}
	return nil
}

func (m *Machine) checkProposal(leader protocol.MemberIndex, message *proposalMessage, receiveTime time.Time) error {
	if message.lock != nil {
		return m.locks.offerLock(leader, message.lock)
	}
	if message.header.SplitsChecks && m.position.Round > 0 {
		return errSplitAfterRoundZero
	}
	if err := m.checkSuccessor(&message.header); err != nil {
		return err
	}
	// The proposal may have been in transit for a round timeout. The leader may
	// also repeat the parent's timestamp, if that is ahead of its clock.
	skew := m.network.MaxClockSkew
	earliest := protocol.NewTimestamp(receiveTime.Add(-skew - m.timer.timeout))
	latest := max(protocol.NewTimestamp(m.now.Add(skew)), m.tip.Header.Timestamp)
	if timestamp := message.header.Timestamp; timestamp < earliest || timestamp > latest {
		return fmt.Errorf("timestamp %d is outside the clock skew bounds [%d, %d]", timestamp, earliest, latest)
	}
	return nil
}
