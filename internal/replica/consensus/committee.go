package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// committee is the epoch that certifies the current height, with what this node
// has observed of its members. It has no members while the epoch is unknown.
type committee struct {
	epoch  protocol.Epoch
	record *protocol.EpochRecord
	// keys and members are indexed by member index.
	keys    []protocol.PublicKey
	members []memberState
	// otherKeys is keys without this node's key.
	otherKeys []protocol.PublicKey
	isMember  bool
	self      protocol.MemberIndex
}

// memberState is the local view of one member. It affects only liveness.
type memberState struct {
	lastVoteHeight   protocol.BatchHeight
	lastVoteTime     time.Time
	unreachableUntil time.Time
	promptness       float64
	// activeSince is when the member last resumed voting.
	activeSince time.Time
	// lastPrepare and lastCommit are kept to detect double votes.
	lastPrepare, lastCommit *voteMessage
	// lastBodyTime is when a batch body was last sent at the member's request.
	lastBodyTime time.Time
	// nonce is that of the member's latest fence query.
	nonce      Nonce
	report     reportMessage
	reportTime time.Time
}

func (m *Machine) newCommittee(epoch protocol.Epoch) *committee {
	record, known := m.config.Verifier.FindEpoch(epoch)
	if !known {
		return &committee{epoch: epoch, record: &protocol.EpochRecord{}}
	}
	c := &committee{epoch: epoch, record: record, members: make([]memberState, len(record.Members))}
	c.self, c.isMember = record.FindMember(m.key)
	for _, member := range record.Members {
		c.keys = append(c.keys, member.Key)
		if member.Key != m.key {
			c.otherKeys = append(c.otherKeys, member.Key)
		}
	}
	return c
}

// loadMissingCommittee restarts the height once the Verifier has learned its epoch.
func (m *Machine) loadMissingCommittee() {
	if len(m.committee.keys) > 0 {
		return
	}
	if _, known := m.config.Verifier.FindEpoch(m.committee.epoch); known {
		m.enterHeight(m.tip)
	}
}

// HandleUnreachable reports that peer refused a connection. If peer is the
// leader, the node times out at once.
func (m *Machine) HandleUnreachable(now time.Time, peer protocol.PublicKey) {
	m.now = now
	if member, ok := m.committee.record.FindMember(peer); ok && peer != m.key {
		m.markUnreachable(member)
	}
	m.applyRules()
}

func (m *Machine) markUnreachable(member protocol.MemberIndex) {
	m.committee.members[member].unreachableUntil = m.now.Add(m.config.Timing.ActivityWindow)
}

func (m *Machine) markReachable(member protocol.MemberIndex) {
	m.committee.members[member].unreachableUntil = time.Time{}
}

func (m *Machine) isUnreachable(member protocol.MemberIndex) bool {
	return m.now.Before(m.committee.members[member].unreachableUntil)
}

func (m *Machine) recordActivity(member protocol.MemberIndex, height protocol.BatchHeight) {
	state := &m.committee.members[member]
	if !m.hasVotedRecently(member) {
		state.activeSince = m.now
	}
	state.lastVoteHeight = max(state.lastVoteHeight, height)
	state.lastVoteTime = m.now
}

// inheritActivity copies the view of the tip's proposer, since only a leader
// receives votes.
func (m *Machine) inheritActivity() {
	header := &m.tip.Header
	for member := range protocol.MemberIndex(len(m.committee.keys)) {
		if isActive(header, member) {
			m.recordActivity(member, header.Height)
		}
	}
}

// isActive reports whether header records member, of its next epoch, as voting.
func isActive(header *protocol.Header, member protocol.MemberIndex) bool {
	return header.Height == 0 || header.Leadership.Active.Contains(member)
}

// isVoting reports whether member can be expected to vote on the next batch.
func (m *Machine) isVoting(member protocol.MemberIndex) bool {
	state := &m.committee.members[member]
	isSilent := m.position.Round > 0 && !m.now.Before(m.height.silenceDeadline) &&
		m.height.timeouts[member] == nil && state.lastVoteHeight < m.position.Height
	return m.hasVotedRecently(member) && !isSilent && !m.isUnreachable(member)
}

func (m *Machine) hasVotedRecently(member protocol.MemberIndex) bool {
	state := &m.committee.members[member]
	return state.lastVoteHeight+activityHeights >= m.position.Height || m.now.Sub(state.lastVoteTime) < m.config.Timing.ActivityWindow
}

// hasBeenVoting reports whether member has been voting without a gap for windowCount times Timing.ActivityWindow.
func (m *Machine) hasBeenVoting(member protocol.MemberIndex, windowCount int) bool {
	return m.isVoting(member) && m.now.Sub(m.committee.members[member].activeSince) >= time.Duration(windowCount)*m.config.Timing.ActivityWindow
}

// isMarginExpected reports whether enough members are voting to wait for the
// durability margin.
func (m *Machine) isMarginExpected() bool {
	return m.countMembers(m.isVoting) >= m.committee.record.Margin()
}

// isOwnVoteExpected reports whether a leader may wait for this node's vote: for split
// checks, or because the members that have been voting for longer miss the margin.
func (m *Machine) isOwnVoteExpected() bool {
	isEstablished := func(member protocol.MemberIndex) bool { return m.hasBeenVoting(member, expectedVoterWindows) }
	return m.committee.isMember && m.isVoting(m.committee.self) &&
		(isEstablished(m.committee.self) || m.countMembers(isEstablished) < m.committee.record.Margin())
}

func (m *Machine) countMembers(condition func(protocol.MemberIndex) bool) (count int) {
	for member := range protocol.MemberIndex(len(m.committee.keys)) {
		if condition(member) {
			count++
		}
	}
	return count
}
