package partition

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file answers reads. An unavailable chain answers nothing, also from the outcome log or the inbox (P3).

// ReadChain returns the current row of chain, and its details, which are immutable.
// The error wraps ErrChainUnavailable or ErrUnknownChain.
func (p *Partition) ReadChain(chain protocol.ChainID) (v4.Row, *account.Details, error) {
	if err := p.chains.checkAvailable(chain); err != nil {
		return v4.Row{}, nil, err
	}
	slot, found := p.chains.table.Find(chain)
	if !found {
		return v4.Row{}, nil, fmt.Errorf("%w %d", ErrUnknownChain, chain)
	}
	draft := account.Draft{Row: *p.chains.table.GetRow(slot)}
	return draft.Row, draft.GetDetails(&p.chains), nil
}

// OperationStatus is what a partition can prove about an operation ID of one of its chains.
type OperationStatus uint8

// The statuses of an operation.
const (
	// OperationUnknown means that the ID may have executed, and that its outcome has expired.
	OperationUnknown OperationStatus = iota
	// OperationPending means that the ID has not executed, and still can.
	OperationPending
	// OperationExpired means that the ID has not executed, and never will.
	OperationExpired
	OperationExecuted
)

// Record is an outcome with the position of its batch.
type Record struct {
	v4.Outcome
	Batch v4.SegmentHeader
}

// FindOperation returns the status of an ID, and its record if it has executed. The error wraps ErrChainUnavailable.
func (p *Partition) FindOperation(chain protocol.ChainID, id protocol.OperationID) (OperationStatus, Record, error) {
	if err := p.chains.checkAvailable(chain); err != nil {
		return OperationUnknown, Record{}, err
	}
	var draft account.Draft
	slot, _ := p.chains.table.Find(chain)
	p.chains.loadDraft(&draft, chain, slot)
	lifetime := p.config.Network.OperationTTL
	if !draft.IsNewID(id) {
		if record, found := p.findRecord(newOperationKey(chain, id)); found {
			return OperationExecuted, record, nil
		}
		if !p.outcomes.CoversTime(id.Timestamp().Add(-lifetime)) {
			return OperationUnknown, Record{}, nil
		}
	}
	if p.header.Timestamp > id.Timestamp().Add(lifetime) {
		return OperationExpired, Record{}, nil
	}
	return OperationPending, Record{}, nil
}

func (p *Partition) findRecord(key v4.OutcomeKey) (record Record, found bool) {
	record.Batch, found = p.outcomes.FindOutcome(key, &record.Outcome)
	return record, found
}

// DeliveryStatus is what a partition can prove about a message to one of its chains.
type DeliveryStatus uint8

// The statuses of a message.
const (
	// DeliveryUnknown means that a block has consumed the message, and that its outcome may have expired.
	DeliveryUnknown DeliveryStatus = iota
	// DeliveryInStream means that the message has not arrived.
	DeliveryInStream
	DeliveryParked
	// DeliveryConsumed means that a certified block has consumed it, and has deposited it if it is a payment.
	DeliveryConsumed
	DeliveryForwarded
	DeliveryRefunded
)

// FindDelivery returns the status of a message that a batch at sendTime has sent, and for a forward or a refund its
// record. It reads the message's sender, recipient, sequence, kind and leg. The error wraps ErrChainUnavailable.
func (p *Partition) FindDelivery(message *protocol.Message, sendTime protocol.Timestamp) (DeliveryStatus, Record, error) {
	if err := p.chains.checkAvailable(message.Recipient); err != nil {
		return DeliveryUnknown, Record{}, err
	}
	source := p.config.Network.PartitionOf(message.Sender)
	switch {
	case uint64(message.Sequence) > p.streams.States()[source].Consumed.Length:
		return DeliveryInStream, Record{}, nil
	case p.inbox.HasParked(source, message.Sequence, 1):
		return DeliveryParked, Record{}, nil
	case message.Kind != protocol.MessageCredit:
		return DeliveryConsumed, Record{}, nil
	}
	// Only a payer's own credit can be forwarded, and both hops of a leg can be in one partition.
	key := v4.OutcomeKey{Kind: v4.OutcomeForwarded, Payer: message.Payer, ID: message.OperationID, Leg: message.Leg}
	if record, found := p.findRecord(key); found && message.Sender == message.Payer {
		return DeliveryForwarded, record, nil
	}
	key.Kind = v4.OutcomeRefunded
	switch record, found := p.findRecord(key); {
	case found && record.Chain == message.Recipient:
		return DeliveryRefunded, record, nil
	case p.outcomes.CoversTime(sendTime):
		return DeliveryConsumed, Record{}, nil
	}
	return DeliveryUnknown, Record{}, nil
}
