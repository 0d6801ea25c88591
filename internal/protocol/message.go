package protocol

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// MessageKind selects what the recipient of a Message does with it.
type MessageKind uint8

// The kinds of message.
const (
	MessageCredit MessageKind = iota + 1
	MessageRefund
	MessageEvent
	MessageSubscribe
	MessageUnsubscribe
)

var messageKindNames = []string{"", "credit", "refund", "event", "subscribe", "unsubscribe"}

func (k MessageKind) String() string { return formatEnum(messageKindNames, k) }

// Message is one element of the channel from Sender to Recipient. Payer,
// OperationID and Leg identify the operation that caused it, through relays
// and refunds.
type Message struct {
	// Data is the reference of a payment or the payload of an event.
	Data        []byte
	Sender      ChainID
	Recipient   ChainID
	Sequence    Sequence
	OperationID OperationID
	Payer       ChainID
	Amount      Amount
	// FinalRecipient is the chain to which a relay forwards the credit.
	FinalRecipient    ChainID
	Leg               uint16
	HasFinalRecipient bool
	Kind              MessageKind
}

// IsPayment reports whether the message moves money.
func (m *Message) IsPayment() bool { return m.Kind == MessageCredit || m.Kind == MessageRefund }

// AppendTo implements codec.Encoder.
func (m *Message) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, m.Sender)
	buffer = codec.AppendUvarint(buffer, m.Recipient)
	buffer = codec.AppendUvarint(buffer, m.Sequence)
	buffer = append(buffer, byte(m.Kind))
	buffer = append(buffer, m.OperationID[:]...)
	buffer = codec.AppendUvarint(buffer, m.Payer)
	buffer = codec.AppendUvarint(buffer, m.Leg)
	buffer = codec.AppendUvarint(buffer, m.Amount)
	buffer = codec.AppendBool(buffer, m.HasFinalRecipient)
	if m.HasFinalRecipient {
		buffer = codec.AppendUvarint(buffer, m.FinalRecipient)
	}
	return codec.AppendBytes(buffer, m.Data)
}

// Decode reads a value written by AppendTo.
func (m *Message) Decode(reader *codec.Reader) {
	m.Sender = ChainID(reader.ReadUvarint())
	m.Recipient = ChainID(reader.ReadUvarint())
	m.Sequence = Sequence(reader.ReadUvarint())
	m.Kind = readEnum[MessageKind](reader, messageKindNames)
	reader.ReadFixed(m.OperationID[:])
	m.Payer = ChainID(reader.ReadUvarint())
	m.Leg = codec.ReadUnsigned[uint16](reader)
	m.Amount = Amount(reader.ReadUvarint())
	if m.HasFinalRecipient = reader.ReadBool(); m.HasFinalRecipient {
		m.FinalRecipient = ChainID(reader.ReadUvarint())
	}
	m.Data = reader.ReadBytes(MaxEventBytes)
}

// EncodedSize returns an upper bound on the length of the encoding.
func (m *Message) EncodedSize() int { return 83 + len(m.Data) }

// Equal reports whether m and other have the same encoding.
func (m *Message) Equal(other *Message) bool {
	return m.Sender == other.Sender && m.Recipient == other.Recipient && m.Sequence == other.Sequence &&
		m.Kind == other.Kind && m.OperationID == other.OperationID && m.Payer == other.Payer &&
		m.Leg == other.Leg && m.Amount == other.Amount && m.HasFinalRecipient == other.HasFinalRecipient &&
		(!m.HasFinalRecipient || m.FinalRecipient == other.FinalRecipient) && bytes.Equal(m.Data, other.Data)
}

// Ack states that Recipient has consumed the channel from Sender up to
// Sequence. It travels to the partition of Sender.
type Ack struct {
	Sender    ChainID
	Recipient ChainID
	Sequence  Sequence
}

// AppendTo implements codec.Encoder.
func (a *Ack) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, a.Sender), a.Recipient), a.Sequence)
}

// Decode reads a value written by AppendTo.
func (a *Ack) Decode(reader *codec.Reader) {
	a.Sender = ChainID(reader.ReadUvarint())
	a.Recipient = ChainID(reader.ReadUvarint())
	a.Sequence = Sequence(reader.ReadUvarint())
}
