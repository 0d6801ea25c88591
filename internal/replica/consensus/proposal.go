package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrCannotPropose is returned by Propose when CanPropose reports false.
var ErrCannotPropose = errors.New("node cannot propose a fresh batch")

// CanPropose reports whether the node leads the current round and needs a fresh
// batch. The Machine proposes locked batches again by itself. In a round above 0
// the driver should propose at once.
func (m *Machine) CanPropose() (protocol.Round, bool) {
	return m.position.Round, m.mustPropose() && m.height.lock == nil
}

// mustPropose reports whether the round waits for this node's proposal. A leader
// first waits, for a bounded time, for the body of any lock above its own.
func (m *Machine) mustPropose() bool {
	if !m.canVote() || !m.isLeader() || m.round.proposalPayload != nil {
		return false
	}
	return !m.hasPendingLock() || m.isDue(m.timer.roundStart.Add(m.timer.timeout/lockedBodyWaitDivisor))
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
	proposal := m.addCandidate(&message.header, header.ComputeHash(), body, nil)
	m.acceptCandidate(proposal)
	m.resigning = false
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
	header.Network, header.Partition = m.network.ID, m.config.Partition
	header.Epoch, header.Height, header.Parent = m.committee.epoch, m.position.Height, m.tip.hash
	header.SplitsChecks = header.SplitsChecks && m.canSplitChecks()
	header.EpochStart = m.computeEpochStart(header)
	next, known := m.config.Verifier.FindEpoch(header.NextEpoch())
	if !known {
		return fmt.Errorf("switch to epoch %d: %w", header.NextEpoch(), protocol.ErrUnknownEpoch)
	}
	leadership := &header.Leadership
	leadership.Active = m.listActive(next)
	choices, termStart := m.computeTerm(header, next, m.position.Round, m.resigning)
	leadership.Leader, leadership.TermStart = m.chooseLeader(choices), termStart
	return m.checkSuccessor(header)
}

func (m *Machine) computeEpochStart(header *protocol.Header) protocol.Timestamp {
	if header.SwitchesEpoch {
		return header.Timestamp
	}
	return m.tip.Header.EpochStart
}

func (m *Machine) proposeLockedBatch() {
	lock := m.height.lock
	if !m.mustPropose() || lock == nil {
		return
	}
	if locked := m.findValidCandidate(lock.hash); locked != nil {
		m.counters.Reproposals++
		m.sendProposal(lock.hash, &proposalMessage{header: lock.Header, lock: lock.Certificate, body: locked.body})
	}
}

// sendProposal sends message while the leader's own write is still in progress.
// That is safe: a proposal is no vote, and the fence keeps a restarted leader from
// proposing in this round again.
func (m *Machine) sendProposal(headerHash protocol.Hash, message *proposalMessage) {
	message.timeoutCertificate = m.height.timeoutCertificate
	message.relays = m.selectRelays(len(message.body) + len(message.evidence))
	m.round.proposalHash, m.round.proposalPayload = headerHash, encodeMessage(message)
	m.timer.recordProgress(m.now)
	// Each member may request each new proposal at once.
	for member := range m.committee.members {
		m.committee.members[member].lastBodyTime = time.Time{}
	}
	if len(message.relays) > 0 {
		m.sendThroughRelays(message.relays)
	} else {
		m.sendPayload(m.round.proposalPayload, m.committee.otherKeys...)
	}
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
	if member != m.round.leader {
		if len(message.relays) > 0 {
			return m.handleRelayedCopy(member, message)
		}
		return fmt.Errorf("proposal from member %d, but member %d leads round %d", member, m.round.leader, m.position.Round)
	}
	headerHash := message.header.ComputeHash()
	if m.round.proposalHash != (protocol.Hash{}) {
		if headerHash != m.round.proposalHash {
			m.output.Conflicts = append(m.output.Conflicts, Conflict{
				Member: m.committee.keys[member], Position: m.position, Kind: "proposal",
				First: m.round.proposalHash, Second: headerHash,
			})
		}
		return nil
	}
	if err := m.checkProposal(member, message, receiveTime); err != nil {
		m.round.proposalErr = err
		return err
	}
	m.round.proposalHash = headerHash
	m.countEarlyVotes()
	m.timer.recordProgress(m.now)
	// A lock that is not above this node's own was not verified, and justifies nothing.
	if message.lock == nil || m.IsPrepared(headerHash) {
		m.addCandidate(&message.header, headerHash, message.body, message.evidence)
	}
	return nil
}

func (m *Machine) checkProposal(leader protocol.MemberIndex, message *proposalMessage, receiveTime time.Time) error {
	if message.lock != nil {
		return m.offerLock(leader, message.lock)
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

// checkSuccessor checks that header can follow the tip.
func (m *Machine) checkSuccessor(header *protocol.Header) error {
	switch {
	case header.Network != m.network.ID || header.Partition != m.config.Partition:
		return fmt.Errorf("header is for network %s partition %d", header.Network, header.Partition)
	case header.Epoch != m.committee.epoch || header.Height != m.position.Height:
		return fmt.Errorf("header is for epoch %d height %d, expected epoch %d height %d",
			header.Epoch, header.Height, m.committee.epoch, m.position.Height)
	case header.Parent != m.tip.hash:
		return fmt.Errorf("header has parent %s, expected %s", header.Parent, m.tip.hash)
	case header.Timestamp < m.tip.Header.Timestamp:
		return fmt.Errorf("header timestamp %d is below its parent's %d", header.Timestamp, m.tip.Header.Timestamp)
	case header.EpochStart != m.computeEpochStart(header):
		return fmt.Errorf("header has epoch start %d, expected %d", header.EpochStart, m.computeEpochStart(header))
	}
	return nil
}
