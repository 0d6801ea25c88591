package protocol

import (
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Result is the outcome of an operation: applied, or the reason it was declined.
type Result uint8

// The results. Every one is final.
const (
	ResultApplied Result = iota + 1
	ResultInsufficientFunds
	ResultAlreadyOpen
	ResultEpochMismatch
	ResultQuotaExceeded
	// The remaining results exist from Version4 on.
	ResultChainFrozen
	ResultChainClosed
	// ResultHoldExpired means that the deadline of a new hold had already passed.
	ResultHoldExpired
	// ResultHoldExceeded means that the amounts of a capture do not fit the hold's legs.
	ResultHoldExceeded
	ResultNoRecovery
	// ResultRepeated means that an earlier operation with the same idempotency key and fields was applied.
	ResultRepeated
	// ResultKeyConflict means that an earlier operation with the same idempotency key had other fields.
	ResultKeyConflict
)

var resultNames = []string{
	"", "applied", "insufficient_funds", "already_open", "epoch_mismatch", "quota_exceeded",
	"chain_frozen", "chain_closed", "hold_expired", "hold_exceeded", "no_recovery", "repeated", "key_conflict",
}

// IsValid reports whether r is one of the results.
func (r Result) IsValid() bool { return r != 0 && int(r) < len(resultNames) }

// NamesFirstOperation reports whether r comes with the ID of the operation that has used the idempotency key.
func (r Result) NamesFirstOperation() bool { return r == ResultRepeated || r == ResultKeyConflict }

func (r Result) String() string { return formatEnum(resultNames, r) }

// ExecutedOperation is an operation in a block.
type ExecutedOperation struct {
	Operation Operation
	Result    Result
	// Effects is nil before Version4, and for an operation that has none.
	Effects *Effects
}

// AppendTo implements codec.Encoder.
func (e *ExecutedOperation) AppendTo(buffer []byte) []byte {
	return append(e.Operation.AppendTo(buffer), byte(e.Result))
}

func (e *ExecutedOperation) decodeWithArena(reader *codec.Reader, legs *codec.Arena[Leg]) {
	e.Operation.decodeWithArena(reader, legs)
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
// Before Version4, a checkpoint block has neither.
type Block struct {
	// Original, unless it is nil, is the certified block from which the other fields are derived. It gives the encoding and the hash.
	Original OriginalBlock

	Consumed   []Message
	Operations []ExecutedOperation
	Outgoing   []Message
	Checkpoint *Checkpoint
	Chain      ChainID
	Height     BlockHeight
	// Previous is the hash of the previous block. In a block with an Original, only a prefix of it is set.
	Previous Hash
	// PreviousBatch is the height of the batch that holds the previous block.
	PreviousBatch BatchHeight
	StateHash     Hash
}

// ComputeHash returns the block's leaf in a header's BlocksRoot.
func (b *Block) ComputeHash() Hash {
	if b.Original != nil {
		return b.Original.ComputeHash()
	}
	return ComputeBlockHash(b.appendFields(make([]byte, 0, 512)))
}

// AppendTo implements codec.Encoder.
func (b *Block) AppendTo(buffer []byte) []byte {
	if b.Original != nil {
		return b.Original.AppendTo(buffer)
	}
	return b.appendFields(buffer)
}

// appendFields avoids the generic list helpers, which would move the buffer of ComputeHash to the heap.
func (b *Block) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, b.Chain), b.Height)
	buffer = codec.AppendUvarint(append(buffer, b.Previous[:]...), b.PreviousBatch)
	buffer = append(buffer, b.StateHash[:]...)
	buffer = codec.AppendBool(buffer, b.Checkpoint != nil)
	if b.Checkpoint != nil {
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
func (b *Block) Decode(reader *codec.Reader) { new(BlockDecoder).decodeInto(reader, b) }

// BlockDecoder decodes many blocks with few allocations. The zero BlockDecoder is ready to use.
type BlockDecoder struct {
	messages    codec.Arena[Message]
	operations  codec.Arena[ExecutedOperation]
	legs        codec.Arena[Leg]
	checkpoints codec.Arena[Checkpoint]
	block       Block
}

// DecodeTemporary returns the next block of reader. It is valid until the next call.
func (d *BlockDecoder) DecodeTemporary(reader *codec.Reader) *Block {
	d.messages.Reset()
	d.operations.Reset()
	d.legs.Reset()
	d.checkpoints.Reset()
	d.block = Block{}
	d.decodeInto(reader, &d.block)
	return &d.block
}

func (d *BlockDecoder) decodeInto(reader *codec.Reader, b *Block) {
	b.Chain = ChainID(reader.ReadUvarint())
	b.Height = BlockHeight(reader.ReadUvarint())
	reader.ReadFixed(b.Previous[:])
	b.PreviousBatch = BatchHeight(reader.ReadUvarint())
	reader.ReadFixed(b.StateHash[:])
	// An optional value has the encoding of a list with at most one element.
	if checkpoints := d.checkpoints.ReadList(reader, 1, func(checkpoint *Checkpoint) { checkpoint.Decode(reader) }); checkpoints != nil {
		b.Checkpoint = &checkpoints[0]
		return
	}
	decodeMessage := func(message *Message) { message.Decode(reader) }
	b.Consumed = d.messages.ReadList(reader, MaxBlockConsumed, decodeMessage)
	b.Operations = d.operations.ReadList(reader, MaxBlockOperations, func(operation *ExecutedOperation) { operation.decodeWithArena(reader, &d.legs) })
	b.Outgoing = d.messages.ReadList(reader, MaxBlockOutgoing, decodeMessage)
}
