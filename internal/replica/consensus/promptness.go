package consensus

import "github.com/corvane-pay/cairn/internal/protocol"

// A certificate holds the votes that arrived first. A member's promptness is the
// share of recent certificates with its vote. A member that is short of CPU time or
// far away is seldom prompt, and as a leader it would delay every batch of its
// term. See journal/leader-choice.md.

func (m *Machine) recordPromptness(certificate *protocol.Certificate) {
	if certificate.Header.Epoch != m.committee.epoch {
		return
	}
	var signers protocol.MemberSet
	for _, vote := range certificate.Votes {
		signers.Add(vote.Member)
	}
	for index := range m.committee.members {
		member := &m.committee.members[index]
		if member.promptness *= 1 - promptnessWeight; signers.Contains(protocol.MemberIndex(index)) {
			member.promptness += promptnessWeight
		}
	}
}

// chooseLeader returns the first of choices that is prompt enough, or else the most
// prompt one. It prefers any other member to this node, whose own votes are always first.
func (m *Machine) chooseLeader(choices []protocol.MemberIndex) protocol.MemberIndex {
	if len(choices) == 1 {
		return choices[0] // At an epoch switch, this index is one of the next committee.
	}
	chosen, highest := choices[0], -1.0
	for _, member := range choices {
		if member == m.committee.self {
			continue
		}
		if promptness := min(m.committee.members[member].promptness, sufficientPromptness); promptness > highest {
			chosen, highest = member, promptness
		}
	}
	return chosen
}
