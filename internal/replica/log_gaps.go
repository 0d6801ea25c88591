package replica

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/storage"
)

func newLogRefiller(r *Replica) logRefiller {
	return logRefiller{
		config: &r.config, getHighestCertificate: r.getTargetCertificate, requested: map[rangeSource]bool{},
		listReportedRanges: r.listReportedRanges, isHeaderAttested: r.isHeaderAttested,
		storedVotes: newStoredVoteChecker(&r.config, func() bool { return r.log.IsResetting() }),
		listMissing: func() protocol.BatchRanges {
			if r.ledger == nil || r.log.IsResetting() {
				return nil // A restore goes first, and may make the batches unnecessary.
			}
			_, missing := r.listLogRanges()
			if r.config.Archive && r.startup.restoredLogEnd > 0 && r.refiller.storedVotes.isPostponed() {
				// The node's other partitions need the link first.
				return missing.Subtract(protocol.NewBatchRanges(1, r.ledger.NextHeight()-1))
			}
			return missing
		},
		listSources: func() (sources []rangeSource) {
			for _, key := range r.listPeerKeys() {
				sources = append(sources, peerSource{r, key})
			}
			if r.config.History != nil {
				sources = append(sources, storeSource{r})
			}
			return sources
		},
		onStored: func(err error) {
			if err != nil {
				r.stopPartition(err)
			}
			r.runTask(r.applyNextBatch)
		},
	}
}

// listLogRanges returns the batches that count as a copy, and those that the log must have and cannot read.
// An archive must have every batch, in its log or, if that is a cache, in the history store.
// A validator must have those from its first that it may not prune, and the earlier ones that its ledger has yet to apply.
func (r *Replica) listLogRanges() (intact, missing protocol.BatchRanges) {
	integrity := r.refiller.storedVotes.getIntegrity()
	first, _ := r.config.Log.Bounds()
	switch {
	case r.config.Archive:
		missing = integrity.Missing.Union(protocol.NewBatchRanges(1, first-1))
		if history := r.config.History; history != nil && history.IsLogCache() {
			return integrity.Intact.Union(history.ListConfirmedRanges()), missing.Subtract(history.ListStoredRanges())
		}
	case len(integrity.Missing) > 0:
		firstNeeded := r.log.FirstHeight()
		if r.ledger != nil {
			firstNeeded = min(firstNeeded, r.ledger.RetentionFloor()) // A chain that a restore has refused is replayed across its gap.
		}
		missing = integrity.Missing.Subtract(protocol.NewBatchRanges(1, min(r.findArchivedHeight(), firstNeeded-1)))
		released := r.config.Log.ListReleasedRanges()
		if r.ledger != nil {
			released = released.Intersect(r.ledger.ListSkippableBatches())
		}
		missing = missing.Subtract(released)
	}
	if r.ledger != nil && r.ledger.NextHeight() < min(first, r.startup.restoredLogEnd) {
		missing = missing.Union(protocol.NewBatchRanges(r.ledger.NextHeight(), first-1))
	}
	return integrity.Intact, missing
}

// handleFailedReplayRead waits for the scrub and the refill of the batch at height. A validator restores a
// later savepoint instead if no peer has the batch, or if it starts a long gap of archived batches. An archive
// does so after maxFailedPasses attempts. The log is kept.
func (r *Replica) handleFailedReplayRead(height protocol.BatchHeight, cause error) {
	isNeededByRestore := height < r.startup.restoredLogEnd
	isMissing := errors.Is(cause, storage.ErrCorrupt) || (r.config.Archive || isNeededByRestore) && errors.Is(cause, storage.ErrPruned)
	if !isMissing && !storage.IsTransient(cause) {
		r.discardLog(cause)
		return
	}
	gapEnd := r.config.Log.GetIntegrity().Missing.FindFirstAbsent(height)
	isLongArchivedGap := !isNeededByRestore && gapEnd-height > catchup.MaxBatches && gapEnd-1 <= r.findArchivedHeight()
	isUnavailable := r.refiller.unavailable.Contains(height)
	r.refiller.blockedReadCount++
	if !isUnavailable {
		r.refiller.blockedReadCount = 0
	}
	if r.isGapAbandoned() || !r.config.Archive && (isLongArchivedGap || isUnavailable) {
		r.config.Logger.Error("cannot replay the batch log; restoring a later savepoint", "error", cause)
		r.closeLedger(ErrNotReady)
		return
	}
	r.config.Logger.Warn("cannot read the batch log; retrying", "error", cause)
	r.scheduleApply(readRetryDelay)
}

// isGapAbandoned reports that an archive has waited long enough for a batch, and continues from the state of its peers.
func (r *Replica) isGapAbandoned() bool { return r.refiller.blockedReadCount >= maxFailedPasses }

// checkNextBatchAvailable returns an error if the ledger waits for a missing batch that no source has supplied, or for its store.
func (r *Replica) checkNextBatchAvailable() error {
	if r.ledger == nil || !r.refiller.unavailable.Contains(r.ledger.NextHeight()) {
		return r.checkSaveBacklog()
	}
	return fmt.Errorf("partition %d is halted: batches %s are missing from the log, and no reachable peer has them", r.config.Partition, r.refiller.unavailable)
}
