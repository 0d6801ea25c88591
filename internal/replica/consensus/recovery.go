package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The network may lose any message. A node that sees no progress repeats its own
// small messages and sends its position. A peer answers a position with whatever
// the sender lacks, so large messages are repeated only on request.

type recoveryState struct {
	retransmitTime time.Time
	heartbeatTime  time.Time
	// requestTime and requestPosition describe the last request for a position proof.
	requestTime     time.Time
	requestPosition Position
	// pollCount selects the member that the next retransmission polls.
	pollCount int
}

func (m *Machine) getRetransmitInterval() time.Duration {
	timing := &m.config.Timing
	return timing.RetransmitInterval + (m.timer.timeout-timing.RoundTimeout)/retransmitGrowthDivisor
}

// getKnownPosition returns the highest position that the node can prove.
func (m *Machine) getKnownPosition() Position {
	if m.isCurrent() {
		return m.position
	}
	return Position{Height: m.highest.Header.Height + 1}
}

func (m *Machine) describePosition(purpose positionPurpose) *positionMessage {
	return &positionMessage{position: m.getKnownPosition(), purpose: purpose, awaitsBatch: m.awaitsBatch()}
}

func (m *Machine) sendPosition(purpose positionPurpose, to ...protocol.PublicKey) {
	m.sendImmediately(m.describePosition(purpose), to...)
}

func (m *Machine) retransmitMessages() {
	recovery, round := &m.recovery, &m.round
	leading := m.canSign() && m.isLeader() && !round.timedOut
	if interval := m.config.Timing.HeartbeatInterval; leading && round.proposalPayload == nil &&
		m.isDue(m.timer.roundStart.Add(interval)) && m.startInterval(&recovery.heartbeatTime, interval) {
		m.recordHeartbeat()
		m.sendPosition(purposeHeartbeat, m.committee.otherKeys...)
	}

	interval := m.getRetransmitInterval()
	adopting := m.canSign() && m.needsAdoption()
	stallTime := m.timer.progressTime
	if adopting {
		interval, stallTime = m.config.Timing.RetransmitInterval, m.timer.roundStart
	}
	if !m.isDue(stallTime.Add(interval)) || !m.startInterval(&recovery.retransmitTime, interval) {
		return
	}
	m.pollNextMember()
	if adopting {
		m.sendPosition(purposeTimeoutRequest, m.summarizeTimeouts().missing...)
	}
	switch {
	case !m.canSign():
	case round.timedOut:
		m.sendTimeout(m.committee.keys...)
	case leading && round.proposalPayload != nil:
		round.isResendDue = round.vote != nil
		m.remindVoters()
	default:
		round.isResendDue = round.vote != nil
		m.sendPosition(purposePoll, m.committee.keys[round.leader])
	}
}

// pollNextMember sends the node's position to each member of the latest epoch in
// turn. Whichever of the two is behind then learns the other's certificates.
func (m *Machine) pollNextMember() {
	members := m.config.Verifier.LatestEpoch().Members
	m.recovery.pollCount++
	if key := members[(int(m.committee.self)+m.recovery.pollCount)%len(members)].Key; key != m.key {
		m.sendPosition(purposePoll, key)
	}
}

// remindVoters tells the members whose vote is missing that there is a proposal,
// or sends them the lock.
func (m *Machine) remindVoters() {
	lock := m.height.lock
	locked := lock != nil && lock.Round == m.position.Round
	votes := &m.round.prepares
	if locked {
		votes = &m.round.commits
	}
	var missing []protocol.PublicKey
	for member, key := range m.committee.keys {
		if key != m.key && !votes.senders.Contains(protocol.MemberIndex(member)) {
			missing = append(missing, key)
		}
	}
	if locked {
		m.sendImmediately(&lockMessage{*lock.Certificate}, missing...)
	} else {
		m.sendPosition(purposeProposalNotice, missing...)
	}
}

// recordHeartbeat counts a heartbeat as progress, for at most MaxIdle per round.
func (m *Machine) recordHeartbeat() {
	if m.now.Sub(m.timer.roundStart) <= m.config.Timing.maxIdle {
		m.timer.recordProgress(m.now)
	}
}

func (m *Machine) handlePosition(from protocol.PublicKey, message *positionMessage) {
	if message.awaitsBatch {
		m.fence.awaitedHeight = max(m.fence.awaitedHeight, min(message.position.Height, m.getKnownPosition().Height+1)+1)
	}
	m.sendPositionProof(from, message.position)
	m.requestPositionProof(from, message.position)
	member, ok := m.committee.record.FindMember(from)
	if !ok || message.position != m.position || !m.canSign() {
		return
	}
	fromLeader, round := member == m.round.leader, &m.round
	switch {
	case message.purpose == purposeHeartbeat && fromLeader:
		m.markReachable(member)
		m.recordHeartbeat()
	case message.purpose == purposeProposalNotice && fromLeader && round.proposalHash == protocol.Hash{} && !round.timedOut:
		m.sendPosition(purposeProposalRequest, from)
	case message.purpose == purposeProposalRequest && round.proposalPayload != nil && m.allowBodyTransfer(member):
		m.sendPayload(round.proposalPayload, from)
	case message.purpose == purposeTimeoutRequest:
		m.sendTimeout(from)
	}
}

// sendPositionProof sends peer the certificates that lead from its position to
// this node's.
func (m *Machine) sendPositionProof(peer protocol.PublicKey, peerPosition Position) {
	known := m.getKnownPosition()
	if peerPosition.Compare(known) >= 0 || peer == m.key {
		return
	}
	if peerPosition.Height < known.Height {
		m.sendImmediately(&commitMessage{*m.highest.Certificate}, peer)
	}
	if known.Round > 0 {
		m.sendImmediately(m.height.timeoutCertificate, peer)
	}
}

// requestPositionProof polls peer if it claims a higher position. It does so at
// most once per retransmit interval while this node's position stays the same.
func (m *Machine) requestPositionProof(peer protocol.PublicKey, peerPosition Position) {
	known, recovery := m.getKnownPosition(), &m.recovery
	if peerPosition.Compare(known) <= 0 {
		return
	}
	if recovery.requestPosition != known || m.now.Sub(recovery.requestTime) >= m.config.Timing.RetransmitInterval {
		recovery.requestPosition, recovery.requestTime = known, m.now
		m.sendPosition(purposePoll, peer)
	}
}
