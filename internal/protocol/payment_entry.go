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
	// Chain and Height identify the block.
	Chain  ChainID
	Height BlockHeight
	Kind   EntryKind

	// The remaining fields are set only for EntryExecuted.
	Result    Result
	IsOnlyLeg bool
	// Origin is the kind of the operation, or 0 for a transfer without an idempotency key, which its legs determine.
	Origin OperationKind
	// RelatedID is that of the captured hold, or of the first operation that Result names. Otherwise it is nil.
	RelatedID *OperationID
	Leg       *Leg
}

// The flags of an entry of kind EntryExecuted. Before Version4, only the first exists.
const (
	flagOnlyLeg = 1 << iota
	flagOrigin
)

func (e *PaymentEntry) hasRelatedID() bool {
	return e.Origin == OperationCaptureHold || e.Origin != 0 && e.Result.NamesFirstOperation()
}

// AppendTo implements codec.Encoder.
func (e *PaymentEntry) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUvarint(buffer, e.LegID.Payer), e.LegID.OperationID[:]...)
	buffer = append(codec.AppendUvarint(buffer, e.LegID.Index), byte(e.Kind))
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, e.Chain), e.Height)
	if e.Kind != EntryExecuted {
		return buffer
	}
	buffer = codec.AppendBool(append(buffer, byte(e.Result)), e.IsOnlyLeg)
	if e.Origin != 0 {
		buffer[len(buffer)-1] |= flagOrigin
		buffer = append(buffer, byte(e.Origin))
	}
	if e.hasRelatedID() {
		buffer = append(buffer, e.RelatedID[:]...)
	}
	return e.Leg.AppendTo(buffer)
}

// Decode reads a value written by AppendTo.
func (e *PaymentEntry) Decode(reader *codec.Reader) {
	e.LegID.Payer = ChainID(reader.ReadUvarint())
	reader.ReadFixed(e.LegID.OperationID[:])
	e.LegID.Index = codec.ReadUnsigned[uint16](reader)
	e.Kind = readEnum[EntryKind](reader, entryKindNames)
	e.Chain = ChainID(reader.ReadUvarint())
	e.Height = BlockHeight(reader.ReadUvarint())
	if e.Kind != EntryExecuted {
		return
	}
	e.Result = readEnum[Result](reader, resultNames)
	flags := reader.ReadUint8()
	e.IsOnlyLeg = flags&flagOnlyLeg != 0
	if flags&flagOrigin != 0 {
		e.Origin = OperationKind(reader.ReadUint8())
	}
	if flags > flagOnlyLeg|flagOrigin || flags&flagOrigin != 0 && !e.Origin.CanPay() {
		reader.Failf("payment entry has the flags %#x and operation kind %d", flags, e.Origin)
	}
	if e.hasRelatedID() {
		e.RelatedID = new(OperationID)
		reader.ReadFixed(e.RelatedID[:])
	}
	e.Leg = &Leg{}
	e.Leg.Decode(reader)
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
			list.AddLegs(&executed.Operation, executed.Operation.Legs, executed.Result, nil, block.Height)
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
