package sim

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	eventColluderNamed    = "Byzantine leader names a colluder"
	eventMalformedMessage = "well-signed malformed message"
)

// nameColluder makes p end its term in favor of another Byzantine member, before anybody suspects
// that term. It prefers one that may lead, and calls as many correct members inactive as it can.
func (a *adversary) nameColluder(p *proposal, _ *protocol.Body) {
	s, term := a.simulation, &p.header.Leadership
	if p.header.SwitchesEpoch {
		return
	}
	record := s.findEpoch(p.header.Epoch)
	self, _ := record.FindMember(a.node.Key)
	var colluders []protocol.MemberIndex
	term.Active = protocol.MemberSet{}
	omittedCount := 0
	for offset := range record.Members {
		member := protocol.MemberIndex((int(self) + 1 + offset) % len(record.Members))
		isHonest := s.nodesByKey[record.Members[member].Key].isHonest()
		if isHonest && omittedCount < record.FaultLimit() {
			omittedCount++
			continue
		}
		term.Active.Add(member)
		if !isHonest {
			colluders = append(colluders, member)
		}
	}
	past := a.findPastLeaders(p, record, self)
	index := slices.IndexFunc(colluders, func(member protocol.MemberIndex) bool { return !past.Contains(member) })
	if index < 0 && a.restartsCycles {
		past = protocol.MemberSet{}
	}
	term.Leader, term.TermStart = colluders[max(index, 0)], p.header.Timestamp
	past.Add(term.Leader)
	if p.header.HasVersion(protocol.Version2) {
		term.PastLeaders = past
	}
	s.counters[eventColluderNamed]++
}

// findPastLeaders returns the members that voters refuse as the successor of proposer.
func (a *adversary) findPastLeaders(p *proposal, record *protocol.EpochRecord, proposer protocol.MemberIndex) (past protocol.MemberSet) {
	isComplete := func() bool { return past.Count() > 2*record.FaultLimit() }
	if parent := a.simulation.checker.proposals[p.header.Parent]; parent != nil {
		past = parent.header.Leadership.PastLeaders
	}
	if p.round > 0 && isComplete() {
		past = protocol.MemberSet{}
	}
	past.Add(proposer)
	if isComplete() {
		return protocol.MemberSet{}
	}
	return past
}

// nameUnknownMember makes p refer to a member index outside the committee.
func nameUnknownMember(p *proposal, _ *protocol.Body) {
	const unknown = protocol.MaxMembers - 1
	switch term := &p.header.Leadership; p.header.Height % 4 {
	case 0:
		term.Leader = math.MaxUint16
	case 1:
		term.Active.Add(unknown)
	case 2:
		term.Leader = unknown
		term.PastLeaders.Add(unknown)
	default:
		p.forwarders = []protocol.MemberIndex{0, math.MaxUint16}
	}
}

// sendMalformedMessages sends every node a message about p whose signatures are valid and whose other fields are not.
func (a *adversary) sendMalformedMessages(p *proposal) {
	s := a.simulation
	phase := drawElement(s.random, protocol.PhasePrepare, protocol.PhaseCommit)
	memberCount := protocol.MemberIndex(len(s.findEpoch(p.header.Epoch).Members))
	cast := a.signVote(&p.header, drawElement(s.random, p.round, p.round, p.round+1, math.MaxUint32), phase)
	switch s.random.IntN(3) {
	case 0:
		cast.signed.Member = drawElement(s.random, (cast.signed.Member+1)%memberCount, memberCount, protocol.MaxMembers-1, math.MaxUint16)
	case 1:
		cast.signed.Excluded = drawElement(s.random, []protocol.ChainID{0, 1, 2, protocol.AdminChain}, []protocol.ChainID{3, 3})
	default:
		cast.height = drawElement(s.random, 0, cast.height+1, math.MaxUint64)
	}
	cast.signed.Signature = signer(a.node.Key).Sign(cast.computeDigest(&p.header))

	certificate := &protocol.Certificate{Header: p.header, Round: cast.round, Phase: phase, Votes: slices.Repeat([]protocol.Vote{cast.signed}, int(memberCount))}
	if s.drawBool(0.5) {
		for index := range certificate.Votes {
			certificate.Votes[index].Member += protocol.MemberIndex(index)
		}
	}
	kind, content := byte(wireVote), codec.Encoder(cast)
	if s.drawBool(0.5) {
		kind, content = drawElement[byte](s.random, wireLock, wireCommit), certificate
	}
	s.counters[eventMalformedMessage]++
	for _, n := range s.listNodes((*node).isHonest) {
		a.sendMessage(n, p.header.Partition, encodeConsensusMessage(kind, content))
	}
}
