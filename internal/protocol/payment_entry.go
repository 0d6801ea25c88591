package protocol

import "github.com/corvane-pay/cairn/internal/protocol/codec"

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

// GetLegID returns the leg that caused m.
func (m *Message) GetLegID() LegID { return LegID{m.Payer, m.OperationID, m.Leg} }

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

// listPayments resets list to the payments of b.
func (b *Body) listPayments(list *PaymentList, nonce Salt) {
	if b.Original != nil {
		b.Original.ListPayments(list, nonce)
		return
	}
	list.Reset(nonce)
	for blockIndex := range b.Blocks {
		block := &b.Blocks[blockIndex]
		block.addConsumedEntries(list)
		for index := range block.Operations {
			executed := &block.Operations[index]
			list.AddLegs(&executed.Operation, executed.Operation.Legs, executed.Result, block.Height)
		}
	}
}

// addConsumedEntries relies on the order of Outgoing, whose payments start with
// the forwarded and refunded credits, in the order of Consumed.
func (b *Block) addConsumedEntries(list *PaymentList) {
	replies := b.Outgoing
	for index := range b.Consumed {
		message := &b.Consumed[index]
		if !message.IsPayment() {
			continue
		}
		for len(replies) > 0 && !replies[0].IsPayment() {
			replies = replies[1:]
		}
		entry := PaymentEntry{LegID: message.GetLegID(), Chain: b.Chain, Height: b.Height}
		switch {
		case message.Kind == MessageRefund:
			entry.Kind = EntryRefundReceived
		case len(replies) == 0 || replies[0].GetLegID() != entry.LegID:
			entry.Kind = EntryReceived
		case replies[0].Kind == MessageRefund:
			entry.Kind, replies = EntryRefundSent, replies[1:]
		default:
			entry.Kind, replies = EntryForwarded, replies[1:]
		}
		list.AddEntry(entry)
	}
}
