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
	if draft.ExtensionHash.IsZero() {
		return draft.Row, draft.GetDetails(&p.chains), nil
	}
	return draft.Row, draft.LoadDetails(&p.chains, new(account.Details)), nil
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
