package history

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Direction says how an Entry's message relates to its chain.
type Direction uint8

const (
	// Incoming is a credit or refund that the chain consumed.
	Incoming Direction = iota
	// Outgoing is a credit that the chain forwarded or refunded.
	Outgoing
	// Paid is a leg that an operation of the chain paid.
	Paid
	// Executed is an operation that sent no money, or an event. Without an Event, its Message has only Payer and OperationID.
	Executed
)

// IsOrigin reports whether the entry's block executed the entry's operation.
func (d Direction) IsOrigin() bool { return d == Paid || d == Executed }

// Entry is one payment message or operation in a chain's history.
type Entry struct {
	Timestamp   protocol.Timestamp
	BatchHeight protocol.BatchHeight
	// BlockHeight is 0 for a credit to a chain that is not open, and for its refund. The two change no balance together.
	BlockHeight protocol.BlockHeight
	Direction   Direction
	Event       protocol.Event
	// Message.Sequence is TruncateSequence of the real one in an Incoming entry, and 0 in any other.
	Message protocol.Message
}

// TruncateSequence returns the part of a sequence that an Entry holds. A search confirms a match in the block.
func TruncateSequence(sequence protocol.Sequence) protocol.Sequence { return sequence % (1 << 14) }

func (e *Entry) truncateSequence() {
	if e.Message.Sequence = TruncateSequence(e.Message.Sequence); e.Direction != Incoming {
		e.Message.Sequence = 0
	}
}

// flagEvent is set beside the encoded Direction of an entry that has an Event.
const flagEvent = 0x80

// HasPaymentFields reports whether e.Message has more than Payer and OperationID.
func (e *Entry) HasPaymentFields() bool { return e.Direction != Executed || e.Event.Kind != 0 }

func appendEvent(buffer []byte, event protocol.Event) []byte {
	hasRelatedID := event.RelatedID != protocol.OperationID{}
	if buffer = codec.AppendBool(append(buffer, byte(event.Kind)), hasRelatedID); hasRelatedID {
		buffer = append(buffer, event.RelatedID[:]...)
	}
	return buffer
}

func readEvent(reader *codec.Reader) (event protocol.Event) {
	event.Kind = protocol.EventKind(reader.ReadUint8())
	if reader.ReadBool() {
		reader.ReadFixed(event.RelatedID[:])
	}
	return event
}

// ComputeBalanceChange returns what the entry adds to the chain's balance, modulo 2^64.
func (e *Entry) ComputeBalanceChange() protocol.Amount {
	switch e.Direction {
	case Incoming:
		return e.Message.Amount
	case Executed:
		return 0
	default:
		return -e.Message.Amount
	}
}

// AppendTo implements codec.Encoder.
func (e *Entry) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendInt64(buffer, e.Timestamp)
	buffer = codec.AppendUvarint(buffer, e.BatchHeight)
	buffer = codec.AppendUvarint(buffer, e.BlockHeight)
	if e.Event.Kind != 0 {
		buffer = appendEvent(append(buffer, byte(e.Direction)|flagEvent), e.Event)
	} else {
		buffer = append(buffer, byte(e.Direction))
	}
	if !e.HasPaymentFields() {
		return append(codec.AppendUvarint(buffer, e.Message.Payer), e.Message.OperationID[:]...)
	}
	return e.Message.AppendTo(buffer)
}

// Decode reads what AppendTo wrote.
func (e *Entry) Decode(reader *codec.Reader) {
	*e = Entry{
		Timestamp:   protocol.Timestamp(reader.ReadInt64()),
		BatchHeight: protocol.BatchHeight(reader.ReadUvarint()),
		BlockHeight: protocol.BlockHeight(reader.ReadUvarint()),
		Direction:   Direction(reader.ReadUint8()),
	}
	switch e.Direction {
	case Incoming, Outgoing, Paid:
		e.Message.Decode(reader)
	case Executed | flagEvent:
		e.Direction, e.Event = Executed, readEvent(reader)
		e.Message.Decode(reader)
	case Executed:
		e.Message.Payer = protocol.ChainID(reader.ReadUvarint())
		reader.ReadFixed(e.Message.OperationID[:])
	default:
		reader.Failf("direction is %d", e.Direction)
	}
}

// visitBlockEntries calls visit for the entries of block in execution order, until
// visit returns false. It overwrites entry for each call.
func visitBlockEntries(header *protocol.Header, block *protocol.Block, entry *Entry, visit func(*Entry) bool) {
	entry.Timestamp, entry.BatchHeight, entry.BlockHeight = header.Timestamp, header.Height, block.Height
	entry.Event = protocol.Event{}
	split := block.FindFirstPaid()
	for direction, messages := range [...][]protocol.Message{Incoming: block.Consumed, Outgoing: block.Outgoing[:split], Paid: block.Outgoing[split:]} {
		entry.Direction = Direction(direction)
		for _, entry.Message = range messages {
			entry.truncateSequence()
			if entry.Message.IsPayment() && !visit(entry) {
				return
			}
		}
	}
	for index := range block.Operations {
		executed := &block.Operations[index]
		entry.Direction, entry.Event = Executed, protocol.Event{}
		for entry.Event, entry.Message = range executed.IterateEvents {
			if !visit(entry) {
				return
			}
		}
		entry.Message = protocol.Message{Payer: block.Chain, OperationID: executed.Operation.ID}
		if entry.Event.Kind == 0 && executed.CountSentLegs() == 0 && !visit(entry) {
			return
		}
	}
}
