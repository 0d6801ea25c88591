package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Votes that pass through the leader cost a batch five one-way delays until every
// member has its certificate. Votes that go to every member cost three, and n times
// the messages. Each member chooses by its own round trip times. The choice affects
// only latency: every member counts the votes that it receives, and the leader always
// sends its lock and its certificate. See docs/internals/consensus.md#distant-committees.

// getRoundTrip returns the round trip time to member, or 0 if it is unknown.
func (v *view) getRoundTrip(member protocol.MemberIndex) time.Duration {
	if v.config.GetRoundTrip == nil || v.committee.keys[member] == v.key {
		return 0
	}
	return v.config.GetRoundTrip(v.committee.keys[member])
}

// updateMarginRoundTrip reads the round trip times at the start of a height, unless it has just done so.
func (m *Machine) updateMarginRoundTrip() {
	const minInterval = 250 * time.Millisecond
	if m.marginRoundTrip > 0 && m.now.Sub(m.marginUpdateTime).Abs() < minInterval {
		return
	}
	m.marginUpdateTime = m.now
	roundTrips := make([]time.Duration, len(m.committee.keys))
	for member := range roundTrips {
		roundTrips[member] = m.getRoundTrip(protocol.MemberIndex(member))
	}
	slices.Sort(roundTrips)
	if len(roundTrips) > 0 {
		m.marginRoundTrip = roundTrips[m.committee.record.Margin()-1]
		m.timer.marginDistance = min(m.marginRoundTrip-roundTrips[m.committee.record.Quorum()-1], m.config.Timing.RoundTimeout/maxMarginDistanceDivisor)
	}
}

// MarginRoundTrip returns the round trip time within which the node reaches enough
// members for the durability margin.
func (m *Machine) MarginRoundTrip() time.Duration { return m.marginRoundTrip }

// listVoteRecipients returns every member if the committee is distant, and otherwise the leader.
func (v *view) listVoteRecipients() []protocol.PublicKey {
	keys := v.committee.keys
	threshold := v.config.Proposals.BroadcastRoundTripPerMember * time.Duration(len(keys))
	if threshold > 0 && v.marginRoundTrip >= threshold {
		return keys
	}
	return []protocol.PublicKey{keys[v.leader]}
}
