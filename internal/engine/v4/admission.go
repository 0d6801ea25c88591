package v4

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// maxCountedMessages bounds the time of engine.Sender.CountUndelivered. The mempool compares that only with a smaller share.
const maxCountedMessages = protocol.MaxBundleItems + 1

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
}

func newAdmission(state *chainState) *admission {
	a := &admission{state: state}
	a.sender.context = account.Context{Network: state.network, Source: &a.sender}
	return a
}

// ReadSender implements engine.Admission.
func (a *admission) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	row, details, err := a.state.readChain(id)
	if err != nil && !errors.Is(err, engine.ErrUnknownChain) {
		return nil, err
	}
	a.sender.accountVersion = accountVersion{state: a.state, draft: account.Draft{Row: row}, details: details}
	return &a.sender, nil
}

// CheckBackpressure implements engine.Admission. Only the certified congestion matters, and not the sender's own backlog.
func (a *admission) CheckBackpressure(admitted engine.Sender, operation *protocol.Operation, _ uint64) error {
	if err := a.filter.CheckOperation(a.state.partition, operation, admitted.(*sender).details.Subscribers); err != nil {
		return &translatedError{err, engine.ErrBackpressure}
	}
	return nil
}

func (s *sender) GetDetails(protocol.ChainID) *account.Details { return s.details }

func (s *sender) OpenRecordPages(id protocol.ChainID) merkle.PageSource {
	return s.state.store.OpenRecordPages(id)
}

// CountUndelivered stops at maxCountedMessages.
func (s *sender) CountUndelivered() uint64 {
	return s.state.partition.Streams().CountUnfinished(s.draft.Chain, maxCountedMessages)
}

func (s *sender) FindSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (protocol.PublicKey, bool) {
	return s.draft.FindSigningKey(epoch, operation)
}

func (s *sender) CheckQuota(operation *protocol.Operation, header *protocol.Header) error {
	s.context.Timestamp = header.Timestamp
	switch err := s.draft.CheckAdmission(&s.context, operation); {
	case err == nil:
		return nil
	case errors.Is(err, account.ErrQuotaExceeded):
		return &translatedError{err, engine.ErrQuotaExceeded}
	default:
		return fmt.Errorf("%w: %w", engine.ErrInvalidOperation, err)
	}
}
