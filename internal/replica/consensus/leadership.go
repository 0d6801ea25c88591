package consensus

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A header's Leadership refers to the members of the header's next epoch. It
// names the leader of round 0 at the next height, the time at which that leader's
// term began, and the members that the proposer saw voting.
//
// Time is divided into slots of the epoch's leader term. The first batch of a slot names the
// member that the schedule gives for the slot and the partition, or in a large
// committee one of the next few (see chooseLeader). The schedule is
// a function of time, not of the previous leader, so the leaders of different
// partitions are spread over the committee again after every failover.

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

// listActive returns the first count members, from start on, that header records as
// active, or start if there is none.
func (r rotation) listActive(header *protocol.Header, start protocol.MemberIndex, count int) (active []protocol.MemberIndex) {
	for step := uint64(0); step < r.size && len(active) < count; step++ {
		if member := r.getSuccessor(start, step); isActive(header, member) {
			active = append(active, member)
		}
	}
	if len(active) == 0 {
		return []protocol.MemberIndex{start}
	}
	return active
}

// findLeader returns the leader of round at the height above parent: the named
// leader, then the other active members, then the inactive ones, cyclically.
func (c *committee) findLeader(parent *protocol.Header, round protocol.Round) protocol.MemberIndex {
	if len(c.keys) == 0 {
		return 0
	}
	order := newRotation(len(c.keys))
	first := order.getSuccessor(parent.Leadership.Leader, 0)
	remaining := uint64(round) % order.size
	for _, active := range [...]bool{true, false} {
		for step := uint64(1); step < order.size && remaining > 0; step++ {
			if member := order.getSuccessor(first, step); isActive(parent, member) == active {
				if remaining--; remaining == 0 {
					return member
				}
			}
		}
	}
	return first
}

// leadership fills and checks the Leadership of headers.
type leadership struct {
	*view
	// inclusionRates is indexed by member index.
	inclusionRates []float64
	resigning      bool
}

func (l *leadership) startEpoch() { l.inclusionRates = make([]float64, len(l.committee.keys)) }

func (l *leadership) startRound() { l.resigning = l.resigning && l.isLeader() }

// Leader returns the leader at the highest known position, or the zero key if its epoch is unknown.
func (m *Machine) Leader() protocol.PublicKey { return m.getLeaderKey() }

// FindSuccessor returns the leader that the round's valid proposal names for the next
// height, and the hash of its header. It reports false if there is no such proposal.
func (m *Machine) FindSuccessor() (successor protocol.PublicKey, headerHash protocol.Hash, found bool) {
	proposal := m.candidates.findValidCandidate(m.proposalHash)
	if proposal == nil || proposal.header.SwitchesEpoch || !m.isCurrent() {
		return successor, headerHash, false
	}
	return m.committee.keys[m.committee.findLeader(proposal.header, 0)], proposal.hash, true
}

// ResignLeadership makes this node's next proposal name another leader. It has
// no effect on a node that does not lead.
func (m *Machine) ResignLeadership() { m.leadership.resigning = m.isLeader() }

// computeTerm returns the leaders that header may name, and its term start, if it
// is first proposed in round. The header's Active set must be filled.
func (l *leadership) computeTerm(
	header *protocol.Header, next *protocol.EpochRecord, round protocol.Round, resign bool,
) ([]protocol.MemberIndex, protocol.Timestamp) {
	parent := &l.tip.Header
	order := newRotation(len(next.Members))
	slotLength := protocol.Timestamp(next.GetLeaderTerm().Milliseconds())
	slot := header.Timestamp / slotLength
	proposer := l.committee.findLeader(parent, round)
	choiceCount := 1
	if !header.SwitchesEpoch {
		choiceCount += len(next.Members) / membersPerLeaderChoice
	}
	switch {
	case header.SwitchesEpoch || parent.Height == 0 || slot != parent.Timestamp/slotLength:
		spacing := max(1, order.size/uint64(l.network.PartitionCount))
		scheduled := order.getSuccessor(0, uint64(slot)+uint64(header.Partition)*spacing)
		return order.listActive(header, scheduled, choiceCount), header.Timestamp
	case resign:
		return order.listActive(header, order.getSuccessor(proposer, 1), choiceCount), header.Timestamp
	case round > 0:
		return []protocol.MemberIndex{proposer}, header.Timestamp
	default:
		return []protocol.MemberIndex{proposer}, parent.Leadership.TermStart
	}
}

// checkLeadership checks the Leadership of a header first proposed in round.
func (l *leadership) checkLeadership(header *protocol.Header, round protocol.Round) error {
	next, known := l.config.Verifier.FindEpoch(header.NextEpoch())
	if !known {
		return fmt.Errorf("header switches to epoch %d: %w", header.NextEpoch(), protocol.ErrUnknownEpoch)
	}
	activeCount := len(listActiveKeys(header, next))
	if activeCount < next.Quorum() || activeCount != header.Leadership.Active.Count() {
		return fmt.Errorf("header has %d active members of %d, or unknown ones", activeCount, len(next.Members))
	}
	for _, resign := range [...]bool{false, true} {
		choices, termStart := l.computeTerm(header, next, round, resign)
		if slices.Contains(choices, header.Leadership.Leader) && termStart == header.Leadership.TermStart {
			return nil
		}
	}
	return fmt.Errorf("header names leader %d against the schedule", header.Leadership.Leader)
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
