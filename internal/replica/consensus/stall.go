package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A leader whose disk stalls can neither propose nor sign a timeout, since both follow a write. So it sends a stall
// notice, which needs none. Its voters then end the round after the shortest round timeout, however far their
// own has grown. A voter whose own recent batches took long to apply waits longer, so slow disks that all share depose nobody.

// stallTracker is the state of the stall notices.
type stallTracker struct {
	// noticeHeight and noticeTime are those of this node's latest notice. The height is 0 once it has withdrawn that.
	noticeHeight protocol.BatchHeight
	noticeTime   time.Time
	// slowestApply is the longest recent time from a certificate's arrival until this node had applied its batch.
	slowestApply time.Duration
}

func (s *stallTracker) recordApply(duration time.Duration) {
	const decayDivisor = 16
	s.slowestApply = max(duration, s.slowestApply-s.slowestApply/decayDivisor)
}

// announceStall sends a stall notice per heartbeat interval while this node must lead next, and has not applied the parent batch.
// A heartbeat withdraws it as soon as the node has.
func (m *Machine) announceStall() {
	if m.stall.noticeHeight == m.position.Height && m.canSign() {
		m.stall.noticeHeight = 0
		m.positions.sendPosition(purposeHeartbeat, m.committee.otherKeys...)
	}
	if m.isCurrent() || !m.ready || m.highest.Header.NextEpoch() != m.committee.epoch || m.getLeaderKey() != m.key {
		return
	}
	interval := m.config.Timing.HeartbeatInterval
	if !m.isDue(m.highestTime.Add(interval)) || !m.startInterval(&m.stall.noticeTime, interval) {
		return
	}
	m.stall.noticeHeight = m.getKnownPosition().Height
	m.positions.sendPosition(purposeStalled, slices.DeleteFunc(slices.Clone(m.committee.otherKeys), m.lacksCurrentWireVersion)...)
}

// hasLeaderStalled reports whether the leader has announced a stall that has lasted too long.
func (m *Machine) hasLeaderStalled() bool {
	return m.round.isLeaderStalled && m.proposalHash == protocol.Hash{} &&
		m.isDue(m.timer.roundStart.Add(max(m.config.Timing.RoundTimeout, timeoutToStepRatio*m.stall.slowestApply)))
}

func (v *view) lacksCurrentWireVersion(member protocol.PublicKey) bool {
	return v.config.HasCurrentWireVersion == nil || !v.config.HasCurrentWireVersion(member)
}
