package partition

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// CheckpointPlan is a leader's choice of checkpoints. It depends on when the node
// has started, so another node repeats a Build with the leader's plan.
type CheckpointPlan struct {
	// Chains get a checkpoint even without an input.
	Chains []protocol.ChainID
	// A covered chain whose latest block is in a batch up to QuietHeight gets one with its next block.
	QuietHeight protocol.BatchHeight
}

// PlanCheckpoints returns the plan with which Build completes an input without one, for a batch at timestamp.
func (p *Partition) PlanCheckpoints(input *Input, timestamp protocol.Timestamp) *CheckpointPlan {
	plan, limit := &CheckpointPlan{QuietHeight: p.schedule.older.height}, input.Limits.fillDefaults().Checkpoints
	addChain := func(chain protocol.ChainID) bool {
		if len(plan.Chains) < limit && !p.isSkipped(input, chain) {
			plan.Chains = append(plan.Chains, chain)
		}
		return len(plan.Chains) < limit
	}
	p.schedule.iterateDue(timestamp)(addChain)
	for _, chain := range input.Checkpoints {
		if p.config.Network.PartitionOf(chain) == p.config.Partition && !addChain(chain) {
			break
		}
	}
	return plan
}

// isSkipped reports whether chain gets no block.
func (p *Partition) isSkipped(input *Input, chain protocol.ChainID) bool {
	return p.chains.checkAvailable(chain) != nil || input.Skip != nil && input.Skip(chain)
}

// CanRepeatBuild reports whether Build gives the same batch on this node as on others that run every chain.
// The exception is the rotation over a recipient's parked senders. That follows the latest certified take,
// so a node that has just opened the inbox can differ until the recipient's next one.
func (p *Partition) CanRepeatBuild() bool { return p.CountUnavailable() == 0 && !p.streams.HasGap() }

// AppendDraft appends the arguments of a Build, except for the operations and the epoch's record. input must have no EpochChange.
func (p *Partition) AppendDraft(buffer []byte, header *protocol.Header, input *Input) []byte {
	buffer = codec.AppendInt64(codec.AppendUvarint(buffer, header.Epoch), header.Timestamp)
	buffer = codec.AppendInt64(append(buffer, header.Nonce[:]...), header.Generation)
	buffer = codec.AppendCount(codec.AppendList(buffer, input.Acks), len(input.Arrivals))
	for _, messages := range input.Arrivals {
		buffer = codec.AppendCount(buffer, len(messages))
		for index := range messages {
			buffer = messages[index].AppendContent(buffer)
		}
	}
	buffer = codec.AppendCount(buffer, len(input.StreamRoom))
	for _, room := range input.StreamRoom {
		buffer = codec.AppendCount(buffer, min(max(room, 0), maxStreamRoom))
	}
	buffer = codec.AppendCount(codec.AppendBool(buffer, input.ServesOldest), input.Limits.fillDefaults().Bytes)
	plan := p.PlanCheckpoints(input, header.Timestamp)
	return codec.AppendUvarint(codec.AppendUvarints(buffer, plan.Chains), plan.QuietHeight)
}

// maxStreamRoom is more room than one batch can use.
const maxStreamRoom = 2 * v4.MaxBatchMessages

// DecodeDraft returns the arguments with which Build repeats that of AppendDraft, once input has its Epoch and Operations.
// They alias encoded, and are safe for Build whatever that is.
func (p *Partition) DecodeDraft(encoded []byte) (*protocol.Header, *Input, error) {
	reader, partitionCount := codec.NewReader(encoded), p.config.Network.PartitionCount
	header := &protocol.Header{Network: p.config.Network.ID, Partition: p.config.Partition, Height: p.header.Height + 1}
	header.Epoch = codec.ReadUnsigned[protocol.Epoch](reader)
	header.Timestamp = protocol.Timestamp(reader.ReadInt64())
	reader.ReadFixed(header.Nonce[:])
	header.Generation = protocol.Generation(reader.ReadInt64())

	input := &Input{Acks: codec.ReadList[v4.Ack](reader, partitionCount), Plan: new(CheckpointPlan)}
	for index, ack := range input.Acks {
		if int(ack.Partition) >= partitionCount || index > 0 && input.Acks[index-1].Partition >= ack.Partition {
			reader.Failf("the ack of partition %d is unknown or out of order", ack.Partition)
		}
	}
	input.Arrivals = make([][]v4.Message, reader.ReadCount(partitionCount))
	for source := range input.Arrivals {
		input.Arrivals[source] = readArrivals(reader, p.streams.States()[source].Consumed.Length)
	}
	input.StreamRoom = codec.ReadListFunc(reader, partitionCount, func(room *int) { *room = int(min(reader.ReadUvarint(), maxStreamRoom)) })
	if count := len(input.StreamRoom); count != 0 && count != partitionCount {
		reader.Failf("the room of %d streams is listed, expected 0 or %d", count, partitionCount)
	}
	input.ServesOldest = reader.ReadBool()
	input.Limits.Bytes = int(min(reader.ReadUvarint(), maxInputBytes))
	input.Plan.Chains = codec.ReadUvarints[protocol.ChainID](reader, maxCheckpoints)
	input.Plan.QuietHeight = codec.ReadUnsigned[protocol.BatchHeight](reader)
	if err := reader.Finish(); err != nil {
		return nil, nil, newBatchError("draft: %w", err)
	}
	return header, input, nil
}

func readArrivals(reader *codec.Reader, consumedLength uint64) []v4.Message {
	messages := make([]v4.Message, reader.ReadCount(reader.Remaining()/len(protocol.OperationID{})))
	for index := 0; index < len(messages) && reader.Err() == nil; index++ {
		messages[index].Sequence = protocol.Sequence(consumedLength + uint64(index) + 1)
		messages[index].DecodeContent(reader)
	}
	return messages
}

// CheckBuiltBatch makes the checks of batch, the result of a Build, that a decoded body has passed before Execute.
// scratch supplies the memory.
func (p *Partition) CheckBuiltBatch(batch, scratch *v4.Batch) error {
	if err := scratch.DecodeWithoutHashes(&p.config.Network.Parameters, p.config.Partition, batch.Encoded); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBatch, err)
	}
	return nil
}
