package consensus

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// minTermBatches is the number of batches that a node certifies before it ends a term because another member would
// lead faster. A Byzantine leader can choose such a successor, and must not make a correct member's term useless.
const minTermBatches = 2

// leadership decides when this node's term ends and who gets the next one. Its choices affect
// only latency. See docs/internals/consensus.md#whom-a-leader-chooses.
type leadership struct {
	*view
	activity *activity
	reports  *reportSet
	// missRates holds, by member index, the share of recent certificates that lack the member's
	// vote. A certificate has the votes that arrived first, so a member that is short of CPU
	// time or far away misses most. As a leader it would delay every batch.
	missRates []float64
	// ownBatchCount is the number of consecutive batches, up to the tip, that this node proposed.
	ownBatchCount int
	resigning     bool
	isGCImminent  bool
}

// leaderRank orders the members by their fitness to lead. The lowest is the best.
type leaderRank uint8

const (
	rankFit leaderRank = iota
	rankSlow
	rankCollectsSoon
	rankBusy
	rankRecentlyReturned
	rankWithdrawn
	rankAbsent
)

func (l *leadership) startEpoch() { l.missRates = make([]float64, len(l.committee.keys)) }

// startHeight takes the prepare votes that this node has collected at the tip's height, in order of arrival.
func (l *leadership) startHeight(isTipOwn bool, prepares []protocol.Vote) {
	l.ownBatchCount++
	if !isTipOwn {
		l.ownBatchCount = 0
	}
	switch header := &l.tip.Header; {
	case header.Epoch != l.committee.epoch || header.Height == 0:
	case header.Leadership.Active.Count() >= l.committee.record.Margin():
		l.updateMissRates(l.tip.Votes, missWeight)
	case isTipOwn:
		// Without spare voters a certificate has the slowest members too, so only its collector can tell them.
		l.updateMissRates(prepares[:len(prepares)-len(prepares)/3], ownMissWeight)
	}
}

func (l *leadership) updateMissRates(promptVotes []protocol.Vote, weight float64) {
	var signers protocol.MemberSet
	for _, vote := range promptVotes {
		signers.Add(vote.Member)
	}
	for member := range protocol.MemberIndex(len(l.missRates)) {
		if !isActive(&l.tip.Header, member) {
			continue
		}
		l.missRates[member] *= 1 - weight
		if !signers.Contains(member) {
			l.missRates[member] += weight
		}
	}
}

func (l *leadership) startRound() { l.resigning = l.resigning && l.isLeader() }

// fillLeadership sets the Leadership of this node's proposal. next is the record of its next epoch.
func (l *leadership) fillLeadership(header *protocol.Header, next *protocol.EpochRecord) {
	header.Leadership.Active = l.activity.listActive(next)
	rules := l.newTermRules(header, next, l.position.Round)
	header.Leadership = rules.current
	if choices := l.listLeaderChoices(rules); len(choices) > 0 {
		header.Leadership = rules.startTerm(l.chooseLeader(choices, computeSlot(header, next)))
	}
}

// listLeaderChoices returns the candidates for the next term, or none if this node continues its own. At the end of a slot
// the schedule separates the partitions' leaders. Within a slot, a node that leads several keeps the lowest partition.
func (l *leadership) listLeaderChoices(rules *termRules) []protocol.MemberIndex {
	if rules.mustEnd {
		return rules.listSuccessors()
	}
	if l.config.Proposals.KeepsTerms {
		return nil
	}
	otherTips, mustResign := l.listConcurrentTips(rules), l.resigning || l.isHandoverDue()
	leadsLowerPartition := slices.ContainsFunc(otherTips, func(tip *protocol.Header) bool {
		return tip.Partition < l.config.Partition && tip.Leadership.Leader == l.committee.self
	})
	prefersHandover := l.isGCImminent || leadsLowerPartition
	if !mustResign && (!prefersHandover || l.ownBatchCount < minTermBatches) {
		return nil
	}
	medianLoad := l.reports.computeMedianLoad()
	available := slices.DeleteFunc(rules.listSuccessors(), func(member protocol.MemberIndex) bool {
		return l.rankMember(member, medianLoad) != rankFit ||
			slices.ContainsFunc(otherTips, func(tip *protocol.Header) bool { return tip.Leadership.Leader == member })
	})
	if mustResign && len(available) == 0 {
		return rules.listSuccessors()
	}
	return l.deferExpectedSuccessors(available, otherTips)
}

// deferExpectedSuccessors moves to the end of available the member that the leader of each lower partition would
// choose from it. A shared cause often ends two terms together, before either leader can see the other's choice.
func (l *leadership) deferExpectedSuccessors(available []protocol.MemberIndex, otherTips []*protocol.Header) []protocol.MemberIndex {
	for _, tip := range otherTips {
		if tip.Partition > l.config.Partition {
			continue
		}
		ineligible := l.committee.getIneligible(&tip.Leadership)
		expected := newRotation(len(l.committee.keys)).listMembers(tip.Leadership.Leader, func(member protocol.MemberIndex) bool {
			return !ineligible.Contains(member) && slices.Contains(available, member)
		})
		if len(expected) > 0 {
			available = append(slices.DeleteFunc(available, func(member protocol.MemberIndex) bool { return member == expected[0] }), expected[0])
		}
	}
	return available
}

// listConcurrentTips returns the tips of the node's other partitions that name a leader for the slot and epoch of rules.header.
func (l *leadership) listConcurrentTips(rules *termRules) []*protocol.Header {
	if l.config.ListHostedTips == nil {
		return nil
	}
	return slices.DeleteFunc(l.config.ListHostedTips(), func(tip *protocol.Header) bool {
		return tip.Partition == l.config.Partition || tip.NextEpoch() != rules.next.Epoch ||
			computeSlot(tip, rules.next) != computeSlot(rules.header, rules.next)
	})
}

// isHandoverDue reports whether this node leads although it has withdrawn, and another member has not.
func (l *leadership) isHandoverDue() bool {
	return l.reports.own.withdrawn && l.isLeader() && l.countMembers(func(member protocol.MemberIndex) bool {
		return member != l.committee.self && l.activity.isVoting(member) && !l.reports.isWithdrawn(member)
	}) > 0
}

// chooseLeader returns the first of the best ranked choices for a term in slot. If all rank alike, that is plain rotation.
func (l *leadership) chooseLeader(choices []protocol.MemberIndex, slot protocol.Timestamp) protocol.MemberIndex {
	if len(choices) == 1 {
		return choices[0] // At an epoch switch, this index is one of the next committee.
	}
	medianLoad := l.reports.computeMedianLoad()
	compareHosts := l.newHostComparison(slot, medianLoad)
	return slices.MinFunc(choices, func(first, second protocol.MemberIndex) int {
		rank := l.rankMember(first, medianLoad)
		order := cmp.Compare(rank, l.rankMember(second, medianLoad))
		if order == 0 && rank == rankFit {
			return compareHosts(first, second)
		}
		if order == 0 && rank == rankSlow {
			return cmp.Compare(l.missRates[first], l.missRates[second])
		}
		if order == 0 && rank == rankRecentlyReturned { // The latest to restart may not have passed its fence.
			return cmp.Compare(l.activity.members[first].unreachableHeight, l.activity.members[second].unreachableHeight)
		}
		return order
	})
}

// newHostComparison returns the order of the fit members for a term in slot. On busy hosts a leader's speed follows its idle CPU
// time, so the least loaded comes first. All partitions choose at the start of a slot, and would then name the same member.
// Each therefore prefers its own group of the members, which changes with the slot. See journal/capacity.md.
func (l *leadership) newHostComparison(slot protocol.Timestamp, medianLoad int) func(first, second protocol.MemberIndex) int {
	if len(l.committee.keys) < minMembersToSkipSlow || medianLoad < minComparedLoad {
		return func(_, _ protocol.MemberIndex) int { return 0 }
	}
	groupCount := uint64(1)
	if l.config.ListHostedTips != nil && len(l.config.ListHostedTips()) > 1 {
		groupCount = uint64(min(l.network.PartitionCount, len(l.committee.keys)))
	}
	ownGroup := (uint64(l.config.Partition) + uint64(slot)) % groupCount
	computeScore := func(member protocol.MemberIndex) int {
		score := cmp.Or(l.reports.getLoad(member), medianLoad)
		if uint64(member)%groupCount != ownGroup {
			score += maxLoadPercent
		}
		return score
	}
	return func(first, second protocol.MemberIndex) int {
		return cmp.Compare(computeScore(first), computeScore(second))
	}
}

func (l *leadership) rankMember(member protocol.MemberIndex, medianLoad int) leaderRank {
	isSelf := member == l.committee.self
	switch {
	case !isSelf && !l.activity.isVoting(member):
		return rankAbsent
	case l.reports.isWithdrawn(member) || isSelf && l.resigning:
		return rankWithdrawn
	case !l.activity.hasBeenVoting(member, expectedVoterWindows):
		return rankRecentlyReturned
	case !isSelf && l.reports.getLoad(member) >= medianLoad+busyLoadExcess: // This node's load includes its term.
		return rankBusy
	case l.reports.members[member].report.collectsSoon:
		return rankCollectsSoon
	case len(l.committee.keys) < minMembersToSkipSlow:
	case l.missesCertificates(member) || l.reports.getLoad(member) >= medianLoad+slowLoadExcess:
		return rankSlow
	}
	return rankFit
}

func (l *leadership) missesCertificates(member protocol.MemberIndex) bool {
	return l.missRates[member] > slowMissRate
}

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
