package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The checkpoints for a joiner omit the changes of the last CheckpointInterval / minAgeDivisor.
// See docs/internals/earlier-versions.md#rejoin.
const minAgeDivisor = 12

// serveJoiners follows each applied batch, so that the work for joiners yields to slow batches.
func (r *Replica) serveJoiners(certificate *protocol.Certificate, checkpointCount int, batchDuration, localDuration time.Duration) {
	r.engine.RecordBatch(certificate, engine.BatchTiming{
		Duration: batchDuration, LocalDuration: localDuration, TargetDuration: r.policy.GetUnloadedTargetDuration(),
		HasSpareVoters: r.hasSpareVoters(&certificate.Header), IsRejoining: r.isNodeRejoining(),
	})
	expediter := &r.checkpoints.expediter
	// Only the leader sees most requests. Its successor must not take their cost for the usual.
	isExpedited := expediter.chargeBudget(&certificate.Header, checkpointCount, r.network.CheckpointInterval)
	expediter.recordBatch(batchDuration, r.policy.GetTargetDuration(), isExpedited || r.engine.AreCheckpointsRequested() || r.hasRequestedCheckpoints())
}

func (r *Replica) isNodeRejoining() bool {
	return r.config.IsRejoining != nil && r.config.IsRejoining()
}
