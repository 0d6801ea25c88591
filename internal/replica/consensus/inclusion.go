package consensus

import "github.com/corvane-pay/cairn/internal/protocol"

// A certificate holds the votes that arrived first. A member's inclusion rate is the
// share of recent certificates with its vote. A member that is short of CPU time or
// far away is seldom prompt, and as a leader it would delay every batch of its
// term. See journal/leader-choice.md.

func (l *leadership) recordInclusions(certificate *protocol.Certificate) {
	if certificate.Header.Epoch != l.committee.epoch {
		return
	}
	var signers protocol.MemberSet
	for _, vote := range certificate.Votes {
		signers.Add(vote.Member)
	}
	for member := range l.inclusionRates {
		l.inclusionRates[member] *= 1 - inclusionWeight
		if signers.Contains(protocol.MemberIndex(member)) {
			l.inclusionRates[member] += inclusionWeight
		}
	}
}

// chooseLeader returns the first of choices that is prompt enough, or else the most
// prompt one. It prefers any other member to this node, whose own votes are always first.
func (l *leadership) chooseLeader(choices []protocol.MemberIndex) protocol.MemberIndex {
	if len(choices) == 1 {
		return choices[0] // At an epoch switch, this index is one of the next committee.
	}
	chosen, highest := choices[0], -1.0
	for _, member := range choices {
		if member == l.committee.self {
			continue
		}
		if rate := min(l.inclusionRates[member], sufficientInclusionRate); rate > highest {
			chosen, highest = member, rate
		}
	}
	return chosen
}
