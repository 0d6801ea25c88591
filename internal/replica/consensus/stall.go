package consensus

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A leader whose disk stalls can neither propose nor sign a timeout, since both follow a write. So it sends a stall
// notice, which needs none. Its voters then end the round after the shortest round timeout, however far their
// own has grown. They count from their own start of the round, so a stall that they share deposes nobody.

// announceStall sends a stall notice per heartbeat interval while this node must lead next, and has not applied the parent batch.
func (m *Machine) announceStall() {
	if m.isCurrent() || !m.ready || m.highest.Header.NextEpoch() != m.committee.epoch || m.getLeaderKey() != m.key {
		return
	}
	interval := m.config.Timing.HeartbeatInterval
	if !m.isDue(m.highestTime.Add(interval)) || !m.startInterval(&m.positions.heartbeatTime, interval) {
		return
	}
	m.positions.sendPosition(purposeStalled, slices.DeleteFunc(slices.Clone(m.committee.otherKeys), m.lacksCurrentWireVersion)...)
}

// hasLeaderStalled reports whether the leader has announced a stall that has lasted too long.
func (m *Machine) hasLeaderStalled() bool {
	return m.round.isLeaderStalled && m.proposalHash == protocol.Hash{} &&
		m.isDue(m.timer.roundStart.Add(m.config.Timing.RoundTimeout))
}

func (v *view) lacksCurrentWireVersion(member protocol.PublicKey) bool {
	return v.config.HasCurrentWireVersion == nil || !v.config.HasCurrentWireVersion(member)
}
