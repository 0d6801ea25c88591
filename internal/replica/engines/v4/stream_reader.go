package v4

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

var _ engine.StreamReader = (*Executor)(nil)

// ReadMessageState implements engine.StreamReader.
func (r *reader) ReadMessageState(query engine.MessageQuery) (load func() (engine.MessageState, error), err error) {
	if err := r.state.checkRunning(query.Chain); err != nil {
		return nil, err
	}
	loadState, err := r.state.partition.ReadMessageState(query)
	if err != nil {
		return nil, err
	}
	return func() (engine.MessageState, error) {
		state, err := loadState()
		if errors.Is(err, storage.ErrNotFound) { // A later savepoint has replaced a page of the inbox.
			err = fmt.Errorf("%w: inbox of chain %d: %w", engine.ErrVersionExpired, query.Chain, err)
		}
		return state, err
	}, nil
}

// IsKeyInUse implements engine.StreamReader.
func (r *reader) IsKeyInUse(operation *protocol.Operation) bool {
	return r.state.isKeyInUse(operation)
}

// ListOutbox implements engine.StreamReader.
func (r *reader) ListOutbox(chain, recipient protocol.ChainID, sequence protocol.Sequence, limit int) ([]protocol.OutboxEntry, error) {
	if err := r.state.checkRunning(chain); err != nil {
		return nil, err
	}
	return r.state.partition.ListOutbox(chain, recipient, sequence, limit)
}

// CheckCongestion implements engine.StreamReader.
func (a *admission) CheckCongestion(payer protocol.ChainID, leg protocol.Leg) error {
	if err := a.state.checkRunning(payer); err != nil {
		return err
	}
	transfer := &protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg}}
	if err := a.filter.CheckOperation(a.state.partition, transfer, nil, nil); err != nil {
		return &translatedError{err, engine.ErrBackpressure}
	}
	return nil
}
