package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The network may lose any message. A node that sees no progress repeats its own
// small messages and sends its position. A peer answers a position with whatever
// the sender lacks, so large messages are repeated only on request.

// positionExchange exchanges positions with peers.
type positionExchange struct {
	*view
	fence    *fence
	timeouts *timeoutSet

	retransmitTime time.Time
	heartbeatTime  time.Time
	// requestTime and requestPosition describe the last request for a position proof.
	requestTime     time.Time
	requestPosition Position
	// pollCount selects the member that the next retransmission polls.
	pollCount int
}

func (r *positionExchange) describePosition(purpose positionPurpose) *positionMessage {
	return &positionMessage{position: r.getKnownPosition(), purpose: purpose, awaitsBatch: r.fence.awaitsBatch()}
}

func (r *positionExchange) sendPosition(purpose positionPurpose, to ...protocol.PublicKey) {
	r.sendImmediately(r.describePosition(purpose), to...)
}

// announceAwaitedBatch tells every peer if the node needs more batches to pass its fence.
func (r *positionExchange) announceAwaitedBatch() {
	if r.fence.awaitsBatch() {
		r.broadcastImmediately(r.describePosition(purposePoll))
	}
}

func (m *Machine) retransmitMessages() {
	leading := m.canSign() && m.isLeader() && !m.timeouts.timedOut
	heartbeatInterval := m.config.Timing.HeartbeatInterval
	if leading && m.tree.payload == nil && m.isDue(m.timer.roundStart.Add(heartbeatInterval)) &&
		m.startInterval(&m.positions.heartbeatTime, heartbeatInterval) {
		m.recordHeartbeat()
		m.positions.sendPosition(purposeHeartbeat, m.committee.otherKeys...)
	}

	if leading && m.voteTree.isReminderDue() {
		m.counters.TreeFallbacks++
		m.remindVoters()
	}

	interval := m.timer.getRetransmitInterval()
	adopting := m.canSign() && m.fence.needsAdoption()
	stallTime := m.timer.progressTime
	if adopting {
		interval = m.config.Timing.RetransmitInterval
		stallTime = m.timer.roundStart
	}
	if !m.isDue(stallTime.Add(interval)) || !m.startInterval(&m.positions.retransmitTime, interval) {
		return
	}
	m.positions.pollNextMember()
	if adopting {
		m.positions.sendPosition(purposeTimeoutRequest, m.fence.summarizeTimeouts().missing...)
	}
	switch {
	case !m.canSign():
	case m.timeouts.timedOut:
		m.sendTimeout(m.committee.keys...)
	case leading && m.tree.payload != nil:
		m.round.isResendDue = m.round.vote != nil
		m.remindVoters()
	default:
		m.round.isResendDue = m.round.vote != nil
		m.positions.sendPosition(purposePoll, m.committee.keys[m.leader])
	}
}

// pollNextMember sends the node's position to each member of the latest epoch in
// turn. Whichever of the two is behind then learns the other's certificates.
func (r *positionExchange) pollNextMember() {
	members := r.config.Verifier.LatestEpoch().Members
	r.pollCount++
	if key := members[(int(r.committee.self)+r.pollCount)%len(members)].Key; key != r.key {
		r.sendPosition(purposePoll, key)
	}
}

// remindVoters tells the members whose vote is missing that there is a proposal,
// or sends them the lock.
func (m *Machine) remindVoters() {
	lock := m.locks.lock
	if lock != nil && lock.Round == m.position.Round {
		m.sendImmediately(&lockMessage{*lock.Certificate}, m.votes.listMissingVoters(protocol.PhaseCommit)...)
	} else {
		m.positions.sendPosition(purposeProposalNotice, m.votes.listMissingVoters(protocol.PhasePrepare)...)
	}
}

// voteDirectly answers a leader's reminder if the node's vote went to a forwarder.
func (m *Machine) voteDirectly() {
	if m.voteTree.leaveTree() {
		m.round.isResendDue = m.round.vote != nil
	}
}

// recordHeartbeat counts a heartbeat as progress, for at most MaxIdle per round.
func (m *Machine) recordHeartbeat() {
	if m.now.Sub(m.timer.roundStart) <= m.config.Timing.maxIdle {
		m.timer.recordHeartbeat(m.now)
	}
}

func (m *Machine) handlePosition(from protocol.PublicKey, message *positionMessage) {
	if message.awaitsBatch {
		m.fence.awaitedHeight = max(m.fence.awaitedHeight, min(message.position.Height, m.getKnownPosition().Height+1)+1)
	}
	m.positions.sendPositionProof(from, message.position)
	m.positions.requestPositionProof(from, message.position)
	if message.purpose == purposeTimeoutRequest && !m.canSign() && m.fence.mayDenyLock(message.position.Height) {
		m.sendImmediately(&positionMessage{position: message.position, purpose: purposeNoLock}, from)
	}
	member, ok := m.committee.record.FindMember(from)
	if !ok || message.position != m.position || !m.canSign() {
		return
	}
	fromLeader := member == m.leader
	switch {
	case message.purpose == purposeStalled && fromLeader:
		m.round.isLeaderStalled = m.position.Round == 0
	case message.purpose == purposeHeartbeat && fromLeader:
		m.round.isLeaderStalled = false
		m.activity.markReachable(member)
		m.recordHeartbeat()
	case message.purpose == purposeProposalNotice && m.drafts.isRebuilding():
	case message.purpose == purposeProposalNotice && fromLeader && m.proposalHash == protocol.Hash{} && !m.timeouts.timedOut:
		m.positions.sendPosition(purposeProposalRequest, from)
	case message.purpose == purposeProposalNotice && fromLeader:
		m.voteDirectly()
	case message.purpose == purposeProposalRequest && m.tree.payload != nil && m.candidates.allowBodyTransfer(member):
		m.sendPayload(m.tree.payload, from)
	case message.purpose == purposeTimeoutRequest:
		m.sendTimeout(from)
	case message.purpose == purposeNoLock:
		m.fence.unlocked.Add(member)
	}
}

// sendPositionProof sends peer the certificates that lead from its position to
// this node's.
func (r *positionExchange) sendPositionProof(peer protocol.PublicKey, peerPosition Position) {
	known := r.getKnownPosition()
	if peerPosition.Compare(known) >= 0 || peer == r.key {
		return
	}
	if peerPosition.Height < known.Height {
		r.sendImmediately(&commitMessage{*r.highest.Certificate}, peer)
	}
	if known.Round > 0 {
		r.sendImmediately(r.timeouts.certificate, peer)
	}
}

// requestPositionProof polls peer if it claims a higher position. It does so at
// most once per retransmit interval while this node's position stays the same.
func (r *positionExchange) requestPositionProof(peer protocol.PublicKey, peerPosition Position) {
	known := r.getKnownPosition()
	if peerPosition.Compare(known) <= 0 {
		return
	}
	if r.requestPosition != known || r.now.Sub(r.requestTime) >= r.config.Timing.RetransmitInterval {
		r.requestPosition = known
		r.requestTime = r.now
		r.sendPosition(purposePoll, peer)
	}
}
