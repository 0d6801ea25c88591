package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// The work for a joiner's late pivot, as parts of the network's intervals. See docs/internals/bootstrap.md#late-pivot.
const (
	// Its checkpoints omit the changes of the last CheckpointInterval / minAgeDivisor.
	minAgeDivisor = 12
	// savepointFactor multiplies the rate of savepoints.
	savepointFactor = 5
)

// addRequestedSavepoint follows each applied batch. Certified time selects the extra savepoints, so that peers offer the same ones.
func (r *Replica) addRequestedSavepoint(previous *protocol.Header) {
	certificate := r.follower.applied
	header := &certificate.Header
	if r.config.Archive || previous == nil || previous.Height+1 != header.Height || !r.stateSync.AreSavepointsRequested() {
		return
	}
	frequent := r.network.Parameters
	frequent.SavepointInterval = max(frequent.SavepointInterval/savepointFactor, time.Millisecond)
	if !frequent.IsSavepoint(header, previous.Timestamp) || r.network.IsSavepoint(header, previous.Timestamp) {
		return
	}
	// Only parent hashes may have authenticated a fetched batch.
	if r.config.Verifier.VerifyCertificate(certificate) == nil {
		r.ledger.AddSavepoint()
	}
}

// serveJoiners follows each applied batch. The work for joiners yields to slow batches, except on
// a node that is slow because it restores, and that other joiners need as a source.
func (r *Replica) serveJoiners(batch *protocol.CertifiedBatch, batchDuration, localDuration time.Duration) {
	if !r.isNodeRejoining() {
		r.stateSync.RecordBatch(statesync.BatchTiming{
			Duration: batchDuration, LocalDuration: localDuration, TargetDuration: r.policy.GetUnloadedTargetDuration(),
			HasSpareVoters: r.hasSpareVoters(&batch.Certificate.Header),
		})
	}
	expediter := &r.checkpoints.expediter
	r.addRequestedSavepoint(expediter.previous)
	// Only the leader sees most requests. Its successor must not take their cost for the usual.
	isExpedited := expediter.chargeBudget(&batch.Certificate.Header, len(batch.Body.Checkpoints), r.network.CheckpointInterval)
	expediter.recordBatch(batchDuration, r.policy.GetTargetDuration(), isExpedited || r.stateSync.AreCheckpointsRequested() || r.hasRequestedCheckpoints())
}

func (r *Replica) isNodeRejoining() bool {
	return r.config.IsRejoining != nil && r.config.IsRejoining()
}
