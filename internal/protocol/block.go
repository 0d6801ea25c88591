package protocol

import (
	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/merkle"
)

// Result is the outcome of an operation: applied, or the reason it was declined.
type Result uint8

// The results. Every one is final.
const (
	ResultApplied Result = iota + 1
	ResultInsufficientFunds
	ResultAlreadyOpen
	ResultEpochMismatch
)

var resultNames = []string{"", "applied", "insufficient_funds", "already_open", "epoch_mismatch"}

func (r Result) String() string { return formatEnum(resultNames, r) }

// ExecutedOperation is an operation in a block.
type ExecutedOperation struct {
	Operation Operation
	Result    Result
}

// AppendTo implements codec.Encoder.
func (e *ExecutedOperation) AppendTo(buffer []byte) []byte {
	return append(e.Operation.AppendTo(buffer), byte(e.Result))
}

// Decode reads a value written by AppendTo.
func (e *ExecutedOperation) Decode(reader *codec.Reader) {
	e.Operation.Decode(reader)
	e.Result = readEnum[Result](reader, resultNames)
}

// Checkpoint is what a checkpoint block certifies beside the state hash.
type Checkpoint struct {
	// Unfinished is the root of the unfinished record, a map with OutboxLayout.
	Unfinished merkle.Ref
	// SnapshotBytes is the size by which a joiner plans its download.
	SnapshotBytes uint64
}

// AppendTo implements codec.Encoder.
func (c *Checkpoint) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(c.Unfinished.AppendTo(buffer), c.SnapshotBytes)
}

// Decode reads a value written by AppendTo.
func (c *Checkpoint) Decode(reader *codec.Reader) {
	c.Unfinished.Decode(reader)
	c.SnapshotBytes = reader.ReadUvarint()
}

// Block is one step of a chain: it consumes messages, then executes operations.
// A checkpoint block has neither.
type Block struct {
	Consumed   []Message
	Operations []ExecutedOperation
	Outgoing   []Message
	Checkpoint *Checkpoint
	Chain      ChainID
	Height     BlockHeight
	Previous   Hash
	// PreviousBatch is the height of the batch that holds the previous block.
	PreviousBatch BatchHeight
	StateHash     Hash
}

// ComputeHash returns the block's leaf in a header's BlocksRoot.
func (b *Block) ComputeHash() Hash { return computeHash(domainBlock, b.AppendTo(make([]byte, 0, 512))) }

// AppendTo implements codec.Encoder. It avoids the generic list helpers, which
// would move the buffer of ComputeHash to the heap.
func (b *Block) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, b.Chain), b.Height)
	buffer = codec.AppendUvarint(append(buffer, b.Previous[:]...), b.PreviousBatch)
	buffer = append(buffer, b.StateHash[:]...)
	if buffer = codec.AppendBool(buffer, b.Checkpoint != nil); b.Checkpoint != nil {
		return b.Checkpoint.AppendTo(buffer)
	}
	buffer = codec.AppendCount(appendMessages(buffer, b.Consumed), len(b.Operations))
	for index := range b.Operations {
		buffer = b.Operations[index].AppendTo(buffer)
	}
	return appendMessages(buffer, b.Outgoing)
}

func appendMessages(buffer []byte, messages []Message) []byte {
	buffer = codec.AppendCount(buffer, len(messages))
	for index := range messages {
		buffer = messages[index].AppendTo(buffer)
	}
	return buffer
}

// Decode reads a value written by AppendTo.
func (b *Block) Decode(reader *codec.Reader) {
	b.decodeHeader(reader)
	if b.Checkpoint = codec.ReadOptional[Checkpoint](reader); b.Checkpoint != nil {
		return
	}
	b.Consumed = codec.ReadList[Message](reader, MaxBlockConsumed)
	b.Operations = codec.ReadList[ExecutedOperation](reader, MaxBlockOperations)
	b.Outgoing = codec.ReadList[Message](reader, MaxBlockOutgoing)
}

// skipBlock consumes what Block.Decode would, without allocating its lists.
func skipBlock(reader *codec.Reader) {
	if new(Block).decodeHeader(reader); reader.ReadBool() {
		new(Checkpoint).Decode(reader)
		return
	}
	for range reader.ReadCount(MaxBlockConsumed) {
		new(Message).Decode(reader)
	}
	for range reader.ReadCount(MaxBlockOperations) {
		new(ExecutedOperation).Decode(reader)
	}
	for range reader.ReadCount(MaxBlockOutgoing) {
		new(Message).Decode(reader)
	}
}

func (b *Block) decodeHeader(reader *codec.Reader) {
	b.Chain = ChainID(reader.ReadUvarint())
	b.Height = BlockHeight(reader.ReadUvarint())
	reader.ReadFixed(b.Previous[:])
	b.PreviousBatch = BatchHeight(reader.ReadUvarint())
	reader.ReadFixed(b.StateHash[:])
}
