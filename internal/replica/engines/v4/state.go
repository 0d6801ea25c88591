package v4

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
)

// errReplaying is what a chain answers below the pivot.
var errReplaying = errors.New("the partition is replaying its log")

// chainState is the committed partition, and which of its chains run. A chain that does not is neither read nor voted for (P2, P3).
type chainState struct {
	engine    *Engine
	config    *Config
	network   *protocol.Network
	store     *durable.Store
	callbacks engine.ExecutorConfig
	// requestRepair is called for a chain that is refused or restoring, or that runs although the store lacks its checkpoint.
	requestRepair func(protocol.ChainID)

	// mutex is held to change partition, certificate, unavailable and saver.changes, and by the readers outside the loop.
	// It is never held during I/O or a callback.
	mutex sync.RWMutex
	// partition is nil below the pivot, and certificate is then that of the pivot.
	partition   *partition.Partition
	certificate *protocol.Certificate
	// unavailable has the same chains as partition.ListUnavailable.
	unavailable map[protocol.ChainID]engine.UnavailableChain

	// failure has stopped every chain.
	failure  error
	isClosed bool
}

func newChainState(e *Engine, callbacks engine.ExecutorConfig, pivot *protocol.Certificate) *chainState {
	return &chainState{
		engine: e, config: &e.config, network: e.config.Verifier.Network(), store: e.store, callbacks: callbacks,
		certificate: pivot, unavailable: map[protocol.ChainID]engine.UnavailableChain{},
	}
}

// Err implements engine.Saver.
func (s *chainState) Err() error { return s.failure }

func (s *chainState) isActive() bool { return s.failure == nil && !s.isClosed }

// IsRunning implements engine.Admission.
func (s *chainState) IsRunning(id protocol.ChainID) bool {
	_, isUnavailable := s.unavailable[id]
	return s.failure == nil && !isUnavailable
}

// ListUnavailable implements engine.Executor.
func (s *chainState) ListUnavailable() []engine.UnavailableChain {
	var chains []engine.UnavailableChain
	for _, id := range slices.Sorted(maps.Keys(s.unavailable)) {
		chains = append(chains, s.unavailable[id])
	}
	return chains
}

func (s *chainState) stopAll(cause error) {
	if s.failure != nil {
		return
	}
	s.mutex.Lock()
	s.failure = fmt.Errorf("%w: partition %d: %w", engine.ErrChainStopped, s.config.Partition, cause)
	s.mutex.Unlock()
	if s.callbacks.OnFailure != nil {
		s.callbacks.OnFailure(cause)
	}
}

// disableChain makes a chain refuse requests, or changes why it does. Nothing but a restart changes a stopped chain.
func (s *chainState) disableChain(id protocol.ChainID, state engine.ChainState, cause error) {
	previous := s.unavailable[id].State
	if previous == engine.StateStopped {
		return
	}
	s.mutex.Lock()
	s.unavailable[id] = engine.UnavailableChain{Chain: id, State: state, Cause: cause}
	if s.partition != nil {
		s.partition.DisableChain(id, cause)
	}
	s.mutex.Unlock()
	if state != previous {
		s.config.Logger.Warn("chain is unavailable", "chain", id, "state", state.String(), "cause", cause)
		s.reportState(id, state, cause)
	}
}

// refuseChain disables a running chain whose local data is unusable, and starts its repair.
func (s *chainState) refuseChain(id protocol.ChainID, cause error) {
	if s.isActive() && s.IsRunning(id) {
		s.disableChain(id, engine.StateRefused, cause)
		s.requestRepair(id)
	}
}

// enableChain lets a chain that is not stopped run from repaired. The error is that of partition.FinishRepair.
func (s *chainState) enableChain(id protocol.ChainID, repaired *partition.Repair) error {
	s.mutex.Lock()
	err := s.partition.FinishRepair(repaired)
	if err == nil {
		delete(s.unavailable, id)
	}
	s.mutex.Unlock()
	if err == nil {
		row, _, _ := s.partition.ReadChain(id)
		s.config.Logger.Info("chain is running again", "chain", id, "height", row.Height)
		s.reportState(id, engine.StateRunning, nil)
	}
	return err
}

func (s *chainState) reportState(id protocol.ChainID, state engine.ChainState, cause error) {
	if s.callbacks.OnChainStateChange != nil {
		s.callbacks.OnChainStateChange(id, state, cause)
	}
}

// setPartition starts the repair of every chain that the savepoint lacks or that its tail has contradicted.
func (s *chainState) setPartition(opened *partition.Partition) {
	disabled := s.ListUnavailable()
	for _, chain := range disabled {
		opened.DisableChain(chain.Chain, chain.Cause)
	}
	s.mutex.Lock()
	s.partition = opened
	s.mutex.Unlock()
	for _, chain := range disabled {
		s.requestRepair(chain.Chain)
	}
	s.refuseFailedChains()
}

// refuseFailedChains finds the chains that the partition has made unavailable by itself.
func (s *chainState) refuseFailedChains() {
	if s.partition.CountUnavailable() == len(s.unavailable) {
		return
	}
	for _, id := range s.partition.ListUnavailable() {
		s.refuseChain(id, s.partition.CheckAvailable(id))
	}
}

func (s *chainState) commitBatch(executed *partition.Execution, certificate *protocol.Certificate, saver partition.Saver) error {
	s.mutex.Lock()
	err := s.partition.Commit(executed, &certificate.Header, saver)
	if err == nil {
		s.certificate = certificate
	}
	s.mutex.Unlock()
	s.refuseFailedChains()
	return err
}

// checkRunning returns the error with which a chain refuses requests, if any. It needs the loop or mutex.
func (s *chainState) checkRunning(id protocol.ChainID) error {
	if s.failure != nil {
		return s.failure
	}
	if chain, isUnavailable := s.unavailable[id]; isUnavailable {
		return chain.BuildError()
	}
	if s.partition == nil {
		return engine.UnavailableChain{Chain: id, State: engine.StateRestoring, Cause: errReplaying}.BuildError()
	}
	if err := s.partition.CheckAvailable(id); err != nil {
		return engine.UnavailableChain{Chain: id, State: engine.StateRefused, Cause: err}.BuildError()
	}
	return nil
}

// readChain needs the loop or mutex. With engine.ErrUnknownChain, the results are those of a chain without a row.
func (s *chainState) readChain(id protocol.ChainID) (v4.Row, *account.Details, error) {
	if err := s.checkRunning(id); err != nil {
		return v4.Row{}, nil, err
	}
	row, details, err := s.partition.ReadChain(id)
	if err != nil {
		return account.NewAbsentRow(id), new(account.Details), newUnknownChainError(id)
	}
	return row, details, nil
}

// locateCheckpoint returns the position of the latest checkpoint of a running chain, or zero if it has none.
func (s *chainState) locateCheckpoint(row *v4.Row) partition.CheckpointPosition {
	if uncovered, found := s.partition.FindUncovered(row.Chain); found {
		return uncovered.Checkpoint
	}
	return partition.CheckpointPosition{Height: row.Height, BatchHeight: row.BatchHeight}
}
