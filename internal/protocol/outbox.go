package protocol

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// OutboxLayout is the layout of the map from recipient and sequence to OutboxEntry.
var OutboxLayout = merkle.Layout{KeySize: 16, PageBytes: 2048}

// OutboxEntry is an unacknowledged message and the block that sent it.
type OutboxEntry struct {
	Message     Message
	BlockHeight BlockHeight
	BlockHash   Hash
	BatchHeight BatchHeight
	Timestamp   Timestamp
}

// AppendTo implements codec.Encoder.
func (e *OutboxEntry) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUvarint(e.Message.AppendTo(buffer), e.BlockHeight), e.BlockHash[:]...)
	return codec.AppendInt64(codec.AppendUvarint(buffer, e.BatchHeight), e.Timestamp)
}

// Decode reads a value written by AppendTo.
func (e *OutboxEntry) Decode(reader *codec.Reader) {
	e.Message.Decode(reader)
	e.BlockHeight = BlockHeight(reader.ReadUvarint())
	reader.ReadFixed(e.BlockHash[:])
	e.BatchHeight = BatchHeight(reader.ReadUvarint())
	e.Timestamp = Timestamp(reader.ReadInt64())
}

// EncodeOutboxKey returns the outbox key of a message.
func EncodeOutboxKey(recipient ChainID, sequence Sequence) (key [16]byte) {
	binary.BigEndian.PutUint64(key[:], uint64(recipient))
	binary.BigEndian.PutUint64(key[8:], uint64(sequence))
	return key
}
