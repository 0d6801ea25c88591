package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Votes that pass through the leader cost a batch five one-way delays until every
// member has its certificate. Votes that go to every member cost three, and n times
// the messages. Each member chooses by its own round trip times. The choice affects
// only latency: every member counts the votes that it receives, and the leader always
// sends its lock and its certificate. See journal/three-regions.md.

// getRoundTrip returns the round trip time to member, or 0 if it is unknown.
func (m *Machine) getRoundTrip(member protocol.MemberIndex) time.Duration {
	if m.config.GetRoundTrip == nil || m.committee.keys[member] == m.key {
		return 0
	}
	return m.config.GetRoundTrip(m.committee.keys[member])
}

// listVoteRecipients returns every member if the durability margin needs a distant
// one, and otherwise the leader.
func (m *Machine) listVoteRecipients() []protocol.PublicKey {
	c := m.committee
	threshold := m.config.Proposals.BroadcastRoundTripPerMember * time.Duration(len(c.keys))
	nearCount := 0
	for member := range protocol.MemberIndex(len(c.keys)) {
		if m.getRoundTrip(member) < threshold {
			nearCount++
		}
	}
	if threshold > 0 && nearCount < c.record.Margin() {
		return c.keys
	}
	return c.keys[m.round.leader:][:1]
}
