package v4

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Message is one element of the stream from the partition of Sender to that of Recipient.
// Sequence is its position in that stream, from 1, so a prefix of length n has sequences 1 to n.
type Message struct {
	protocol.Message
	// BlockHeight is the height of the sender's block. It is 0 in a refund that the partition
	// has sent for an unopened chain.
	BlockHeight protocol.BlockHeight
}

// The bits of the byte that starts a message's fields. A field without its bit is omitted.
const (
	messageKindMask = 0x07
	// FlagPayer is set if Payer differs from Sender.
	FlagPayer          = 0x08
	FlagLeg            = 0x10
	FlagFinalRecipient = 0x20
	FlagData           = 0x40
)

// AppendContent appends m without its Sequence, which is its form in a stream.
func (m *Message) AppendContent(buffer []byte) []byte {
	return m.appendFields(codec.AppendUvarint(buffer, m.Recipient))
}

// DecodeContent reads a value written by AppendContent, and keeps m.Sequence. m.Data aliases the input.
func (m *Message) DecodeContent(reader *codec.Reader) {
	m.Recipient = protocol.ChainID(reader.ReadUvarint())
	m.decodeFields(reader)
}

// AppendLeafPreimage appends the bytes whose SHA-256 hash is the leaf of m in its stream's
// accumulator. They are LeafTagBytes followed by the result of AppendContent.
func (m *Message) AppendLeafPreimage(buffer []byte) []byte {
	return m.AppendContent(append(buffer, tagMessage))
}

// LeafTagBytes is the part of a leaf's preimage that Prefix.Bytes does not count.
const LeafTagBytes = 1

// AppendTo implements codec.Encoder.
func (m *Message) AppendTo(buffer []byte) []byte {
	return m.AppendContent(codec.AppendUvarint(buffer, m.Sequence))
}

// Decode reads a value written by AppendTo. m.Data aliases the input.
func (m *Message) Decode(reader *codec.Reader) {
	m.decodeSequence(reader)
	m.DecodeContent(reader)
}

// Equal reports whether m and other have the same encoding.
func (m *Message) Equal(other *Message) bool {
	return m.BlockHeight == other.BlockHeight && m.Message.Equal(&other.Message)
}

// EncodedSize returns an upper bound on the length of the encoding.
func (m *Message) EncodedSize() int { return 96 + len(m.Data) }

func (m *Message) decodeSequence(reader *codec.Reader) {
	if m.Sequence = protocol.Sequence(reader.ReadUvarint()); m.Sequence == 0 {
		reader.Failf("message has sequence 0, expected at least 1")
	}
}

func (m *Message) computeFlags() byte {
	flags := byte(m.Kind)
	if m.Payer != m.Sender {
		flags |= FlagPayer
	}
	if m.Leg != 0 {
		flags |= FlagLeg
	}
	if m.HasFinalRecipient {
		flags |= FlagFinalRecipient
	}
	if len(m.Data) > 0 {
		flags |= FlagData
	}
	return flags
}

// appendFields appends everything but Sequence and Recipient.
func (m *Message) appendFields(buffer []byte) []byte {
	flags := m.computeFlags()
	buffer = codec.AppendUvarint(append(buffer, flags), m.Sender)
	buffer = append(codec.AppendUvarint(buffer, m.BlockHeight), m.OperationID[:]...)
	buffer = codec.AppendUvarint(buffer, m.Amount)
	if flags&FlagPayer != 0 {
		buffer = codec.AppendUvarint(buffer, m.Payer)
	}
	if flags&FlagLeg != 0 {
		buffer = codec.AppendUvarint(buffer, m.Leg)
	}
	if flags&FlagFinalRecipient != 0 {
		buffer = codec.AppendUvarint(buffer, m.FinalRecipient)
	}
	if flags&FlagData != 0 {
		buffer = codec.AppendBytes(buffer, m.Data)
	}
	return buffer
}

func (m *Message) decodeFields(reader *codec.Reader) {
	flags := reader.ReadUint8()
	m.Message = protocol.Message{
		Sequence: m.Sequence, Recipient: m.Recipient,
		Kind: protocol.MessageKind(flags & messageKindMask), HasFinalRecipient: flags&FlagFinalRecipient != 0,
	}
	m.Sender = protocol.ChainID(reader.ReadUvarint())
	m.BlockHeight = protocol.BlockHeight(reader.ReadUvarint())
	reader.ReadFixed(m.OperationID[:])
	m.Amount = protocol.Amount(reader.ReadUvarint())
	m.Payer = m.Sender
	if flags&FlagPayer != 0 {
		m.Payer = protocol.ChainID(reader.ReadUvarint())
	}
	if flags&FlagLeg != 0 {
		m.Leg = codec.ReadUnsigned[uint16](reader)
	}
	if m.HasFinalRecipient {
		m.FinalRecipient = protocol.ChainID(reader.ReadUvarint())
	}
	if flags&FlagData != 0 {
		m.Data = reader.ReadBytes(protocol.MaxEventBytes)
	}
	if m.Kind < protocol.MessageCredit || m.Kind > protocol.MessageUnsubscribe || flags != m.computeFlags() {
		reader.Failf("message has flags %#x, which do not match its kind and fields", flags)
	}
}
