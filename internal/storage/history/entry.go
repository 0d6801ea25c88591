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
	// Paid is a leg of a transfer that the chain executed.
	Paid
	// Executed is an operation that sent no money. Its Message has only Payer and OperationID.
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
	Message     protocol.Message
}

// ComputeBalanceChange returns what the entry adds to the chain's balance, modulo 2^64.
func (e *Entry) ComputeBalanceChange() protocol.Amount {
	if e.Direction != Incoming {
		return -e.Message.Amount
	}
	return e.Message.Amount
}

// AppendTo implements codec.Encoder.
func (e *Entry) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendInt64(buffer, e.Timestamp)
	buffer = codec.AppendUvarint(buffer, e.BatchHeight)
	buffer = codec.AppendUvarint(buffer, e.BlockHeight)
	buffer = append(buffer, byte(e.Direction))
	if e.Direction == Executed {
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
	split := block.FindFirstPaid()
	for direction, messages := range [...][]protocol.Message{Incoming: block.Consumed, Outgoing: block.Outgoing[:split], Paid: block.Outgoing[split:]} {
		entry.Direction = Direction(direction)
		for _, entry.Message = range messages {
			if entry.Message.IsPayment() && !visit(entry) {
				return
			}
		}
	}
	for index := range block.Operations {
		executed := &block.Operations[index]
		entry.Direction, entry.Message = Executed, protocol.Message{Payer: block.Chain, OperationID: executed.Operation.ID}
		if executed.CountSentLegs() == 0 && !visit(entry) {
			return
		}
	}
}
