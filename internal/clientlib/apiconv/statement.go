package apiconv

import (
	"iter"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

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
	}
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
