package v4

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
)

// Executor implements engine.Executor. Each part uses only those above it.
type Executor struct {
	*chainState
	*saver
	repairer *repairer
	*reader
	*admission
	*batchExecutor
	schedule

	// restorer is nil once the state has reached its pivot. Until then, nextHeight is the start of the tail.
	restorer     *partition.Restorer
	nextHeight   protocol.BatchHeight
	rebuiltCount uint64
}

var _ engine.Executor = (*Executor)(nil)

func newExecutor(e *Engine, callbacks engine.ExecutorConfig, loaded *durable.State) *Executor {
	state := newChainState(e, callbacks, loaded.Certificate)
	x := &Executor{chainState: state, restorer: loaded.Restorer, nextHeight: loaded.Restorer.NextHeight(), schedule: schedule{state}}
	x.saver = newSaver(state, loaded)
	x.repairer = newRepairer(state, x.saver)
	x.reader = &reader{state: state, saver: x.saver}
	x.admission = newAdmission(state)
	x.batchExecutor = &batchExecutor{state: state}
	state.requestRepair = x.repairer.requestRepair

	for _, previous := range callbacks.PreviouslyUnavailable {
		if previous.State == engine.StateStopped {
			state.disableChain(previous.Chain, engine.StateStopped, previous.Cause)
		}
	}
	for _, unsaved := range loaded.Unsaved {
		if unsaved.ReplayFrom != 0 {
			state.disableChain(unsaved.Chain, engine.StateRestoring, durable.ErrMissingSnapshot)
		}
	}
	for _, missing := range loaded.Missing {
		if state.IsRunning(missing.Chain) {
			state.disableChain(missing.Chain, engine.StateRefused, durable.ErrMissingSnapshot)
		}
	}
	for _, previous := range callbacks.PreviouslyUnavailable {
		if callbacks.OnChainStateChange != nil && state.IsRunning(previous.Chain) {
			callbacks.OnChainStateChange(previous.Chain, engine.StateRunning, nil)
		}
	}
	return x
}

// startPartition ends the replay with opened, which is at the pivot.
func (x *Executor) startPartition(opened *partition.Partition) {
	x.restorer = nil
	x.setPartition(opened)
	x.rebuiltCount = x.countUndelivered()
}

// NextHeight implements engine.BatchExecutor.
func (x *Executor) NextHeight() protocol.BatchHeight {
	if x.IsReplaying() {
		return x.nextHeight
	}
	return x.partition.Header().Height + 1
}

// Commit implements engine.BatchExecutor.
func (x *Executor) Commit(executed engine.Execution, certificate *protocol.Certificate) error {
	// The partitions of a node share the store, and this one may not write to it before its next savepoint (P3).
	if err := x.store.Pages.Err(); err != nil {
		x.stopAll(err)
	}
	if x.failure != nil {
		return x.failure
	}
	e := executed.(*execution)
	x.executeRepairedChains(e, nil)
	isSavepoint := x.network.IsSavepoint(&certificate.Header, x.partition.Header().Timestamp)
	if err := x.commitBatch(e.result, certificate, x.saver); err != nil {
		return err
	}
	x.keepSpare(e.result, len(e.batch.Encoded), certificate.Header.Timestamp)
	x.recordBatch(e.batch, isSavepoint)
	x.repairer.recordBatch(&engine.Batch{Certificate: certificate, Body: e.Body()}, isSavepoint)
	return nil
}

// Status implements engine.Executor.
func (x *Executor) Status() engine.Status {
	status := engine.Status{
		ChainCount: x.certificate.Header.ManifestRoot.Count, RebuiltOutboxMessages: x.rebuiltCount,
		QueuedSaves: len(x.queue), SaveBacklogBytes: x.countBacklogBytes(), SavepointHeight: x.durable.Header.Height,
	}
	if !x.IsReplaying() {
		status.ChainCount, status.OutboxMessages = uint64(x.partition.CountChains()), x.countUndelivered()
		status.UncoveredChains = x.partition.CountUncovered()
		status.IdempotencyKeys = x.partition.Keys().CountKeys()
		status.KeyBudgetShare = x.partition.Keys().MeasureBudgetShare()
		status.OldestUncovered, _ = x.FindOldestUncovered(nil)
	}
	status.LoadedChains = int(status.ChainCount)
	status.ResidentBytes = status.LoadedChains * residentBytesPerChain
	return status
}

// residentBytesPerChain estimates the memory of a row, with its shares of the index and the manifest.
const residentBytesPerChain = 260

// countUndelivered returns the number of messages that have no ack.
func (x *Executor) countUndelivered() (total uint64) {
	for destination := range protocol.PartitionID(x.network.PartitionCount) {
		messageCount, _ := x.partition.Streams().GetBacklog(destination)
		total += messageCount
	}
	return total
}

// Close implements engine.Executor.
func (x *Executor) Close() {
	x.isClosed = true
	x.isMergeCanceled.Store(true)
}

// CollectGarbage implements engine.Saver.
func (x *Executor) CollectGarbage(height protocol.BatchHeight) error {
	return x.store.CollectGarbage(height)
}

// translateError makes an error of package partition wrap the sentinel of package engine.
func translateError(err error) error {
	if errors.Is(err, partition.ErrInvalidBatch) {
		return &translatedError{err, engine.ErrInvalidBatch}
	}
	return err
}

// translatedError has the text of its first error, and wraps both.
type translatedError struct{ cause, sentinel error }

func (e *translatedError) Error() string   { return e.cause.Error() }
func (e *translatedError) Unwrap() []error { return []error{e.cause, e.sentinel} }

// schedule implements engine.CheckpointSchedule.
type schedule struct{ state *chainState }

func (s schedule) HasDueCheckpoints(timestamp protocol.Timestamp, skip func(protocol.ChainID) bool) bool {
	return s.state.partition != nil && s.state.partition.HasDueCheckpoints(timestamp, skip)
}

// iterateUncovered yields nothing before the pivot.
func (s schedule) iterateUncovered(yield func(partition.UncoveredChain) bool) {
	if s.state.partition != nil {
		s.state.partition.IterateUncovered(yield)
	}
}

func (s schedule) FindOldestUncovered(skip func(protocol.ChainID) bool) (protocol.Timestamp, bool) {
	for uncovered := range s.iterateUncovered {
		if skip == nil || !skip(uncovered.Chain) {
			return uncovered.Timestamp, true
		}
	}
	return 0, false
}

func (s schedule) AppendOldestUncovered(ids []protocol.ChainID, maxCount int, before protocol.Timestamp) []protocol.ChainID {
	end := len(ids) + maxCount
	for uncovered := range s.iterateUncovered {
		if len(ids) >= end || uncovered.Timestamp >= before {
			break
		}
		ids = append(ids, uncovered.Chain)
	}
	return ids
}

func (s schedule) ListUncovered() (ids []protocol.ChainID) {
	for uncovered := range s.iterateUncovered {
		ids = append(ids, uncovered.Chain)
	}
	return ids
}

func (s schedule) ReadCheckpointHeight(id protocol.ChainID) (protocol.BatchHeight, error) {
	row, _, err := s.state.readChain(id)
	if err != nil {
		return 0, err
	}
	if row.Kind == protocol.ChainPlaceholder {
		return 0, fmt.Errorf("%w: it is not open, and gets no further checkpoint", newUnknownChainError(id))
	}
	return s.state.locateCheckpoint(&row).BatchHeight, nil
}

func newUnknownChainError(id protocol.ChainID) error {
	return fmt.Errorf("%w %d", engine.ErrUnknownChain, id)
}

// chooseLimit returns the lower of two limits, of which requested is 0 for none.
func chooseLimit(requested, configured int) int {
	return min(cmp.Or(requested, configured), configured)
}
