package protocol

import (
	"iter"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// EntryKind says what a block did with one leg of a transfer.
type EntryKind uint8

// The kinds of PaymentEntry.
const (
	EntryExecuted EntryKind = iota + 1
	EntryReceived
	EntryForwarded
	EntryRefundSent
	EntryRefundReceived
)

var entryKindNames = []string{"", "executed", "received", "forwarded", "refund_sent", "refund_received"}

func (k EntryKind) String() string { return formatEnum(entryKindNames, k) }

// LegID identifies one leg of one transfer, through relays and refunds.
type LegID struct {
	Payer       ChainID
	OperationID OperationID
	Index       uint16
}

func (m *Message) getLegID() LegID { return LegID{m.Payer, m.OperationID, m.Leg} }

// PaymentEntry is what one block did with one leg. It is a leaf of Header.PaymentsRoot.
type PaymentEntry struct {
	LegID LegID
	Kind  EntryKind
	// Chain and Height identify the block.
	Chain  ChainID
	Height BlockHeight

	// The remaining fields are set only for EntryExecuted.
	Result    Result
	IsOnlyLeg bool
	Leg       *Leg
}

// AppendTo implements codec.Encoder.
func (e *PaymentEntry) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUvarint(buffer, e.LegID.Payer), e.LegID.OperationID[:]...)
	buffer = append(codec.AppendUvarint(buffer, e.LegID.Index), byte(e.Kind))
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.Chain), e.Height)
	if e.Kind != EntryExecuted {
		return buffer
	}
	return e.Leg.AppendTo(codec.AppendBool(append(buffer, byte(e.Result)), e.IsOnlyLeg))
}

// Decode reads a value written by AppendTo.
func (e *PaymentEntry) Decode(reader *codec.Reader) {
	e.LegID.Payer = ChainID(reader.ReadUvarint())
	reader.ReadFixed(e.LegID.OperationID[:])
	e.LegID.Index = codec.ReadUnsigned[uint16](reader)
	e.Kind = readEnum[EntryKind](reader, entryKindNames)
	e.Chain = ChainID(reader.ReadUvarint())
	e.Height = BlockHeight(reader.ReadUvarint())
	if e.Kind == EntryExecuted {
		e.Result = readEnum[Result](reader, resultNames)
		e.IsOnlyLeg = reader.ReadBool()
		e.Leg = &Leg{}
		e.Leg.Decode(reader)
	}
}

// iteratePaymentEntries yields the leaves of Header.PaymentsRoot in order.
func (b *Body) iteratePaymentEntries() iter.Seq[PaymentEntry] {
	return func(yield func(PaymentEntry) bool) {
		for index := range b.Blocks {
			if block := &b.Blocks[index]; !block.yieldConsumedEntries(yield) || !block.yieldExecutedEntries(yield) {
				return
			}
		}
	}
}

// yieldConsumedEntries relies on the order of Outgoing, whose payments start with
// the forwarded and refunded credits, in the order of Consumed.
func (b *Block) yieldConsumedEntries(yield func(PaymentEntry) bool) bool {
	replies := b.Outgoing
	for index := range b.Consumed {
		message := &b.Consumed[index]
		if !message.IsPayment() {
			continue
		}
		for len(replies) > 0 && !replies[0].IsPayment() {
			replies = replies[1:]
		}
		entry := PaymentEntry{LegID: message.getLegID(), Chain: b.Chain, Height: b.Height}
		switch {
		case message.Kind == MessageRefund:
			entry.Kind = EntryRefundReceived
		case len(replies) == 0 || replies[0].getLegID() != entry.LegID:
			entry.Kind = EntryReceived
		case replies[0].Kind == MessageRefund:
			entry.Kind, replies = EntryRefundSent, replies[1:]
		default:
			entry.Kind, replies = EntryForwarded, replies[1:]
		}
		if !yield(entry) {
			return false
		}
	}
	return true
}

func (b *Block) yieldExecutedEntries(yield func(PaymentEntry) bool) bool {
	for operationIndex := range b.Operations {
		executed := &b.Operations[operationIndex]
		legs := executed.Operation.Legs
		for index := range legs {
			entry := PaymentEntry{
				LegID: LegID{executed.Operation.Chain, executed.Operation.ID, uint16(index)}, Kind: EntryExecuted,
				Chain: b.Chain, Height: b.Height, Result: executed.Result, IsOnlyLeg: len(legs) == 1, Leg: &legs[index],
			}
			if !yield(entry) {
				return false
			}
		}
	}
	return true
}
