package consensus

import (
	"errors"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A member is a witness of a batch if it had locked or logged that batch before its start. A quorum locks every certified batch, so after
// a power loss a sufficient set of answers includes an intact witness of the highest one. Without one, the members were rolled back,
// and know that batch only from a node outside the committee. That node may lack the body, and its partitions can end at different times.

// unwitnessedBatchCause is part of the error of a partition whose members have not recorded its last known batch. "cairn resume" searches for it.
const unwitnessedBatchCause = "no member has logged the last known batch before its restart"

// unfetchedBatchCause is part of the error of a node that can continue once it has fetched the last known batch.
const unfetchedBatchCause = "no intact member has the last known batch, and this node has not fetched it from another peer yet"

// stalledTipAge is the age of a tip beyond which a member that lacks several certified batches is not merely about to apply them.
const stalledTipAge = 250 * time.Millisecond

// getWitnessedHeight returns the highest height of which this node is a witness. It ignores
// the log, which receives batches from peers while the node is querying, also before a further restart.
func (f *fence) getWitnessedHeight() protocol.BatchHeight {
	recordedHeight := f.progress.Record.Height
	if !f.intact && recordedHeight > 0 {
		recordedHeight++ // The node may have lost a lock on the successor.
	}
	return max(recordedHeight, f.progress.votedHeight)
}

// isHighestOnlyRelayed reports whether a fence answer must say that this member is no witness of the highest known batch.
// Earlier releases reject such an answer, so while a member has stayed up, only one that has stalled below that batch sends it.
func (f *fence) isHighestOnlyRelayed() bool {
	if f.state == FencePassed {
		maxAge := stalledTipAge
		if f.highest.Header.Height == f.tip.Header.Height+1 {
			maxAge += MaxIdle // That batch can have ended an idle interval just now.
		}
		// Fetching old batches resets tipTime, so the tip's certified timestamp counts too.
		isTipOld := f.now.Sub(f.tipTime) > maxAge || f.now.Sub(f.tip.Header.Timestamp.Time()) > stalledTipAge+MaxIdle
		return !f.isCurrent() && isTipOld && f.isRecentMember(f.key)
	}
	return f.state == FenceQuerying && f.getWitnessedHeight() < f.highest.Header.Height &&
		f.isRecentMember(f.key) && !f.summarizeFenceAnswers().anyPassed
}

// isRecentMember reports whether key is in the committee that has certified the highest known batch, or in a later one.
func (f *fence) isRecentMember(key protocol.PublicKey) bool {
	for epoch := f.highest.Header.Epoch; epoch <= f.getLatestEpoch(); epoch++ {
		if record, known := f.config.Verifier.FindEpoch(epoch); known {
			if _, isMember := record.FindMember(key); isMember {
				return true
			}
		}
	}
	return false
}

// describeMissingWitness returns why the members cannot continue after a batch of which none is an intact witness, or "".
func (f *fence) describeMissingWitness(summary *answerSummary) string {
	if summary.anyPassed && !summary.fewIntact || f.isBatchLocked(f.highest.hash) {
		return ""
	}
	// The highest certificate is not the reference, because members that have answered may have certified it since.
	answeredHeight := min(f.progress.initialTip.Height, f.highest.Header.Height)
	var witnessedHeight, intactHeight protocol.BatchHeight
	addWitness := func(key protocol.PublicKey, height protocol.BatchHeight, isIntact bool) {
		if !f.isRecentMember(key) {
			return
		}
		witnessedHeight = max(witnessedHeight, height)
		if isIntact {
			intactHeight = max(intactHeight, height)
		}
	}
	addWitness(f.key, f.getWitnessedHeight(), f.intact)
	for key, answer := range f.answers {
		answeredHeight = max(answeredHeight, min(answer.height, f.highest.Header.Height))
		if !answer.isRelayed {
			addWitness(key, answer.height, answer.intact)
		}
	}
	// The certificate of a batch that a peer has reported as lost can arrive before any answer at its height.
	for _, record := range f.progress.peerRecords {
		if !f.isRecordAhead(&record) && !f.isRecordDiscarded(&record) {
			answeredHeight = max(answeredHeight, min(record.Height, f.highest.Header.Height))
		}
	}
	// The end of a sole partition is always a consistent cut. The witnesses of an epoch's last batch may all have retired.
	needsCut := f.network.PartitionCount > 1 && !f.highest.Header.SwitchesEpoch
	// Members that have stayed up may still be certifying, so their answers need to reach only this node's record.
	requiredHeight := answeredHeight
	if summary.anyPassed {
		requiredHeight = min(answeredHeight, f.progress.Record.Height)
	}
	switch {
	case requiredHeight <= launchBatchCount:
		return ""
	case witnessedHeight < requiredHeight && needsCut:
		return unwitnessedBatchCause + ", so the remaining partitions can end at different times"
	case intactHeight < requiredHeight && f.tip.Header.Height < answeredHeight:
		return unfetchedBatchCause
	}
	return ""
}

// lacksOnlyHighestBatch reports that every peer has answered, and that only unfetchedBatchCause keeps the node in FenceQuerying.
func (f *fence) lacksOnlyHighestBatch() bool {
	if f.state != FenceQuerying || !errors.As(f.err, new(oldStateError)) {
		return false
	}
	summary := f.summarizeFenceAnswers()
	if !summary.sufficient || len(summary.missing) > 0 || f.describeOldState(&summary) != unfetchedBatchCause {
		return false
	}
	return f.config.DescribeFenceDelay == nil || f.config.DescribeFenceDelay(&f.highest.Header, f.guard.hasRunningMembers) == ""
}
