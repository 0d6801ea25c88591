package apiconv

import (
	"bytes"
	"iter"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var eventKinds = map[protocol.EventKind]cairnv1.EntryKind{
	protocol.EventFrozen:            cairnv1.EntryKind_ENTRY_KIND_FROZEN,
	protocol.EventUnfrozen:          cairnv1.EntryKind_ENTRY_KIND_UNFROZEN,
	protocol.EventRecoveryStarted:   cairnv1.EntryKind_ENTRY_KIND_RECOVERY_STARTED,
	protocol.EventRecoveryCancelled: cairnv1.EntryKind_ENTRY_KIND_RECOVERY_CANCELLED,
	protocol.EventClosed:            cairnv1.EntryKind_ENTRY_KIND_CLOSED,
	protocol.EventHoldCreated:       cairnv1.EntryKind_ENTRY_KIND_HOLD_CREATED,
	protocol.EventHoldCaptured:      cairnv1.EntryKind_ENTRY_KIND_HOLD_CAPTURED,
	protocol.EventHoldVoided:        cairnv1.EntryKind_ENTRY_KIND_HOLD_VOIDED,
	protocol.EventRepeated:          cairnv1.EntryKind_ENTRY_KIND_REPEATED,
}

// IsEvent reports whether a row of kind changes no balance.
func IsEvent(kind cairnv1.EntryKind) bool { return kind >= cairnv1.EntryKind_ENTRY_KIND_FROZEN }

// IsRowSelected reports whether the statement that request asks for has a row with these properties.
func IsRowSelected(request *cairnv1.StreamStatementRequest, isEvent bool, reference []byte) bool {
	return (!isEvent || request.IncludeEvents) && (len(request.Reference) == 0 || bytes.Equal(reference, request.Reference))
}

// IterateStatementRows yields the rows of block, without their timestamp and balance, and what each adds to the balance, modulo 2^64.
func IterateStatementRows(block *protocol.Block) iter.Seq2[*cairnv1.StatementRow, protocol.Amount] {
	return func(yield func(*cairnv1.StatementRow, protocol.Amount) bool) {
		for index := range block.Consumed {
			if message := &block.Consumed[index]; message.IsPayment() && !yield(DescribeStatementRow(block.Height, message, true, false), message.Amount) {
				return
			}
		}
		firstPaid := block.FindFirstPaid()
		for index := range block.Outgoing {
			if message := &block.Outgoing[index]; message.IsPayment() && !yield(DescribeStatementRow(block.Height, message, false, index >= firstPaid), -message.Amount) {
				return
			}
		}
		for index := range block.Operations {
			for event, message := range block.Operations[index].IterateEvents {
				if !yield(DescribeEventRow(block.Height, event, &message), 0) {
					return
				}
			}
		}
	}
}

// DescribeEventRow is DescribeStatementRow for what protocol.ExecutedOperation.IterateEvents yields.
func DescribeEventRow(height protocol.BlockHeight, event protocol.Event, message *protocol.Message) *cairnv1.StatementRow {
	row := DescribeStatementRow(height, message, false, true)
	row.Kind, row.RelatedId = eventKinds[event.Kind], FormatOptionalID(event.RelatedID)
	return row
}

// DescribeStatementRow returns the row of message, without its timestamp and balance. isPaid reports a leg of the chain's own transfer.
func DescribeStatementRow(height protocol.BlockHeight, message *protocol.Message, isIncoming, isPaid bool) *cairnv1.StatementRow {
	// peer is the other end of the channel: the relay, if it is not the counterparty.
	kind, peer, counterparty := cairnv1.EntryKind_ENTRY_KIND_FORWARDED, message.Recipient, message.Recipient
	switch isRefund := message.Kind == protocol.MessageRefund; {
	case isIncoming && isRefund:
		kind, peer, counterparty = cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED, message.Sender, message.Sender
	case isIncoming:
		kind, peer, counterparty = cairnv1.EntryKind_ENTRY_KIND_RECEIVED, message.Sender, message.Payer
	case isRefund:
		kind = cairnv1.EntryKind_ENTRY_KIND_REFUND_SENT
	case isPaid:
		kind = cairnv1.EntryKind_ENTRY_KIND_SENT
		if message.HasFinalRecipient {
			counterparty = message.FinalRecipient
		}
	}
	row := &cairnv1.StatementRow{
		BlockHeight: uint64(height), Kind: kind, Counterparty: uint64(counterparty),
		Amount: uint64(message.Amount), OperationId: message.OperationID.String(), Leg: uint32(message.Leg), Reference: message.Data,
	}
	if peer != counterparty {
		row.Via = new(uint64(peer))
	}
	return row
}
