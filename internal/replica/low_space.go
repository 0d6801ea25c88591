package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// maxStalledWait is the time without a new certificate after which a replica stops waiting for the archives, because the quorum may need its vote.
const maxStalledWait = 5 * time.Second

// spaceState keeps a replica that starts on a nearly full disk from using up the released
// reserve before it has pruned. See docs/operating/disk.md#a-full-disk.
type spaceState struct {
	// isAwaitingPruning suspends appends, fetches and restores. It is set at the start, and by resumePruningWait.
	isAwaitingPruning bool
	// suspendedHeight, if not 0, is the log's next height when a stall suspended the wait.
	suspendedHeight protocol.BatchHeight
	hasLoggedWait   bool
	// certifiedHeight is the partition's highest certified batch, which it has been for stalledDuration.
	// That counts maintenance intervals, so that a pause of the process is no stall.
	certifiedHeight protocol.BatchHeight
	stalledDuration time.Duration
}

func (r *Replica) isPartitionStalled() bool {
	return r.space.stalledDuration >= maxStalledWait && r.machine.HighestCertificate().Header.Height <= r.space.certifiedHeight
}

// updatePruningWait follows pruneStorage. It ends the wait once there is space or no pruning is left that needs no new batch.
// It suspends the wait if the partition makes no progress without this replica.
func (r *Replica) updatePruningWait() {
	space, height := &r.space, r.machine.HighestCertificate().Header.Height
	if space.stalledDuration += r.options.MaintenanceInterval; height > space.certifiedHeight {
		space.certifiedHeight, space.stalledDuration = height, 0
	}
	if space.isAwaitingPruning {
		r.checkPruningWait()
	}
	// A replica that is current and has reached its peers is about to vote, and must store the result.
	if r.log.NextHeight() > height && r.machine.Fence() != consensus.FenceQuerying {
		space.suspendedHeight = 0
	}
}

func (r *Replica) checkPruningWait() {
	space := &r.space
	canWait := r.ledger != nil && r.config.Store.IsLowOnSpace()
	needsArchives := canWait && r.isLogRetainedForArchives()
	if needsArchives && !space.hasLoggedWait {
		space.hasLoggedWait = true
		r.config.Logger.Warn("the disk is nearly full; storing no new batch until the archives hold the log, or space is freed")
	}
	if needsArchives && !r.isPartitionStalled() || canWait && r.retention.isPruning {
		return
	}
	if space.isAwaitingPruning = false; needsArchives {
		space.suspendedHeight = r.log.NextHeight()
	}
	r.appendBufferedBatches()
}

// resumePruningWait undoes a suspension if the replica has stored nothing since, and now learns of later
// batches. It had then only not heard from its peers, whose archives may be about to report.
func (r *Replica) resumePruningWait() {
	if space := &r.space; space.suspendedHeight != 0 && !r.isPartitionStalled() {
		space.isAwaitingPruning, space.suspendedHeight = space.suspendedHeight == r.log.NextHeight(), 0
	}
}

// isAwaitingPivot reports that no batch may be fetched during the search for a pivot.
// A nearly full disk may hold the snapshot, but not also the batches that it replaces.
func (r *Replica) isAwaitingPivot() bool {
	return r.ledger != nil && !r.config.Archive && r.stateSync.IsSearching() && r.config.Store.IsLowOnSpace() && !r.isPartitionStalled()
}

// isLogRetainedForArchives reports that the log has batches below its savepoints, which reports of the configured archives would release.
func (r *Replica) isLogRetainedForArchives() bool {
	quorum := r.countRequiredArchives()
	return !r.config.Archive && quorum > 0 && quorum <= r.retention.archiveCount &&
		max(r.findArchivedHeight()+1, r.log.FirstHeight()) < r.findOldestRetainedSavepoint().Certificate.Header.ReplayFrom
}
