package protocol

import (
	"cmp"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The inputs of a body are what execution cannot derive. They are never hashed, signed or stored.
// Their encoding has four lists, and refers by index to the messages and acks that the evidence proves:
//
//  1. The indexes of the incoming acks.
//  2. For each block, the indexes of its consumed messages, and its operations.
//  3. The chains that get a checkpoint.
//  4. The emitted acks of channels of which the batch consumes nothing.

// Encoded sizes that only choose buffer capacities.
const typicalIndexBytes, typicalBlockInputBytes = 3, 96

// EncodeInputs returns the inputs of b. It returns nil if b has
// an EpochChange, or a consumed message or an incoming ack that proven lacks.
func (b *Body) EncodeInputs(proven []Bundle) []byte {
	if b.EpochChange != nil {
		return nil
	}
	messages, acks := listBundleItems(proven)
	// A message is identified by the ack that would cover exactly it.
	messageIndexes, ackIndexes := make(map[Ack]uint32, len(messages)), make(map[Ack]uint32, len(acks))
	for index, message := range messages {
		messageIndexes[Ack{message.Sender, message.Recipient, message.Sequence}] = uint32(index)
	}
	for index, ack := range acks {
		ackIndexes[*ack] = uint32(index)
	}
	encoded := make([]byte, 0, len(b.Blocks)*typicalBlockInputBytes+(len(b.IncomingAcks)+len(b.Checkpoints)+1)*typicalIndexBytes)
	encoded = codec.AppendCount(encoded, len(b.IncomingAcks))
	for _, ack := range b.IncomingAcks {
		index, found := ackIndexes[ack]
		if !found {
			return nil
		}
		encoded = codec.AppendUvarint(encoded, index)
	}
	isConsumed := make([]bool, len(messages))
	encoded = codec.AppendCount(encoded, len(b.Blocks))
	for blockIndex := range b.Blocks {
		block := &b.Blocks[blockIndex]
		encoded = codec.AppendCount(encoded, len(block.Consumed))
		for messageIndex := range block.Consumed {
			message := &block.Consumed[messageIndex]
			index, found := messageIndexes[Ack{message.Sender, message.Recipient, message.Sequence}]
			if !found {
				return nil
			}
			isConsumed[index] = true
			encoded = codec.AppendUvarint(encoded, index)
		}
		encoded = codec.AppendCount(encoded, len(block.Operations))
		for index := range block.Operations {
			encoded = block.Operations[index].Operation.AppendTo(encoded)
		}
	}
	encoded = codec.AppendCount(encoded, len(b.Checkpoints))
	for index := range b.Checkpoints {
		encoded = codec.AppendUvarint(encoded, b.Checkpoints[index].Chain)
	}
	var repeatedAcks []Ack
	for _, ack := range b.EmittedAcks {
		if index, found := messageIndexes[ack]; !found || !isConsumed[index] {
			repeatedAcks = append(repeatedAcks, ack)
		}
	}
	return codec.AppendList(encoded, repeatedAcks)
}

func listBundleItems(bundles []Bundle) (messages []*Message, acks []*Ack) {
	var messageCount, ackCount int
	for _, bundle := range bundles {
		messageCount += len(bundle.Messages)
		ackCount += len(bundle.Acks)
	}
	messages, acks = make([]*Message, 0, messageCount), make([]*Ack, 0, ackCount)
	for _, bundle := range bundles {
		for index := range bundle.Messages {
			messages = append(messages, &bundle.Messages[index])
		}
		for index := range bundle.Acks {
			acks = append(acks, &bundle.Acks[index])
		}
	}
	return messages, acks
}

// newIndexDecoder returns a function that reads an index and copies that element of
// proven. It fails after len(proven) calls, so repeated indexes cannot multiply memory use.
func newIndexDecoder[T any](reader *codec.Reader, proven []*T) func(*T) {
	readCount := 0
	return func(item *T) {
		readCount++
		if index := reader.ReadUvarint(); index < uint64(len(proven)) && readCount <= len(proven) {
			*item = *proven[index]
		} else {
			reader.Failf("reference %d has index %d, but the evidence proves %d items", readCount, index, len(proven))
		}
	}
}

// DecodeInputs reads a result of EncodeInputs into a body that execution must complete. Its blocks have only
// Chain, Consumed and the operations, and EmittedAcks lacks those that the blocks cause. It aliases the arguments.
func DecodeInputs(network *Network, partition PartitionID, encoded []byte, proven []Bundle) (*Body, error) {
	var decoder BlockDecoder
	reader := codec.NewReader(encoded)
	messages, acks := listBundleItems(proven)
	decodeMessage := newIndexDecoder(reader, messages)
	decodeOperation := func(executed *ExecutedOperation) { executed.Operation.decodeWithArena(reader, &decoder.legs) }
	body := &Body{IncomingAcks: codec.ReadListFunc(reader, MaxListItems, newIndexDecoder(reader, acks))}
	body.Blocks = codec.ReadListFunc(reader, MaxListItems, func(block *Block) {
		block.Consumed = decoder.messages.ReadList(reader, MaxBlockConsumed, decodeMessage)
		block.Operations = decoder.operations.ReadList(reader, MaxBlockOperations, decodeOperation)
		switch {
		case len(block.Consumed) > 0:
			block.Chain = block.Consumed[0].Recipient
		case len(block.Operations) > 0:
			block.Chain = block.Operations[0].Operation.Chain
		default:
			reader.Failf("a block has no messages and no operations")
		}
	})
	body.Checkpoints = codec.ReadListFunc(reader, MaxListItems, func(block *Block) { block.Chain = ChainID(reader.ReadUvarint()) })
	body.EmittedAcks = codec.ReadList[Ack](reader, MaxListItems)
	err := cmp.Or(reader.Finish(), checkBlockChains(network, partition, body.Blocks),
		checkBlockChains(network, partition, body.Checkpoints), body.checkAcks(network, partition))
	if err != nil {
		return nil, fmt.Errorf("%w: inputs: %w", ErrInvalidBody, err)
	}
	return body, nil
}

// SummarizeRebuilt is Summarize for a completed result of DecodeInputs, whose blocks have blockHashes
// and encode to blockBytes in total. It fails if DecodeBody would refuse the encoding.
func (b *Body) SummarizeRebuilt(network *Network, partition PartitionID, blockHashes []Hash, blockBytes int) (*Summary, error) {
	encoded := make([]byte, 0, blockBytes+(len(b.IncomingAcks)+len(b.EmittedAcks)+1)*typicalAckBytes)
	encoded = codec.AppendList(encoded, b.IncomingAcks)
	encoded = codec.AppendList(codec.AppendList(encoded, b.Blocks), b.Checkpoints)
	encoded = codec.AppendOptional(codec.AppendList(encoded, b.EmittedAcks), b.EpochChange)
	err := cmp.Or(checkLength("body", len(encoded), 1, MaxBodyBytes), b.checkAcks(network, partition))
	if len(b.EmittedAcks) > MaxListItems {
		err = fmt.Errorf("body emits %d acks, expected at most %d", len(b.EmittedAcks), MaxListItems)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidBody, err)
	}
	return b.computeRoots(network, encoded, blockHashes), nil
}
