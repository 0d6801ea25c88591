package v4

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Body is the content of a batch, in the order in which it applies.
type Body struct {
	// Acks, Incoming and Outgoing each have at most one element per partition, in partition order.
	Acks []Ack
	// Incoming holds the ranges that arrive. Each of their messages is in one block or in Parked.
	Incoming []Range
	// Blocks holds at most one block per chain, in chain order.
	Blocks []Block
	// Parked holds the arrivals that enter the inbox, by source partition and then sequence.
	Parked []Message
	// Outgoing holds the positions of the messages that Blocks send, so that a reader of one batch can number them.
	Outgoing []Range
	// EpochChange switches the partition to the next epoch after this batch.
	EpochChange *protocol.EpochChange
}

// FindBlock returns the index in b.Blocks of the block of chain.
func (b *Body) FindBlock(chain protocol.ChainID) (index int, found bool) {
	return slices.BinarySearchFunc(b.Blocks, chain, func(block Block, chain protocol.ChainID) int {
		return cmp.Compare(block.Chain, chain)
	})
}

// AppendOutgoing appends the messages that the blocks of b send, with their sequences. b must be certified or executed.
func (b *Body) AppendOutgoing(messages []Message, parameters *protocol.Parameters) []Message {
	start := len(messages)
	for index := range b.Blocks {
		messages = b.Blocks[index].AppendOutgoing(messages)
	}
	lengths := b.listStartLengths()
	lengths.assignSequences(messages[start:], parameters)
	return messages
}

// IterateOutgoing yields each block with its part of AppendOutgoing, which is valid until the next block.
func (b *Body) IterateOutgoing(parameters *protocol.Parameters) iter.Seq2[*Block, []Message] {
	return func(yield func(*Block, []Message) bool) {
		var messages []Message
		lengths := b.listStartLengths()
		for index := range b.Blocks {
			messages = b.Blocks[index].AppendOutgoing(messages[:0])
			lengths.assignSequences(messages, parameters)
			if !yield(&b.Blocks[index], messages) {
				return
			}
		}
	}
}

// streamLengths holds the length of the stream to each partition.
type streamLengths [protocol.MaxPartitions]uint64

func (b *Body) listStartLengths() (lengths streamLengths) {
	for _, outgoing := range b.Outgoing {
		lengths[outgoing.Partition] = outgoing.Start
	}
	return lengths
}

func (l *streamLengths) assignSequences(messages []Message, parameters *protocol.Parameters) {
	for index := range messages {
		length := &l[parameters.PartitionOf(messages[index].Recipient)]
		*length++
		messages[index].Sequence = protocol.Sequence(*length)
	}
}

// ListPayments resets list to the leaves of Header.PaymentsRoot for a header with the given Nonce.
func (b *Body) ListPayments(list *protocol.PaymentList, nonce protocol.Salt) {
	list.Reset(nonce)
	for blockIndex := range b.Blocks {
		block := &b.Blocks[blockIndex]
		for index := range block.Consumed {
			if consumed := &block.Consumed[index]; consumed.IsPayment() {
				list.AddEntry(protocol.PaymentEntry{
					LegID: consumed.GetLegID(), Kind: consumed.getEntryKind(), Chain: block.Chain, Height: block.Height,
				})
			}
		}
		for index := range block.Operations {
			executed := &block.Operations[index]
			list.AddLegs(&executed.Operation, executed.GetLegs(), executed.Result, &executed.FirstID, block.Height)
		}
	}
}

func (c *Consumed) getEntryKind() protocol.EntryKind {
	switch {
	case c.Kind == protocol.MessageRefund:
		return protocol.EntryRefundReceived
	case c.Action == ActionForward:
		return protocol.EntryForwarded
	case c.Action == ActionRefund:
		return protocol.EntryRefundSent
	}
	return protocol.EntryReceived
}

// Batch is a Body with its encoding and its hashes. The zero Batch is ready for Decode or Encode,
// which reuse its memory and so invalidate its earlier content.
type Batch struct {
	Body
	Encoded  []byte
	BodyHash Hash
	// BlockHashes has one element for each of Blocks.
	BlockHashes []Hash
	BlocksRoot  Hash

	memory blockMemory
}

// Encoded sizes that only choose the capacities of buffers.
const minBlockBytes, typicalPaymentBytes = 44, 192

// Encode sets the other fields of b from b.Body. It appends the encoding to buffer, which must be empty.
func (b *Batch) Encode(buffer []byte) {
	blockHashes := multihash.NewQueue(b.BlockHashes[:0])
	buffer = codec.AppendCount(codec.AppendList(codec.AppendList(buffer, b.Acks), b.Incoming), len(b.Blocks))
	for index := range b.Blocks {
		start := len(buffer)
		buffer = b.Blocks[index].AppendTo(buffer)
		queueBlockHash(&blockHashes, buffer[start:])
	}
	buffer = codec.AppendList(codec.AppendList(buffer, b.Parked), b.Outgoing)
	b.computeRoots(codec.AppendOptional(buffer, b.EpochChange), blockHashes.Finish())
}

// Decode sets b to the encoded body of a batch of partition, which it then aliases, and
// checks its structure. The error wraps protocol.ErrInvalidBody.
func (b *Batch) Decode(parameters *protocol.Parameters, partition protocol.PartitionID, encoded []byte) error {
	blockHashes := multihash.NewQueue(b.BlockHashes[:0])
	err := b.decodeBody(parameters, partition, encoded, &blockHashes)
	if b.BlockHashes = blockHashes.Finish(); err == nil {
		b.computeRoots(encoded, b.BlockHashes)
	}
	return err
}

// DecodeWithoutHashes is Decode, except that it sets only b.Body.
func (b *Batch) DecodeWithoutHashes(parameters *protocol.Parameters, partition protocol.PartitionID, encoded []byte) error {
	return b.decodeBody(parameters, partition, encoded, nil)
}

// decodeBody adds each block to blockHashes, unless that is nil.
func (b *Batch) decodeBody(parameters *protocol.Parameters, partition protocol.PartitionID, encoded []byte, blockHashes *multihash.Queue[Hash]) error {
	if len(encoded) > protocol.MaxBodyBytes {
		return fmt.Errorf("%w: it has %d bytes, expected at most %d", protocol.ErrInvalidBody, len(encoded), protocol.MaxBodyBytes)
	}
	b.memory.consumed.Reserve(len(encoded) / typicalPaymentBytes * 3 / 2)
	b.memory.operations.Reserve(len(encoded) / typicalPaymentBytes * 3 / 2)
	b.memory.legs.Reserve(len(encoded) / typicalPaymentBytes * 3 / 2)
	b.memory.subscribers.Reset()

	reader := codec.NewReader(encoded)
	b.Acks = codec.ReadList[Ack](reader, parameters.PartitionCount)
	b.Incoming = codec.ReadList[Range](reader, parameters.PartitionCount)
	count := reader.ReadCount(protocol.MaxListItems)
	b.Blocks = slices.Grow(b.Blocks[:0], min(count, reader.Remaining()/minBlockBytes))
	for ; count > 0 && reader.Err() == nil; count-- {
		start := reader.Offset()
		b.Blocks = append(b.Blocks, Block{})
		if b.Blocks[len(b.Blocks)-1].decodeWithMemory(reader, &b.memory); reader.Err() == nil && blockHashes != nil {
			queueBlockHash(blockHashes, reader.SliceFrom(start))
		}
	}
	b.Parked = codec.ReadList[Message](reader, protocol.MaxListItems)
	b.Outgoing = codec.ReadList[Range](reader, parameters.PartitionCount)
	b.EpochChange = codec.ReadOptional[protocol.EpochChange](reader)
	if err := cmp.Or(reader.Finish(), b.checkOrder(parameters, partition)); err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrInvalidBody, err)
	}
	return nil
}

func queueBlockHash(queue *multihash.Queue[Hash], encodedBlock []byte) {
	queue.AddMessage(append(append(queue.StartMessage(), tagBlock), encodedBlock...))
}

func (b *Batch) computeRoots(encoded []byte, blockHashes []Hash) {
	if last := len(b.Blocks) - 1; last >= 0 && b.Blocks[last].Chain == protocol.AdminChain {
		blockHashes[last] = b.Blocks[last].ComputeHash()
	}
	b.Encoded, b.BodyHash = encoded, protocol.ComputeBodyHash(encoded)
	b.BlockHashes, b.BlocksRoot = blockHashes, merkle.ComputeListRoot(blockHashes)
}

func (b *Body) checkOrder(parameters *protocol.Parameters, partition protocol.PartitionID) error {
	for index := range b.Blocks {
		switch chain := b.Blocks[index].Chain; {
		case index > 0 && b.Blocks[index-1].Chain >= chain:
			return fmt.Errorf("chain %d follows chain %d", chain, b.Blocks[index-1].Chain)
		case parameters.PartitionOf(chain) != partition:
			return fmt.Errorf("chain %d is not in partition %d", chain, partition)
		}
	}
	for index := range b.Parked {
		switch message := &b.Parked[index]; {
		case index > 0 && CompareArrivals(parameters, &b.Parked[index-1], message) >= 0:
			return fmt.Errorf("parked message %d is out of order", index)
		case parameters.PartitionOf(message.Recipient) != partition:
			return fmt.Errorf("recipient %d of a parked message is not in partition %d", message.Recipient, partition)
		}
	}
	getRangePartition := func(r *Range) protocol.PartitionID { return r.Partition }
	return cmp.Or(
		checkPartitionOrder("acks", b.Acks, parameters, func(a *Ack) protocol.PartitionID { return a.Partition }),
		checkPartitionOrder("incoming ranges", b.Incoming, parameters, getRangePartition),
		checkPartitionOrder("outgoing ranges", b.Outgoing, parameters, getRangePartition))
}

// CompareArrivals orders the messages to one partition by source partition, then by sequence.
func CompareArrivals(parameters *protocol.Parameters, a, b *Message) int {
	return cmp.Or(cmp.Compare(parameters.PartitionOf(a.Sender), parameters.PartitionOf(b.Sender)),
		cmp.Compare(a.Sequence, b.Sequence))
}

func checkPartitionOrder[T any](
	name string, items []T, parameters *protocol.Parameters, getPartition func(*T) protocol.PartitionID,
) error {
	for index := range items {
		partition := getPartition(&items[index])
		if int(partition) >= parameters.PartitionCount || index > 0 && getPartition(&items[index-1]) >= partition {
			return fmt.Errorf("partition %d is unknown or out of order in the %s", partition, name)
		}
	}
	return nil
}

// CheckHeader reports whether header commits to b. The error wraps protocol.ErrInvalidBody.
func (b *Batch) CheckHeader(header *protocol.Header) error {
	var field string
	switch {
	case header.ProtocolVersion != protocol.Version4:
		field = "protocol version"
	case b.BodyHash != header.BodyHash:
		field = "body hash"
	case b.BlocksRoot != header.BlocksRoot:
		field = "blocks root"
	case (b.EpochChange != nil) != header.SwitchesEpoch:
		field = "epoch switch"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s differs from header %d of partition %d", protocol.ErrInvalidBody, field, header.Height, header.Partition)
}

// ProveBlock returns the path from the hash of b.Blocks[index] to b.BlocksRoot.
func (b *Batch) ProveBlock(index int) merkle.RangeProof {
	return merkle.ProveRange(b.BlockHashes, index, index+1)
}

// ProveCommitteeChange returns the proof of the committee change that b applies, or nil. certificate certifies b.
func (b *Batch) ProveCommitteeChange(certificate *protocol.Certificate) *protocol.EpochChange {
	index, found := b.FindBlock(protocol.AdminChain)
	if !found {
		return nil
	}
	block := b.Blocks[index].ConvertAdminBlock()
	if block.FindCommitteeChange() == nil {
		return nil
	}
	return &protocol.EpochChange{Certificate: certificate, Block: block, Path: b.ProveBlock(index)}
}
