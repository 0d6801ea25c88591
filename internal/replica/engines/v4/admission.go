package v4

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// admission implements engine.Admission. It reads no page, and allocates nothing for an operation that it admits.
type admission struct {
	state  *chainState
	sender sender
	filter partition.CongestionFilter
}

// sender implements engine.Sender, and account.Source for its own chain.
type sender struct {
	accountVersion
	context account.Context
	keys    idempotency.Checker
}

func newAdmission(state *chainState) *admission {
	a := &admission{state: state}
	a.sender.context = account.Context{Network: state.network, Source: &a.sender, Keys: &a.sender.keys}
	return a
}

// ReadSender implements engine.Admission.
func (a *admission) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	row, details, err := a.state.readChain(id)
	if err != nil && !errors.Is(err, engine.ErrUnknownChain) {
		return nil, err
	}
	s := &a.sender
	s.accountVersion = newAccountVersion(a.state, &row, details)
	s.context.Timestamp = s.timestamp
	s.keys.Reset(a.state.partition.Keys(), s.timestamp)
	s.draft.StartOperations(&s.context)
	s.details = s.draft.GetDetails(s)
	return s, nil
}

// CheckBackpressure implements engine.Admission. Only the certified congestion matters, and not the sender's own backlog.
func (a *admission) CheckBackpressure(admitted engine.Sender, operation *protocol.Operation, _ uint64) error {
	s := admitted.(*sender)
	if err := a.filter.CheckOperation(a.state.partition, operation, s.details.Subscribers, s.draft.ListPayout(s, operation)); err != nil {
		return &translatedError{err, engine.ErrBackpressure}
	}
	return nil
}

func (s *sender) IsKeyInUse(operation *protocol.Operation) bool { return s.state.isKeyInUse(operation) }

// isKeyInUse is false for a key that is about to expire, with which an operation could skip the checks of admission and then pay.
func (c *chainState) isKeyInUse(operation *protocol.Operation) bool {
	const maxBatchWait = 10 * time.Second
	return c.partition.Keys().IsKeyInUse(operation, c.certificate.Header.Timestamp.Add(maxBatchWait))
}

func (s *sender) GetDetails(protocol.ChainID) *account.Details { return s.details }

func (s *sender) GetRecordsRoot(protocol.ChainID) merkle.Ref { return s.details.Records }

func (s *sender) OpenRecordPages(id protocol.ChainID) merkle.PageSource {
	return s.state.store.OpenRecordPages(id)
}

func (s *sender) CountUndelivered() uint64 {
	return s.state.partition.Streams().CountUnfinished(s.draft.Chain)
}

func (s *sender) FindSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (protocol.PublicKey, error) {
	s.context.Epoch = epoch
	switch key, err := s.draft.FindSigningKey(&s.context, operation); {
	case err == nil:
		return key, nil
	case errors.Is(err, account.ErrNotOpen):
		return key, engine.NewNotOpenError(operation.Chain)
	case errors.Is(err, account.ErrHoldNotOpen):
		return key, s.explainMissingHold(operation.Hold.ID)
	default:
		return key, fmt.Errorf("%w: %w", engine.ErrInvalidOperation, err)
	}
}

// explainMissingHold gives the final answer only if the ID of the hold can no longer execute, because this node may lag.
func (s *sender) explainMissingHold(id protocol.OperationID) error {
	if _, hasExecuted, _ := s.FindOutcome(id); !hasExecuted && s.timestamp <= id.Timestamp().Add(s.state.network.OperationTTL) {
		return fmt.Errorf("%w: chain %d has not created hold %s yet", engine.ErrUnknownHold, s.draft.Chain, id)
	}
	return fmt.Errorf("%w: hold %s of chain %d was captured or voided, has expired, or was never created", engine.ErrHoldNotOpen, id, s.draft.Chain)
}

func (s *sender) CheckQuota(operation *protocol.Operation, _ *protocol.Header) error {
	switch err := s.draft.CheckAdmission(&s.context, operation); {
	case err == nil:
		return nil
	case errors.Is(err, account.ErrQuotaExceeded):
		return &translatedError{err, engine.ErrQuotaExceeded}
	default:
		return fmt.Errorf("%w: %w", engine.ErrInvalidOperation, err)
	}
}
