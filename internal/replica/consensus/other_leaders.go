package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The vote of a member that leads another partition can wait behind its own proposal. The rules
// in this file reduce what that costs. They affect only latency.

// proposalHoldDivisor gives the part of MarginWait by which a leader delays its next proposal.
const proposalHoldDivisor = 2

// findOtherLeaders returns the members that lead the node's other partitions.
func (v *view) findOtherLeaders() (leaders protocol.MemberSet) {
	if v.config.ListHostedTips == nil {
		return leaders
	}
	for _, tip := range v.config.ListHostedTips() {
		if tip.Partition != v.config.Partition && tip.NextEpoch() == v.committee.epoch {
			leaders.Add(tip.Leadership.Leader)
		}
	}
	return leaders
}

// listDirectRecipients returns the other members with the other leaders last, so
// that the first copies of a proposal go to members that complete a quorum sooner.
func (t *proposalTree) listDirectRecipients() []protocol.PublicKey {
	leaders := t.findOtherLeaders()
	var voterKeys, leaderKeys []protocol.PublicKey
	for member, key := range t.committee.keys {
		switch {
		case key == t.key:
		case leaders.Contains(protocol.MemberIndex(member)):
			leaderKeys = append(leaderKeys, key)
		default:
			voterKeys = append(voterKeys, key)
		}
	}
	return append(voterKeys, leaderKeys...)
}

// updateProposalHold starts at most one hold per Timing.RoundTimeout, because no hold helps against a member that is always late.
func (m *Machine) updateProposalHold() {
	if hold := m.votes.computeProposalHold(); hold > 0 && m.now.Sub(m.proposalHoldEnd).Abs() >= m.config.Timing.RoundTimeout {
		m.proposalHoldEnd = m.now.Add(hold)
	}
}

// computeProposalHold returns 0 unless the commit certificate has waited long for other leaders. Two leaders
// that each propose just before the other's lock arrives do so in every batch, until one of them shifts its phase.
func (t *voteTally) computeProposalHold() time.Duration {
	hold := t.config.Timing.MarginWait / proposalHoldDivisor
	if t.now.Sub(t.commits.quorumTime) < hold+t.timer.marginDistance || !t.isMarginDelayedBy(t.findOtherLeaders()) {
		return 0
	}
	return hold
}

// isMarginDelayedBy reports whether one of members has completed the margin, or else those that have prepared would complete it.
func (t *voteTally) isMarginDelayedBy(members protocol.MemberSet) bool {
	votes, margin := t.commits.votes, t.committee.record.Margin()
	if len(votes) >= margin {
		return members.Contains(votes[len(votes)-1].Member)
	}
	return len(votes)+t.countMembers(func(member protocol.MemberIndex) bool {
		return members.Contains(member) && t.prepares.senders.Contains(member) && !t.commits.senders.Contains(member)
	}) >= margin
}

// GetProposalHoldEnd returns the time before which the driver should not propose in round 0.
func (m *Machine) GetProposalHoldEnd() time.Time {
	if m.proposalHoldEnd.Sub(m.now) > m.config.Timing.MarginWait {
		return time.Time{} // The clock has stepped back.
	}
	return m.proposalHoldEnd
}
