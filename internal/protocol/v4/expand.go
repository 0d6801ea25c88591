package v4

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// This file derives the form in which readers of history see the blocks of every version.

// Expand returns b with its outgoing messages, and retains it as the Original. The messages have no
// Sequence, because that depends on the other blocks of the batch. A checkpoint keeps its inputs.
func (b *Block) Expand() *protocol.Block {
	expanded := b.expandWithOutgoing(b.AppendOutgoing(nil))
	return &expanded
}

func (b *Block) expandWithOutgoing(outgoing []Message) protocol.Block {
	if b.Chain == protocol.AdminChain {
		return *b.ConvertAdminBlock()
	}
	expanded := protocol.Block{
		Chain: b.Chain, Height: b.Height, Previous: b.Previous, PreviousBatch: b.PreviousBatch, StateHash: b.StateHash,
		Original:   b,
		Consumed:   convertAll(b.Consumed, func(consumed *Consumed) protocol.Message { return consumed.Message.Message }),
		Outgoing:   convertAll(outgoing, func(message *Message) protocol.Message { return message.Message }),
		Operations: convertAll(b.Operations, (*Executed).expand),
	}
	switch b.Checkpoint {
	case CheckpointFlag:
		expanded.Checkpoint = &protocol.Checkpoint{Unfinished: merkle.Ref{Count: uint64(len(outgoing))}}
	case CheckpointWithRecord:
		expanded.Checkpoint = &protocol.Checkpoint{Unfinished: merkle.Ref{Count: b.Unfinished.Count, Hash: b.Unfinished.Root}}
	case NoCheckpoint:
	}
	return expanded
}

func (e *Executed) expand() protocol.ExecutedOperation {
	expanded := protocol.ExecutedOperation{Operation: e.Operation, Result: e.Result}
	if len(e.Payout) > 0 || e.RecoveryTime != 0 || e.Result.NamesFirstOperation() {
		expanded.Effects = &protocol.Effects{Payout: e.Payout, RecoveryTime: e.RecoveryTime, FirstID: e.FirstID}
	}
	return expanded
}

func convertAll[From, To any](values []From, convert func(*From) To) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index := range values {
		converted[index] = convert(&values[index])
	}
	return converted
}

// CountOutgoing returns the number of messages that b sends, without deriving them.
func (b *Block) CountOutgoing() (count int) {
	for index := range b.Consumed {
		if consumed := &b.Consumed[index]; consumed.Action == ActionForward || consumed.Action == ActionRefund {
			count += 1 + len(consumed.Subscribers)
		}
	}
	for index := range b.Operations {
		if executed := &b.Operations[index]; executed.Result == protocol.ResultApplied {
			count += len(executed.Subscribers) + len(executed.GetLegs())
			if executed.Operation.Kind == protocol.OperationSubscribe || executed.Operation.Kind == protocol.OperationUnsubscribe {
				count++
			}
		}
	}
	return count
}

// Expand is Block.Expand for a certified or executed batch, whose outgoing messages do get their Sequence. All blocks are in
// Body.Blocks, also the checkpoints and those of height 0. The body has no acks, and the summary no bundles and no MessagesRoot.
func (b *Batch) Expand(parameters *protocol.Parameters) (*protocol.Body, *protocol.Summary) {
	body := &protocol.Body{Blocks: make([]protocol.Block, len(b.Blocks)), EpochChange: b.EpochChange, Original: b}
	index := 0
	for block, outgoing := range b.IterateOutgoing(parameters) {
		body.Blocks[index] = block.expandWithOutgoing(outgoing)
		index++
	}
	return body, &protocol.Summary{
		Encoded: b.Encoded, BodyHash: b.BodyHash, BlockHashes: b.BlockHashes, BlocksRoot: b.BlocksRoot, SwitchesEpoch: b.EpochChange != nil,
	}
}

// FindOriginal returns the Batch from which Expand has derived body, or nil if body is of an earlier version.
func FindOriginal(body *protocol.Body) *Batch {
	original, _ := body.Original.(*Batch)
	return original
}

// ListSources implements protocol.OriginalBody.
func (b *Batch) ListSources(parameters *protocol.Parameters) (arrivals []protocol.Message, acks []protocol.StreamAck) {
	starts := map[protocol.PartitionID]uint64{}
	for _, incoming := range b.Incoming {
		starts[incoming.Partition] = incoming.Start
	}
	for index := range b.Blocks {
		for _, consumed := range b.Blocks[index].Consumed {
			if start, hasRange := starts[parameters.PartitionOf(consumed.Sender)]; hasRange && uint64(consumed.Sequence) > start {
				arrivals = append(arrivals, consumed.Message.Message)
			}
		}
	}
	for index := range b.Parked {
		arrivals = append(arrivals, b.Parked[index].Message)
	}
	for index := range b.Acks {
		ack := &b.Acks[index]
		acks = append(acks, protocol.StreamAck{Partition: ack.Partition, Height: ack.Height, Length: protocol.Sequence(ack.Length)})
	}
	return arrivals, acks
}
