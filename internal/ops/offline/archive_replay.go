package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// saveDuration is the virtual time that a replay gives the saves of each batch.
const saveDuration = time.Minute

// partitionReplay executes one period on the calling goroutine.
type partitionReplay struct {
	ReplayedPartition
	readBatch batchReader
	store     *storage.PartitionStore
	// verifier learns the committee changes after the start from the batches.
	verifier  *protocol.Verifier
	scheduler *eventloop.Scheduler
	engine    engine.Engine
	ledger    engine.Executor
	parent    *protocol.Header
}

// startReplay returns a ledger at the start of p. It replaces the partition's data in scratch.
func (n *Node) startReplay(ctx context.Context, p *period, scratch *storage.Store) (_ *partitionReplay, err error) {
	r, partition := &partitionReplay{scheduler: eventloop.NewScheduler(0, time.Now())}, p.partition.id
	if r.store, err = scratch.OpenPartition(partition); err != nil {
		return nil, err
	}
	if err := n.importPeriodStart(ctx, p, r.store); err != nil {
		return nil, err
	}
	r.parent = &versions.ListSavepoints(r.store)[0].Header
	r.ReplayedPartition = ReplayedPartition{Partition: partition, StartHeight: p.start, StartHash: r.parent.ComputeHash()}
	r.BatchHeight, r.HeaderHash, r.Time = p.start, r.StartHash, r.parent.Timestamp.Time()
	if r.verifier, err = protocol.NewVerifier(n.Genesis, n.Verifier.Scheme(), nil); err != nil {
		return nil, err
	}
	for _, change := range n.Verifier.ListEpochChanges(0) {
		if change.Certificate.Header.Epoch < r.parent.NextEpoch() {
			err = errors.Join(err, r.verifier.AddEpochChange(change))
		}
	}
	if err != nil {
		return nil, err
	}
	r.readBatch = p.partition.newBatchReader(ctx, r.verifier)
	loop := r.scheduler.NewLoop()
	r.engine, err = versions.NewEngine(versions.Config{
		Partition: partition, Verifier: r.verifier, Loop: loop, StoreLoop: loop, Store: r.store,
		Logger: slog.Default(), Options: new(versions.DefaultOptions()),
		ReadBatch: func(height protocol.BatchHeight) (*engine.Batch, error) {
			return readVerifiedBatch(r.verifier, r.readBatch, height, nil)
		},
	})
	if err != nil {
		return nil, err
	}
	if r.ledger, err = r.engine.Open(engine.ExecutorConfig{}); err != nil {
		return nil, err
	}
	return r, r.replayTail()
}

// importPeriodStart verifies every copy of the snapshot, and stores the first.
func (n *Node) importPeriodStart(ctx context.Context, p *period, store *storage.PartitionStore) error {
	if len(p.snapshots) == 0 {
		if err := store.DeleteAll(); err != nil {
			return err
		}
		return versions.ImportGenesis(n.Genesis, p.partition.id, genesis.IterateFile(n.Config.AccountsFile), store)
	}
	_, err := n.readStoredSnapshot(ctx, p.snapshots[0], nil, store)
	for _, snapshot := range p.snapshots[1:] {
		_, copyErr := n.VerifyStoredSnapshot(ctx, snapshot, nil)
		err = errors.Join(err, copyErr)
	}
	return err
}

// replayTail applies the batches up to the snapshot's pivot that its checkpoints do not cover.
func (r *partitionReplay) replayTail() error {
	var previous *protocol.Header
	for r.ledger.IsReplaying() {
		tail := r.ledger.NewTail()
		for !tail.IsComplete() {
			batch, err := readVerifiedBatch(r.verifier, r.readBatch, tail.NextHeight(), previous)
			if err != nil {
				return fmt.Errorf("batch %d: %w", tail.NextHeight(), err)
			}
			previous = &batch.Certificate.Header
			if _, err := tail.AddBatch(previous, batch.Body.Encoded()); err != nil {
				return err
			}
		}
		err := errors.New("the replay did not finish")
		tail.Replay(func(result error) { err = result })
		r.scheduler.RunFor(saveDuration)
		if err != nil {
			return fmt.Errorf("replay to batch %d: %w", r.parent.Height, err)
		}
	}
	if previous != nil && *previous != *r.parent {
		return fmt.Errorf("the snapshot at batch %d belongs to another history", r.parent.Height)
	}
	return nil
}

// applyNextBatch reports false for a batch at or after end, unless that is zero.
func (r *partitionReplay) applyNextBatch(end time.Time) (hasApplied bool, err error) {
	batch, err := readVerifiedBatch(r.verifier, r.readBatch, r.BatchHeight+1, r.parent)
	if err != nil || !end.IsZero() && !batch.Certificate.Header.Timestamp.Time().Before(end) {
		return false, err
	}
	return true, r.executeBatch(batch)
}

func (r *partitionReplay) executeBatch(batch *engine.Batch) error {
	if err := r.convertIfDue(); err != nil {
		return err
	}
	header := &batch.Certificate.Header
	execution, err := r.ledger.Execute(header, batch.Body)
	if err != nil {
		return err
	}
	// The ledger takes a chain that it cannot load on trust, which a verification must not.
	if unavailable := r.ledger.ListUnavailable(); len(unavailable) > 0 {
		return fmt.Errorf("chain %d was not executed: %w", unavailable[0].Chain, unavailable[0].Cause)
	}
	if err := cmp.Or(r.verifySignatures(header.Epoch, execution.Authorizations()), r.ledger.Commit(execution, batch.Certificate)); err != nil {
		return err
	}
	if change := batch.Body.FindEpochChange(); change != nil {
		if err := addEpochChange(r.verifier, change); err != nil {
			return err
		}
	}
	r.parent, r.BatchHeight, r.HeaderHash, r.Time = header, header.Height, header.ComputeHash(), header.Timestamp.Time()
	counts := batch.Body.CountItems()
	r.BlockCount += counts.Blocks + counts.Checkpoints
	r.OperationCount += counts.Operations
	return r.saveState()
}

// convertIfDue replaces a ledger that has applied its last batch of protocol version 3.
func (r *partitionReplay) convertIfDue() error {
	convertible, isConvertible := r.ledger.(engine.ConvertibleExecutor)
	if !isConvertible || !r.parent.Converts {
		return nil
	}
	if !convertible.CompleteSavepoint() {
		return fmt.Errorf("the savepoint at batch %d is incomplete, and cannot be converted to protocol version 4", r.parent.Height)
	}
	convertible.Close()
	converted, err := r.engine.Open(engine.ExecutorConfig{})
	if err == nil {
		r.ledger = converted
	}
	return err
}

// saveState completes the ledger's saves, and deletes the versions that its latest savepoint does not need.
func (r *partitionReplay) saveState() error {
	r.scheduler.RunFor(saveDuration)
	if err := r.ledger.Err(); err != nil || len(versions.ListSavepoints(r.store)) == 1 {
		return err
	}
	return r.ledger.CollectGarbage(r.ledger.Status().SavepointHeight)
}

// verifySignatures skips committee changes, which addEpochChange verifies.
func (r *partitionReplay) verifySignatures(epoch protocol.Epoch, requests []engine.Request) error {
	requests = slices.DeleteFunc(slices.Clone(requests), func(request engine.Request) bool {
		return request.Operation.Kind == protocol.OperationChangeCommittee
	})
	checks := make([]protocol.SignatureCheck, len(requests))
	for index, request := range requests {
		checks[index] = protocol.SignatureCheck{Key: request.Key, Digest: request.Digest, Signature: request.Operation.Signature}
	}
	scheme := r.verifier.Scheme()
	if record, known := r.verifier.FindEpoch(epoch); known {
		scheme = record.SelectScheme(scheme)
	}
	if allValid, isValid := scheme.VerifyBatch(checks); len(checks) > 0 && !allValid {
		return fmt.Errorf("operation %s has an invalid signature", requests[slices.Index(isValid, false)].Operation.ID)
	}
	return nil
}
