package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxStalledWait is the time without a new certificate after which a replica stops waiting for the archives, because the quorum may need its vote.
const maxStalledWait = 5 * time.Second

// spaceState keeps a replica that starts on a nearly full disk from using up the released
// reserve before it has pruned. See docs/operating/disk.md#a-full-disk.
type spaceState struct {
	// isAwaitingPruning suspends appends, fetches and restores. It is set only at the start.
	isAwaitingPruning bool
	hasLoggedWait     bool
	// certifiedHeight is the partition's highest certified batch, which was first seen at certifiedTime.
	certifiedHeight protocol.BatchHeight
	certifiedTime   time.Time
}

// updatePruningWait follows pruneStorage. It ends the wait once there is space, no pruning is left that needs no new batch,
// or the partition makes no progress without this replica.
func (r *Replica) updatePruningWait() {
	if !r.space.isAwaitingPruning {
		return
	}
	canWait := r.ledger != nil && r.config.Store.IsLowOnSpace()
	now := r.config.Loop.Now()
	if height := r.machine.HighestCertificate().Header.Height; height > r.space.certifiedHeight || r.space.certifiedTime.IsZero() {
		r.space.certifiedHeight, r.space.certifiedTime = height, now
	}
	needsArchives := canWait && r.isLogRetainedForArchives() && now.Sub(r.space.certifiedTime) < maxStalledWait
	if needsArchives && !r.space.hasLoggedWait {
		r.space.hasLoggedWait = true
		r.config.Logger.Warn("the disk is nearly full; storing no new batch until the archives hold the log, or space is freed")
	}
	if r.space.isAwaitingPruning = needsArchives || canWait && r.retention.isPruning; !r.space.isAwaitingPruning {
		r.appendBufferedBatches()
	}
}

// isLogRetainedForArchives reports that the log has batches below its savepoints, which reports of the configured archives would release.
func (r *Replica) isLogRetainedForArchives() bool {
	quorum := r.countRequiredArchives()
	return !r.config.Archive && quorum > 0 && quorum <= r.retention.archiveCount &&
		max(r.findArchivedHeight()+1, r.log.FirstHeight()) < r.findOldestRetainedSavepoint().Certificate.Header.ReplayFrom
}
