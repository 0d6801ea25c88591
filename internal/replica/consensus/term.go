package consensus

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// This file has the rules that voters enforce on a header's Leadership, which refers to the
// members of the header's next epoch. leadership.go makes a proposer's choice within them.
//
// Time is divided into slots of the epoch's leader term, and a term ends with its slot at the
// latest. From protocol version 2, terms form cycles of 2f+1, and no member gets two terms of one
// cycle. Whoever chooses the leaders, f+1 of each cycle's are therefore correct. In version 1 a
// proposer chooses among the first few active members of a schedule, and since nobody can verify
// the active set, Byzantine members can keep choosing each other. See docs/internals/consensus.md#what-voters-enforce.

// rotation is a cyclic order of the members. Consecutive entries are more than a
// third of the committee apart, because members with adjacent indexes tend to
// fail together.
type rotation struct{ size, stride uint64 }

func newRotation(memberCount int) rotation {
	r := rotation{size: uint64(memberCount), stride: uint64(memberCount)/3 + 1}
	for !areCoprime(r.size, r.stride) {
		r.stride++
	}
	return r
}

func areCoprime(first, second uint64) bool {
	for second != 0 {
		first, second = second, first%second
	}
	return first == 1
}

// getSuccessor returns the member that is stepCount entries after member.
func (r rotation) getSuccessor(member protocol.MemberIndex, stepCount uint64) protocol.MemberIndex {
	return protocol.MemberIndex((uint64(member) + stepCount%r.size*r.stride) % r.size)
}

// listMembers returns, in order from start, the members that satisfy condition.
func (r rotation) listMembers(start protocol.MemberIndex, condition func(protocol.MemberIndex) bool) (members []protocol.MemberIndex) {
	for step := range r.size {
		if member := r.getSuccessor(start, step); condition(member) {
			members = append(members, member)
		}
	}
	return members
}

// getIneligible returns the members that may not have the term after term: the leaders of
// its cycle, or none if it completes the cycle.
func (c *committee) getIneligible(term *protocol.Leadership) protocol.MemberSet {
	if term.PastLeaders.Count() > 2*c.record.FaultLimit() {
		return protocol.MemberSet{}
	}
	return term.PastLeaders
}

// findLeader returns the leader of round at the height above parent. The named leader comes first, then the
// members that are eligible for a term and then the others, in each group the active ones first, cyclically.
func (c *committee) findLeader(parent *protocol.Header, round protocol.Round) protocol.MemberIndex {
	if len(c.keys) == 0 {
		return 0
	}
	order := newRotation(len(c.keys))
	first := order.getSuccessor(parent.Leadership.Leader, 0)
	index := uint64(round) % order.size
	if index == 0 {
		return first
	}
	ineligible := c.getIneligible(&parent.Leadership)
	var others []protocol.MemberIndex
	for _, group := range [...]struct{ isIneligible, isActive bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
		others = append(others, order.listMembers(first, func(member protocol.MemberIndex) bool {
			return member != first && ineligible.Contains(member) == group.isIneligible && isActive(parent, member) == group.isActive
		})...)
	}
	return others[index-1]
}

// termRules gives the Leadership values that one header may have.
type termRules struct {
	committee *committee
	header    *protocol.Header
	// next is the record of the header's next epoch.
	next *protocol.EpochRecord
	// current is the term of the proposer. In a round above 0 it begins with header.
	current protocol.Leadership
	// mustEnd reports that header is the first of a slot or the last of an epoch.
	mustEnd bool
	// scheduled is the member that the schedule gives for the slot and the partition. It depends on no
	// earlier leader, so the partitions' leaders are spread over the committee again after every failover.
	scheduled protocol.MemberIndex
}

func computeSlot(header *protocol.Header, epoch *protocol.EpochRecord) protocol.Timestamp {
	return header.Timestamp / protocol.Timestamp(epoch.GetLeaderTerm().Milliseconds())
}

// newTermRules returns the rules for header, whose Active set is filled, if it is first proposed in round.
func (v *view) newTermRules(header *protocol.Header, next *protocol.EpochRecord, round protocol.Round) *termRules {
	parent := &v.tip.Header
	slot := computeSlot(header, next)
	order := newRotation(len(next.Members))
	spacing := max(1, order.size/uint64(v.network.PartitionCount))
	rules := &termRules{
		committee: v.committee, header: header, next: next, current: parent.Leadership,
		mustEnd:   header.SwitchesEpoch || parent.Height == 0 || slot != computeSlot(parent, next),
		scheduled: order.getSuccessor(0, uint64(slot)+uint64(header.Partition)*spacing),
	}
	proposer := v.committee.findLeader(parent, round)
	if round > 0 {
		rules.current = rules.startTerm(proposer)
	}
	rules.current.Leader = proposer
	rules.current.Active = header.Leadership.Active
	if rules.hasCycles() {
		rules.current.PastLeaders.Add(proposer) // Genesis and a header of version 1 list nobody.
	}
	return rules
}

func (t *termRules) hasCycles() bool { return t.committee.record.HasVersion(protocol.Version2) }

// startTerm returns the Leadership of a term of leader that follows the current one.
func (t *termRules) startTerm(leader protocol.MemberIndex) protocol.Leadership {
	term := protocol.Leadership{Leader: leader, TermStart: t.header.Timestamp, Active: t.header.Leadership.Active}
	if !t.hasCycles() {
		return term
	}
	if !t.header.SwitchesEpoch {
		term.PastLeaders = t.committee.getIneligible(&t.current)
	}
	term.PastLeaders.Add(leader)
	return term
}

// listSuccessors returns the members that may have the next term, in the order of the
// schedule. There is at least one.
func (t *termRules) listSuccessors() []protocol.MemberIndex {
	order, start := newRotation(len(t.next.Members)), t.scheduled
	if !t.mustEnd {
		start = order.getSuccessor(t.current.Leader, 1)
	}
	if t.hasCycles() && !t.header.SwitchesEpoch {
		ineligible := t.committee.getIneligible(&t.current)
		return order.listMembers(start, func(member protocol.MemberIndex) bool { return !ineligible.Contains(member) })
	}
	active := order.listMembers(start, func(member protocol.MemberIndex) bool { return isActive(t.header, member) })
	if t.header.SwitchesEpoch {
		return active[:1]
	}
	return active[:1+len(t.next.Members)/membersPerLeaderChoice]
}

// checkLeadership checks the Leadership of a header first proposed in round.
func (v *view) checkLeadership(header *protocol.Header, round protocol.Round) error {
	next, known := v.config.Verifier.FindEpoch(header.NextEpoch())
	if !known {
		return fmt.Errorf("header switches to epoch %d: %w", header.NextEpoch(), protocol.ErrUnknownEpoch)
	}
	named := header.Leadership
	activeCount := len(listActiveKeys(header, next))
	if activeCount < next.Quorum() || activeCount != named.Active.Count() {
		return fmt.Errorf("header has %d active members of %d, or unknown ones", activeCount, len(next.Members))
	}
	rules := v.newTermRules(header, next, round)
	continuesTerm := !rules.mustEnd && named == rules.current
	startsTerm := slices.Contains(rules.listSuccessors(), named.Leader) && named == rules.startTerm(named.Leader)
	if !continuesTerm && !startsTerm {
		return fmt.Errorf("header names leader %d, its term start or the past leaders against the schedule", named.Leader)
	}
	return nil
}

func listActiveKeys(header *protocol.Header, next *protocol.EpochRecord) []protocol.PublicKey {
	keys := make([]protocol.PublicKey, 0, len(next.Members))
	for index, member := range next.Members {
		if isActive(header, protocol.MemberIndex(index)) {
			keys = append(keys, member.Key)
		}
	}
	return keys
}
