package v4

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// CheckpointForm says whether a block is a checkpoint, and how it gives its unfinished record.
type CheckpointForm uint8

// The forms.
const (
	NoCheckpoint CheckpointForm = iota
	// CheckpointFlag means that the record has exactly the messages that this block sends, which may be none.
	CheckpointFlag
	// CheckpointWithRecord means that the record also has messages of earlier blocks, and that Block.Unfinished commits to it.
	CheckpointWithRecord
)

// Block is one step of a chain: it consumes messages, then executes operations. Any block
// can be a checkpoint, and one without inputs must be.
//
// A Block of Height 0 is no step of a chain. It holds the messages that the partition has
// refunded or ignored because Chain is not open, and has no other field.
type Block struct {
	Consumed   []Consumed
	Operations []Executed
	Chain      protocol.ChainID
	Height     protocol.BlockHeight
	// PreviousBatch is the height of the batch that holds the previous block, and Previous is TruncateParentHash of that block's hash.
	PreviousBatch protocol.BatchHeight
	Previous      Hash
	StateHash     Hash
	Unfinished    UnfinishedRef
	// CongestedSubscriber, if HasCongestedSubscriber, is the chain's lowest subscriber that is a congested recipient.
	CongestedSubscriber    protocol.ChainID
	HasCongestedSubscriber bool
	Checkpoint             CheckpointForm
}

// The bits of a block's flags byte. A field without its bit is zero and omitted.
const (
	CheckpointFormMask      = 0x03
	FlagConsumed            = 0x04
	FlagOperations          = 0x08
	FlagCongestedSubscriber = 0x10
)

// ParentPrefixBytes is the part of the previous block's hash that a block holds. The headers' parent hashes authenticate
// the order of blocks. The prefix only lets a stream's cursor, which holds as many bytes, detect a discarded history.
const ParentPrefixBytes = 8

// CountParentBytes returns the encoded length of Block.Previous for chain. A block of the admin chain has the form of the earlier versions.
func CountParentBytes(chain protocol.ChainID) int {
	if chain == protocol.AdminChain {
		return len(Hash{})
	}
	return ParentPrefixBytes
}

// TruncateParentHash returns Block.Previous for the block of chain that follows the one with parentHash.
func TruncateParentHash(chain protocol.ChainID, parentHash Hash) Hash {
	clear(parentHash[CountParentBytes(chain):])
	return parentHash
}

// IsUnopened reports whether b stands for a chain that is not open.
func (b *Block) IsUnopened() bool { return b.Height == 0 }

// IsCheckpoint reports whether b becomes its chain's entry in the manifest.
func (b *Block) IsCheckpoint() bool { return b.Checkpoint != NoCheckpoint }

// AppendOutgoing appends the messages that b sends, in their order. They have no Sequence yet.
func (b *Block) AppendOutgoing(messages []Message) []Message {
	for index := range b.Consumed {
		messages = b.Consumed[index].AppendOutgoing(messages, b.Height)
	}
	for index := range b.Operations {
		messages = b.Operations[index].AppendOutgoing(messages, b.Height)
	}
	return messages
}

// ComputeHash returns the block's leaf in a header's BlocksRoot.
func (b *Block) ComputeHash() Hash {
	if b.Chain == protocol.AdminChain {
		return b.ConvertAdminBlock().ComputeHash()
	}
	return merkle.ComputeHash(b.AppendTo([]byte{tagBlock}))
}

// ComputeBlockHash is ComputeHash for the encoding of a block that is not of the admin chain.
func ComputeBlockHash(encoded []byte) Hash {
	return merkle.ComputeHash(append(append(make([]byte, 0, 512), tagBlock), encoded...))
}

// ConvertAdminBlock returns the form in which a block of the admin chain is hashed. It is that of
// the earlier versions, so that one kind of proof, protocol.EpochChange, links all epochs.
func (b *Block) ConvertAdminBlock() *protocol.Block {
	converted := &protocol.Block{
		Chain: b.Chain, Height: b.Height, Previous: b.Previous, PreviousBatch: b.PreviousBatch, StateHash: b.StateHash,
	}
	for index := range b.Operations {
		executed := &b.Operations[index]
		converted.Operations = append(converted.Operations,
			protocol.ExecutedOperation{Operation: executed.Operation, Result: executed.Result})
	}
	return converted
}

func (b *Block) computeFlags() byte {
	flags := byte(b.Checkpoint)
	if len(b.Consumed) > 0 {
		flags |= FlagConsumed
	}
	if len(b.Operations) > 0 {
		flags |= FlagOperations
	}
	if b.HasCongestedSubscriber {
		flags |= FlagCongestedSubscriber
	}
	return flags
}

// AppendTo implements codec.Encoder.
func (b *Block) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, b.Chain), b.Height)
	if !b.IsUnopened() {
		buffer = append(codec.AppendUvarint(buffer, b.PreviousBatch), b.Previous[:CountParentBytes(b.Chain)]...)
		buffer = append(buffer, b.StateHash[:]...)
	}
	buffer = append(buffer, b.computeFlags())
	if len(b.Consumed) > 0 {
		buffer = codec.AppendCount(buffer, len(b.Consumed))
		for index := range b.Consumed {
			buffer = b.Consumed[index].appendInBlock(buffer)
		}
	}
	if len(b.Operations) > 0 {
		buffer = codec.AppendCount(buffer, len(b.Operations))
		for index := range b.Operations {
			buffer = b.Operations[index].appendInBlock(buffer)
		}
	}
	if b.HasCongestedSubscriber {
		buffer = codec.AppendUvarint(buffer, b.CongestedSubscriber)
	}
	if b.Checkpoint == CheckpointWithRecord {
		buffer = b.Unfinished.AppendTo(buffer)
	}
	return buffer
}

// Decode reads a value written by AppendTo. b aliases the input.
func (b *Block) Decode(reader *codec.Reader) { b.decodeWithMemory(reader, new(blockMemory)) }

// blockMemory supplies the lists of many blocks.
type blockMemory struct {
	consumed    codec.Arena[Consumed]
	operations  codec.Arena[Executed]
	legs        codec.Arena[protocol.Leg]
	subscribers codec.Arena[protocol.ChainID]
}

func (m *blockMemory) readSubscribers(reader *codec.Reader) []protocol.ChainID {
	subscribers := readChainSet(reader, protocol.MaxSubscribers, &m.subscribers)
	if len(subscribers) == 0 {
		reader.Failf("a flagged list of subscribers is empty")
	}
	return subscribers
}

// readChainSet reads at most limit strictly ascending IDs that codec.AppendUvarints has written.
func readChainSet(reader *codec.Reader, limit int, arena *codec.Arena[protocol.ChainID]) []protocol.ChainID {
	ids := arena.ReadList(reader, limit, func(id *protocol.ChainID) { *id = protocol.ChainID(reader.ReadUvarint()) })
	for index := 1; index < len(ids); index++ {
		if ids[index-1] >= ids[index] {
			reader.Failf("chain %d follows chain %d in a set", ids[index], ids[index-1])
		}
	}
	return ids
}

// decodeWithMemory needs a zero b.
func (b *Block) decodeWithMemory(reader *codec.Reader, memory *blockMemory) {
	b.Chain = protocol.ChainID(reader.ReadUvarint())
	b.Height = protocol.BlockHeight(reader.ReadUvarint())
	if !b.IsUnopened() {
		b.PreviousBatch = protocol.BatchHeight(reader.ReadUvarint())
		reader.ReadFixed(b.Previous[:CountParentBytes(b.Chain)])
		reader.ReadFixed(b.StateHash[:])
	}
	flags := reader.ReadUint8()
	if flags&FlagConsumed != 0 {
		b.Consumed = memory.consumed.ReadList(reader, protocol.MaxBlockConsumed,
			func(consumed *Consumed) { consumed.decodeInBlock(reader, b.Chain, memory) })
	}
	if flags&FlagOperations != 0 {
		b.Operations = memory.operations.ReadList(reader, protocol.MaxBlockOperations,
			func(executed *Executed) { executed.decodeInBlock(reader, b.Chain, memory) })
	}
	if b.HasCongestedSubscriber = flags&FlagCongestedSubscriber != 0; b.HasCongestedSubscriber {
		b.CongestedSubscriber = protocol.ChainID(reader.ReadUvarint())
	}
	if b.Checkpoint = CheckpointForm(flags & CheckpointFormMask); b.Checkpoint == CheckpointWithRecord {
		b.Unfinished.Decode(reader)
	}
	if flags != b.computeFlags() || !b.isWellFormed() {
		reader.Failf("block %d of chain %d has flags %#x, which do not match its fields", b.Height, b.Chain, flags)
	}
}

func (b *Block) isWellFormed() bool {
	switch {
	case b.IsUnopened():
		for index := range b.Consumed {
			if action := b.Consumed[index].Action; action != ActionRefund && action != ActionIgnore {
				return false
			}
		}
		return b.computeFlags() == FlagConsumed && b.Chain != protocol.AdminChain
	case b.Chain == protocol.AdminChain && b.computeFlags()&^(FlagOperations|byte(CheckpointFlag)) != 0:
		return false // Its hash would not cover the other fields.
	case b.Checkpoint == NoCheckpoint:
		return len(b.Consumed)+len(b.Operations) > 0
	}
	return b.Checkpoint == CheckpointFlag || b.Checkpoint == CheckpointWithRecord && b.Unfinished.Count > 0
}
