package replica

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

const (
	// maxBufferedBatches bounds the batches held in memory ahead of the log, and ahead of the ledger.
	maxBufferedBatches = batchlog.MaxBufferedBatches
	// maxLogReadBytes bounds one read of several batches for the ledger.
	maxLogReadBytes = 4 << 20
)

// follower tracks logged batches on their way to the ledger.
type follower struct {
	// applied is the certificate of the ledger's latest batch, once that is at or above the pivot.
	applied *protocol.Certificate
	// machineTip is the tip of the consensus machine.
	machineTip *protocol.Certificate

	// decoded holds logged batches that the ledger is about to apply.
	decoded          map[protocol.BatchHeight]*engine.Batch
	isReading        bool
	isExecuting      bool
	isApplyScheduled bool
}

func (r *Replica) handleCertified(certified consensus.Certified) {
	if r.machine.IsMarginMissed() && !r.status.Load().Consensus.MarginMissed {
		r.publishStatus() // Before any client or other partition hears of the batch.
	}
	if certified.Certificate.Header.Height < r.log.NextHeight() {
		return
	}
	r.rebuilder.recordCertified(certified)
	if certified.Body == nil {
		r.fetcher.SetHint(certified.Source)
		return
	}
	if executed := r.candidates.byHash[certified.HeaderHash]; executed != nil && r.delivery != nil {
		r.delivery.AnnounceCertificate(certified.Certificate, executed.execution.Body())
	}
	r.log.BufferBatch(certified)
	r.appendBufferedBatches()
}

// isLogQueueFull reports that no more certified batches may wait for the disk.
// The replica fetches those that it misses meanwhile once the queue has drained.
func (r *Replica) isLogQueueFull() bool {
	return r.space.isAwaitingPruning || r.log.QueuedBytes() > maxUnwrittenResponses*r.options.FetchBytes || r.machine.IsConflictDeferred(r.config.Loop.Now())
}

// appendBufferedBatches reports whether it has extended the log.
func (r *Replica) appendBufferedBatches() (isExtended bool) {
	for r.startup.pivot != nil && !r.isLogQueueFull() {
		batch, found := r.log.TakeBuffered()
		if !found || !r.appendBatch(batch, false) {
			break
		}
		isExtended = true
	}
	return isExtended
}

// appendBatch reports whether batch, which is at the log's next height, extends the log.
// isUnchecked marks a batch below the pivot whose votes are not verified, and which a verified one follows in the same write.
func (r *Replica) appendBatch(batch batchlog.Batch, isUnchecked bool) bool {
	height, pivot := batch.Certificate.Header.Height, &r.startup.pivot.Header
	batch.RecordsProgress = !isUnchecked && r.config.RecordProgress != nil && r.machine.ShouldRecordBatch(height)
	// A batch that conflicts with the record must not replace it.
	for check := &r.recordCheck; check != nil; check = check.next {
		check.compareHeader(&batch.Certificate.Header)
	}
	batch.RecordsProgress = batch.RecordsProgress && !r.recordCheck.isReplaced
	batch.UncheckedRecords = r.listUncheckedRecords()
	err := r.log.Append(batch, pivot)
	if err == nil && (isUnchecked || r.config.Verifier.IsBeforeTrustRoot(batch.Certificate.Header.Epoch)) {
		r.refiller.storedVotes.addUnchecked(height, height)
	}
	switch executed := r.candidates.byHash[batch.HeaderHash]; {
	case err != nil && r.suspectFork(&batch.Certificate.Header), errors.Is(err, batchlog.ErrRetiredEpoch):
	case err != nil && height <= pivot.Height:
		r.discardLog(err)
	case err != nil && r.machine.DeferConflict(r.config.Loop.Now()):
	case err != nil:
		r.stopPartition(err)
	case executed != nil:
		r.follower.decoded[height] = &engine.Batch{Certificate: batch.Certificate, Body: executed.execution.Body()}
	}
	return err == nil
}

func (r *Replica) handleDurableBatch() {
	r.timing.Record(timing.Logged, r.log.DurableHeight())
	r.server.ServeWaitingRequests()
	r.applyNextBatch()
}

// resetLog discards the log, so that it can be filled from the pivot's ReplayFrom.
func (r *Replica) resetLog() {
	r.log.Reset(r.startup.pivot, selectHighest(r.log.Floor(), r.follower.machineTip, r.log.Tip()), r.config.Verifier.LatestEpoch().Epoch)
}

// selectHighest returns the highest of the certificates that are not nil.
func selectHighest(certificates ...*protocol.Certificate) (highest *protocol.Certificate) {
	for _, certificate := range certificates {
		if highest == nil || certificate != nil && certificate.Header.Height > highest.Header.Height {
			highest = certificate
		}
	}
	return highest
}
