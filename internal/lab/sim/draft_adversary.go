package sim

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/drafts"
)

const eventForgedDraft = "Byzantine draft"

// ObserveProposal shows the checker a body that the network does not carry, and keeps it for the adversary.
func (p *process) ObserveProposal(partition protocol.PartitionID, payload []byte) {
	p.simulation.checker.observeMessage(envelope{p.node, p.node, partition, peer.LaneConsensus, payload})
	if p.draftedProposals == nil {
		p.draftedProposals = map[protocol.PartitionID][]byte{}
	}
	p.draftedProposals[partition] = payload
}

// expandHeader returns the whole proposal for which a header message stands, or else message.
func (s *simulation) expandHeader(message envelope) envelope {
	if message.getConsensusKind() != wireHeader {
		return message
	}
	var header protocol.Header
	header.Decode(codec.NewReader(message.payload[wireHeaderBytes:]))
	if known := s.checker.proposals[header.ComputeHash()]; known != nil {
		message.payload = encodeConsensusMessage(wireProposal, known)
	}
	return message
}

func (a *adversary) shouldSendDraft(height protocol.BatchHeight) bool {
	if a.sendsDraftAt != nil {
		return a.sendsDraftAt(height)
	}
	return height%2 == 0
}

// rewriteAsDraft is rewriteStreamProposal, except that in round 0 of some heights it sends the altered input
// as a draft, with its operations in a part of their own, and returns the altered header.
func (a *adversary) rewriteAsDraft(message envelope, alterProposal func(*streamProposal)) []byte {
	s := a.simulation
	var altered *streamProposal
	payload := a.rewriteStreamProposal(message, func(p *streamProposal) {
		alterProposal(p)
		altered = p
	})
	if altered == nil || altered.input == nil || altered.input.EpochChange != nil || altered.round > 0 || !a.shouldSendDraft(altered.header.Height) {
		return payload
	}
	if altered.input.Limits.InboxMessages < 0 {
		return payload // Voters would not rebuild the valid batch of parkMessages from a draft.
	}
	s.counters[eventForgedDraft]++
	sendPart := func(height protocol.BatchHeight, index int, content []byte, isLast bool) bool {
		encoded := append(codec.AppendUvarint([]byte{wireVersion, wireDraft}, height), byte(index))
		encoded = codec.AppendCount(codec.AppendBool(codec.AppendBool(encoded, isLast), altered.header.SplitsChecks), 0)
		a.sendMessage(message.to, message.partition, append(codec.AppendBytes(encoded, content), make([]byte, len(protocol.Signature{}))...))
		return true
	}
	operations, height := altered.input.Operations, altered.header.Height
	for index := range operations {
		operations[index].Digest = operations[index].Operation.ComputeDigest(s.network.ID)
	}
	writer := drafts.Writer{SendsHints: height%4 == 0} // They are zeros, and so wrong.
	writer.StartHeight(height, make([]engine.Request, len(operations)))
	writer.SendAhead(operations, sendPart)
	writer.SendLast(height, operations, altered.shadow.AppendDraft(nil, &altered.header, altered.input), altered.evidence, sendPart)

	message.payload = payload
	s.checker.observeMessage(message)
	const draftBytes, forwarderCount = 0, 0
	return append(altered.header.AppendTo([]byte{wireVersion, wireHeader}), draftBytes, forwarderCount)
}
