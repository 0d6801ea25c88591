package replica

import (
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	saveBacklogDelay = 10 * time.Millisecond
	// saveBacklogTimeout is the wait for the store that is reported as a failure.
	saveBacklogTimeout = 5 * time.Second
	// readRetryDelay follows a failed read of the log.
	readRetryDelay = time.Second
)

// applyNextBatch applies one durable batch, and schedules itself while more
// wait, so that a replay does not starve the loop.
func (r *Replica) applyNextBatch() {
	follower := &r.follower
	if !r.hasUnappliedBatches() || follower.isExecuting {
		return
	}
	if r.ledger.IsReplaying() {
		r.continueReplay()
		return
	}
	if r.ledger.IsSaveBacklogFull() {
		r.scheduleApply(saveBacklogDelay)
		return
	}
	height := r.ledger.NextHeight()
	batch := follower.decoded[height]
	r.readAhead()
	if batch == nil || r.startup.standby.postponesBatch(&batch.Certificate.Header) {
		return
	}
	r.learnEpochs(batch)
	header := &batch.Certificate.Header
	if !r.isEpochDurable(header.Epoch) {
		return
	}
	err := r.checkProtocolVersion(header.Epoch)
	executed := r.candidates.byHash[header.ComputeHash()]
	if err != nil || executed != nil {
		r.finishApply(batch, executed, err)
		return
	}
	follower.isExecuting, executed = true, &candidate{}
	startTime := r.config.Loop.Now()
	r.runExecution(func() (work, done func()) {
		return func() { executed.execution, err = r.executeCertified(batch) }, func() {
			executed.localDuration = r.config.Loop.Now().Sub(startTime)
			r.finishApply(batch, executed, err)
		}
	})
}

// checkSaveBacklog returns an error if the ledger has applied no batch for saveBacklogTimeout, and waits for the store.
func (r *Replica) checkSaveBacklog() error {
	previous := r.status.Load()
	if r.ledger == nil || previous == nil || previous.Applied == nil || previous.Applied != r.follower.applied ||
		r.config.Loop.Now().Sub(previous.appliedTime) < saveBacklogTimeout || !r.ledger.IsSaveBacklogFull() {
		return nil
	}
	return fmt.Errorf("partition %d applies no batches, because the writes to store/ in data_directory do not complete: check that disk", r.config.Partition)
}

// executeCertified runs outside the loop, for a batch that the node has not validated.
func (r *Replica) executeCertified(batch *engine.Batch) (engine.Execution, error) {
	if r.config.Archive { // An archive is the reference for P2.
		return r.ledger.Execute(&batch.Certificate.Header, batch.Body)
	}
	return r.ledger.ExecuteCertified(&batch.Certificate.Header, batch.Body)
}

// finishApply commits batch, unless its execution has failed with err.
func (r *Replica) finishApply(batch *engine.Batch, executed *candidate, err error) {
	height := batch.Certificate.Header.Height
	r.follower.isExecuting = false
	delete(r.follower.decoded, height)
	if err == nil {
		err = r.commitBatch(batch, executed)
	}
	if err != nil {
		r.handleLedgerError(r.ledger, fmt.Errorf("apply batch %d: %w", height, err))
	}
	if r.hasUnappliedBatches() {
		r.scheduleApply(0)
	}
}

func (r *Replica) hasUnappliedBatches() bool {
	return r.ledger != nil && !r.log.IsResetting() && r.ledger.NextHeight() <= r.log.DurableHeight() && r.findUnconvertedLedger() == nil
}

func (r *Replica) scheduleApply(delay time.Duration) {
	if r.follower.isApplyScheduled {
		return
	}
	r.follower.isApplyScheduled = true
	r.config.Loop.Schedule(delay, func() {
		r.follower.isApplyScheduled = false
		r.runTask(r.applyNextBatch)
	})
}

// readAhead decodes, outside the loop, the logged batches that the ledger needs next.
func (r *Replica) readAhead() {
	follower, ledger := &r.follower, r.ledger
	first := ledger.NextHeight()
	for follower.decoded[first] != nil {
		first++
	}
	last := min(r.log.DurableHeight(), ledger.NextHeight()+maxBufferedBatches)
	if follower.isReading || first > last || first > ledger.NextHeight()+maxBufferedBatches/2 {
		return
	}
	var batches []*engine.Batch
	decodeBatch := func(certificate *protocol.Certificate, body []byte) error {
		batch, err := r.decodeBatch(certificate, body)
		batches = append(batches, batch)
		return err
	}
	r.readForLedger(&follower.isReading, r.readLoggedBatches, first, last, decodeBatch, func() {
		for _, batch := range batches {
			follower.decoded[batch.Certificate.Header.Height] = batch
		}
	})
}

// readForLedger calls visit, outside the loop, for the logged batches from first to at most
// last. It then calls onSuccess, unless the ledger was closed. It sets isReading meanwhile.
func (r *Replica) readForLedger(isReading *bool, read batchReader, first, last protocol.BatchHeight, visit batchVisitor, onSuccess func()) {
	ledger := r.ledger
	*isReading = true
	var err error
	r.offloadTask(func() { err = r.visitBatches(read, first, int(last-first+1), visit) }, func() {
		if r.ledger != ledger {
			return
		}
		*isReading = false
		if err != nil {
			r.handleFailedReplayRead(first, err)
			return
		}
		onSuccess()
		r.applyNextBatch()
	})
}

// commitBatch makes batch visible to readers, and only then answers its clients (P5).
func (r *Replica) commitBatch(batch *engine.Batch, executed *candidate) error {
	header := &batch.Certificate.Header
	r.vouchers.auditFailedProposal(&r.candidates, executed)
	if err := r.ledger.Commit(executed.execution, batch.Certificate); err != nil {
		return err
	}
	if err := r.checkProtocolVersion(header.NextEpoch()); err != nil {
		return err
	}
	r.advanceMachine(batch.Certificate)
	if !r.isParticipating() {
		return nil
	}
	r.recordBatchDuration(batch, executed)
	if executed.selection != nil {
		r.delivery.ConfirmSelection(executed.selection, batch.Body)
		counts := batch.Body.CountItems()
		r.config.Logger.Debug("applied an own proposal", "height", header.Height, "operations", counts.Operations,
			"messages", counts.Messages, "checkpoints", counts.Checkpoints, "bytes", len(batch.Body.Encoded()),
			"pending_operations", r.mempool.CountOperations(), "duration_ms", r.config.Loop.Now().Sub(r.policy.ProposalTime()).Milliseconds())
	}
	if r.mempool.ResolveBatch(header, executed.execution.IterateOutcomes) {
		r.policy.RecordProgress(r.config.Loop.Now())
	}
	r.delivery.HandleBatch(batch)
	r.recordDeliveryProgress()
	r.resolveCheckpointRequests()
	r.drain.announceCertificate(batch.Certificate, r.hasSavedEveryChain)
	r.notifySubscribers(batch)
	r.traffic.recordBatch(batch.Body, r.config.Loop.Now())
	r.timing.FinishBatch(batch.Certificate, len(executed.execution.Authorizations()))
	r.publishStatus()
	return nil
}

// advanceMachine tells the machine that the ledger is at certificate, and starts
// to serve once the fence allows it.
func (r *Replica) advanceMachine(certificate *protocol.Certificate) {
	follower, now := &r.follower, r.config.Loop.Now()
	follower.applied = certificate
	r.rebuilder.DeleteThrough(certificate.Header.Height)
	r.signatures.cancelEarlyJobs(certificate.Header.Height)
	if unconverted := r.findUnconvertedLedger(); unconverted != nil {
		r.machine.SetReady(now, false)
		(&conversion{replica: r, ledger: unconverted, startTime: now}).schedulePoll()
	}
	if certificate.Header.Height > follower.machineTip.Header.Height {
		follower.machineTip = certificate
		r.machine.Advance(now, certificate)
		r.candidates.clear()
	}
	r.startVoting()
}

// startVoting does nothing until the ledger is at the machine's tip, and a standby has ended.
func (r *Replica) startVoting() {
	if r.startup.standby.isActive || r.follower.applied.Header.Height < r.follower.machineTip.Header.Height {
		return
	}
	r.machine.SetReady(r.config.Loop.Now(), r.findUnconvertedLedger() == nil)
	r.startDelivery()
}
