package sim

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	eventForgedStreamBatch = "Byzantine batch with a forged input or field"
	eventParkedMessages    = "Byzantine batch that leaves messages parked"
	eventCertifiedParking  = "parked message"
)

// streamProposal is a proposal of protocol version 4 that a Byzantine leader builds again.
type streamProposal struct {
	*proposal
	shadow *shadowPartition
	// input is nil if the proposal is to stay unchanged.
	input *partition.Input
	// alterBody, if set, changes the built body without its effect on the header's other roots.
	alterBody func(*v4.Body)
}

// hasStreamProposal reports whether the proposal in message is of protocol version 4.
func hasStreamProposal(message envelope) bool {
	decoded, err := codec.Decode[proposal](message.payload[wireHeaderBytes:])
	return err == nil && decoded.header.HasVersion(protocol.Version4)
}

// chooseStreamRewrite returns how the member changes a proposal of protocol version 4, or nil if it does not.
func (a *adversary) chooseStreamRewrite(isSecondSide bool) func(*streamProposal) {
	switch {
	case a.equivocates && isSecondSide:
		return func(p *streamProposal) { p.header.Timestamp++ }
	case a.forgesBatches && a.sides>>62 != 0:
		return a.forgeStreamBatch
	case a.forgesSignatures:
		return a.forgeStreamSignature
	case a.parksMessages:
		return a.parkMessages
	case a.colludes:
		return func(p *streamProposal) { a.nameColluder(p.proposal, nil) }
	case a.sendsMalformed:
		return func(p *streamProposal) { nameUnknownMember(p.proposal, nil) }
	}
	return nil
}

// rewriteStreamProposal leaves a proposal unchanged if its inputs give no batch after alterProposal.
func (a *adversary) rewriteStreamProposal(message envelope, alterProposal func(*streamProposal)) []byte {
	s := a.simulation
	s.checker.observeMessage(message)
	decoded, err := codec.Decode[proposal](message.payload[wireHeaderBytes:])
	if err != nil {
		return message.payload
	}
	batch, err := decoded.decodeStreamBatch(s.network)
	if err != nil || !s.isParentCertified(a.node, &decoded.header) {
		return message.payload
	}
	p := &streamProposal{proposal: decoded, shadow: s.findShadow(&decoded.header)}
	if p.shadow == nil {
		return message.payload
	}
	p.input = p.shadow.listInputs(&p.header, &batch.Body)
	if a.withholdsCheckpoints {
		p.input.Limits.Checkpoints = -1
	}
	alterProposal(p)
	execution := new(partition.Execution)
	if p.input == nil || p.shadow.Build(execution, &p.header, p.input) != nil {
		return message.payload
	}
	if batch = execution.Batch; p.alterBody != nil {
		p.alterBody(&batch.Body)
		batch.Encode(nil)
		p.header.BodyHash, p.header.BlocksRoot = batch.BodyHash, batch.BlocksRoot
	}
	p.lock, p.body = nil, batch.Encoded
	return encodeConsensusMessage(wireProposal, p.proposal)
}

// isParentCertified reports whether n has applied the parent of header. A forwarded proposal may have any other.
func (s *simulation) isParentCertified(n *node, header *protocol.Header) bool {
	if !n.isRunning() {
		return false
	}
	applied := n.process.getReplica(header.Partition).Status().Applied
	return applied != nil && applied.Header.ComputeHash() == header.Parent
}

// parkMessages gives a valid batch that takes nothing from the inbox. In two of three, about half of the chains get no block.
func (a *adversary) parkMessages(p *streamProposal) {
	p.input.Limits.InboxMessages = -1
	switch {
	case a.starvedChain != nil:
		p.input.Skip = func(chain protocol.ChainID) bool { return chain == *a.starvedChain }
	case p.header.Height%3 == 0:
		return
	default:
		p.input.Skip = func(chain protocol.ChainID) bool { return a.sides>>(32+chain%16)&1 == 1 }
	}
	for _, messages := range p.input.Arrivals {
		if slices.ContainsFunc(messages, func(message v4.Message) bool { return p.input.Skip(message.Recipient) }) {
			a.simulation.counters[eventParkedMessages]++
		}
	}
}

func (a *adversary) forgeStreamSignature(p *streamProposal) {
	if len(p.input.Operations) > 0 {
		p.input.Operations[0].Operation.Signature[0]++
		p.header.SplitsChecks = !a.simulation.scenario.forgesWithoutSplit
	}
}

// streamForgery makes a proposal invalid, and reports whether that had the content for it.
type streamForgery struct {
	name  string
	apply func(*streamProposal) bool
}

var streamForgeries = []streamForgery{
	{"raised amount", func(p *streamProposal) bool {
		return p.alterArrivals(1, func(arrivals []v4.Message) { arrivals[len(arrivals)-1].Amount++ })
	}},
	{"swapped messages", func(p *streamProposal) bool {
		return p.alterArrivals(2, func(arrivals []v4.Message) {
			arrivals[0], arrivals[1] = arrivals[1], arrivals[0]
			arrivals[0].Sequence, arrivals[1].Sequence = arrivals[1].Sequence, arrivals[0].Sequence
		})
	}},
	{"invented congestion", func(p *streamProposal) bool {
		for index := range p.input.Acks {
			ack := &p.input.Acks[index]
			ack.Congestion.Recipients = []protocol.ChainID{findChain(p.shadow.simulation.network, ack.Partition)}
		}
		return len(p.input.Acks) > 0
	}},
	{"premature ack", func(p *streamProposal) bool {
		for index, ack := range p.input.Acks {
			if forged, _ := p.forgeAck(ack.Partition, ack.Height); forged.Length > ack.Length {
				p.input.Acks[index] = forged
				return true
			}
		}
		return false
	}},
	{"owner signature", func(p *streamProposal) bool {
		if len(p.input.Operations) > 0 {
			p.input.Operations[0].Operation.Signature[0]++
		}
		return len(p.input.Operations) > 0
	}},
	{"uncertified source", func(p *streamProposal) bool {
		p.forgeSource(protocol.PartitionID(int(p.header.BodyHash[1]) % len(p.input.Arrivals)))
		return true
	}},
	{"derived field", func(p *streamProposal) bool {
		choice := p.header.BodyHash[1]
		p.alterBody = func(body *v4.Body) { forgeDerivedField(body, choice) }
		return len(p.input.Operations)+len(p.input.Checkpoints) > 0
	}},
}

// forgeStreamBatch makes one change, the same for every recipient of the proposal. It keeps to one kind during a term.
func (a *adversary) forgeStreamBatch(p *streamProposal) {
	forgeries := streamForgeries
	if a.simulation.scenario.usesAccountRules {
		forgeries = ruleForgeries
	}
	forgery := cmp.Or(a.forgery, &forgeries[int(p.header.Leadership.TermStart)%len(forgeries)])
	if forgery.apply(p) {
		a.simulation.counters[eventForgedStreamBatch]++
	} else {
		p.input = nil
	}
}

// alterArrivals passes alterMessages the first range with at least minCount messages, and reports whether there is one.
func (p *streamProposal) alterArrivals(minCount int, alterMessages func([]v4.Message)) bool {
	index := slices.IndexFunc(p.input.Arrivals, func(arrivals []v4.Message) bool { return len(arrivals) >= minCount })
	if index >= 0 {
		alterMessages(p.input.Arrivals[index])
	}
	return index >= 0
}

// getFrontiers returns the frontiers of what the partition has sent to peer and consumed from it.
func (p *streamProposal) getFrontiers(peer protocol.PartitionID) (sent, consumed accumulator.Frontier) {
	streams := p.shadow.Streams()
	delivery := streams.BuildDelivery(&protocol.Certificate{}, &v4.Congestion{}, peer, &stream.Request{Start: streams.States()[peer].Sent.Length})
	return delivery.Range.Start, delivery.Consumed
}

// forgeAck acknowledges every message to peer, and so would remove those that it has not consumed from all records.
func (p *streamProposal) forgeAck(peer protocol.PartitionID, height protocol.BatchHeight) (v4.Ack, v4.Prefix) {
	state := p.shadow.Streams().States()[peer]
	sent, _ := p.getFrontiers(peer)
	return v4.Ack{
		Partition: peer, Height: height, Length: state.Sent.Length, Bytes: state.Sent.Bytes, Peaks: sent.AppendNewPeaks(nil, state.Acked.Length),
	}, state.Sent
}

// forgeSource proves an invented credit and a forged ack through a header of peer that nobody has certified.
func (p *streamProposal) forgeSource(peer protocol.PartitionID) {
	network := p.shadow.simulation.network
	_, frontier := p.getFrontiers(peer)
	payer, recipient := findChain(network, peer), findChain(network, p.header.Partition)
	credit := v4.Message{BlockHeight: 1, Message: protocol.Message{
		Kind: protocol.MessageCredit, Sender: payer, Payer: payer, Recipient: recipient, Amount: 1, Sequence: protocol.Sequence(frontier.Length() + 1),
	}}
	frontier.AppendLeaf(computeLeaf(&credit))

	proof := stream.StateProof{Certificate: protocol.Certificate{Header: p.header, Phase: protocol.PhaseCommit}}
	source := &proof.Certificate.Header
	source.Partition, source.Height = peer, p.shadow.State().Peers[peer].Height+1
	source.CongestionHash = v4.Hash{}
	ack, consumed := p.forgeAck(peer, source.Height)
	proof.State = v4.StreamState{Sent: v4.Prefix{Length: frontier.Length(), Bytes: 1, Root: frontier.ComputeRoot()}, Consumed: consumed}
	source.MessagesRoot, proof.Path = proveStreamState(network, p.header.Partition, proof.State)

	clear(p.input.Arrivals)
	p.input.Acks, p.input.Arrivals[peer] = []v4.Ack{ack}, []v4.Message{credit}
	const emptyCover = 0
	p.evidence = append(proof.AppendTo(codec.AppendCount(nil, 1)), emptyCover, emptyCover)
}

// proveStreamState returns the messages root of a header that has state for peer, and its path.
func proveStreamState(network *protocol.Network, peer protocol.PartitionID, state v4.StreamState) (v4.Hash, merkle.RangeProof) {
	states := make([]v4.StreamState, network.PartitionCount)
	states[peer] = state
	return v4.ComputeStreamsRoot(states), merkle.ProveRange(v4.ComputeStreamLeaves(states), int(peer), int(peer)+1)
}

// findChain returns the lowest ID of partition id.
func findChain(network *protocol.Network, id protocol.PartitionID) (chain protocol.ChainID) {
	for network.PartitionOf(chain) != id {
		chain++
	}
	return chain
}

func forgeDerivedField(body *v4.Body, choice byte) {
	if len(body.Blocks) == 0 {
		return
	}
	switch block := &body.Blocks[0]; {
	case choice%4 == 0 && block.Checkpoint == v4.CheckpointWithRecord:
		block.Checkpoint, block.Unfinished = v4.CheckpointFlag, v4.UnfinishedRef{}
	case choice%4 <= 1 && len(block.Consumed) > 0 && block.Consumed[0].Action == v4.ActionAccept:
		block.Consumed[0].Action = v4.ActionRefund
	case choice%4 <= 2 && len(body.Outgoing) > 0:
		body.Outgoing[0].Start++
	default:
		block.StateHash[0]++
	}
}
