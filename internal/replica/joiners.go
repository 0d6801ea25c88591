package replica

import (
	"math"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The work for a joiner's late pivot, as parts of the network's intervals. See docs/internals/bootstrap.md#late-pivot.
const (
	// Expedited checkpoints cover every chain within CheckpointInterval / passDivisor,
	// except the changes of the last CheckpointInterval / minAgeDivisor.
	passDivisor, minAgeDivisor = 7, 12
	// maxExpeditedInterval is the time between two batches from which the second gets no more of them.
	maxExpeditedInterval = 100 * time.Millisecond
	// A batch that takes slowdownFactor times the usual time, plus slowdownMargin, halves their
	// rate. Any other adds shareStep of the full rate.
	slowdownFactor, slowdownMargin = 1.5, 10 * time.Millisecond
	shareStep                      = 1.0 / 8
	// usualDurationBatches is the number of batches over which the usual time is averaged.
	usualDurationBatches = 32
	// savepointFactor multiplies the rate of savepoints.
	savepointFactor = 5
)

// expediter is what a replica needs of its previous batch to prepare a late pivot for a peer.
type expediter struct {
	previous *protocol.Header
	wasLate  bool
	// usualDuration is the time of a batch while no checkpoints are requested.
	usualDuration time.Duration
	// share is the part of the full rate of checkpoints that the batches tolerate.
	share float64
}

func (e *expediter) recordBatch(duration, targetDuration time.Duration, isRequested bool) {
	e.wasLate = duration > targetDuration
	switch {
	case e.usualDuration == 0:
		e.usualDuration = duration
	case !isRequested:
		e.usualDuration, e.share = e.usualDuration+(duration-e.usualDuration)/usualDurationBatches, 1.0/2
	case e.wasLate || duration > time.Duration(slowdownFactor*float64(e.usualDuration))+slowdownMargin:
		e.share /= 2
	default:
		e.share = min(e.share+shareStep, 1)
	}
}

// appendExpeditedCheckpoints appends the chains that the next proposal checkpoints early.
func (r *Replica) appendExpeditedCheckpoints(ids []protocol.ChainID) []protocol.ChainID {
	if r.checkpoints.expediter.wasLate || !r.stateSync.AreCheckpointsRequested() {
		return ids
	}
	parent, now, interval := &r.follower.applied.Header, protocol.NewTimestamp(r.config.Loop.Now()), r.network.CheckpointInterval
	elapsed := min(max(now.Sub(parent.Timestamp), 0), maxExpeditedInterval)
	quota := math.Ceil(r.checkpoints.expediter.share * float64(parent.ManifestRoot.Count) * elapsed.Seconds() / (interval / passDivisor).Seconds())
	return r.ledger.AppendOldestUncovered(ids, int(quota), now.Add(-interval/minAgeDivisor))
}

// addRequestedSavepoint follows each applied batch. Certified time selects the extra savepoints, so that peers offer the same ones.
func (r *Replica) addRequestedSavepoint() {
	certificate, previous := r.follower.applied, r.checkpoints.expediter.previous
	header := &certificate.Header
	r.checkpoints.expediter.previous = header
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
func (r *Replica) serveJoiners(batchDuration time.Duration) {
	targetDuration := r.policy.GetTargetDuration()
	if !r.isNodeRejoining() {
		r.stateSync.RecordBatch(batchDuration > targetDuration/2)
	}
	r.checkpoints.expediter.recordBatch(batchDuration, targetDuration, r.stateSync.AreCheckpointsRequested())
	r.addRequestedSavepoint()
}

func (r *Replica) isNodeRejoining() bool {
	return r.config.IsRejoining != nil && r.config.IsRejoining()
}
