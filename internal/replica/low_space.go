package replica

import (
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// maxStalledWait is the time without a new certificate after which a replica stops waiting for the archives, because the quorum may need its vote.
const maxStalledWait = 5 * time.Second

// spaceState keeps a replica that starts on a nearly full disk from using up the released
// reserve before it has pruned. See docs/operating/disk.md#a-full-disk.
type spaceState struct {
	// isAwaitingPruning suspends appends, fetches and restores. It is set at the start, by resumePruningWait and by updateEvictionWait.
	isAwaitingPruning bool
	// isPruningPending reports that the wait, even if suspended, has a cause in this partition. It is true until the first maintenance.
	isPruningPending atomic.Bool
	// suspendedHeight, if not 0, is the log's next height when a stall suspended the wait.
	suspendedHeight protocol.BatchHeight
	hasLoggedWait   bool
	// certifiedHeight is the partition's highest certified batch, which it has been for stalledDuration.
	// That counts maintenance intervals, so that a pause of the process is no stall.
	certifiedHeight protocol.BatchHeight
	stalledDuration time.Duration
	// hasCaughtUp reports that an archive has stored every known batch since its start, and so waits no more.
	hasCaughtUp bool
	// releasedHeight is that of the history stores at the previous maintenance, which pruneStorage has seen since.
	releasedHeight protocol.BatchHeight
}

// IsPruningPending reports that the partition has yet to free space on a nearly full disk. It is safe for concurrent use.
func (r *Replica) IsPruningPending() bool {
	return r.space.isPruningPending.Load() && r.Status().Phase != PhaseStopped
}

// isNodePruningPending reports that new batches would use up the space that a partition on the same disk needs for its pruning.
func (r *Replica) isNodePruningPending() bool {
	return r.config.IsNodePruningPending != nil && r.config.IsNodePruningPending()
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
	switch {
	case r.config.History != nil:
		r.updateEvictionWait()
	case space.isAwaitingPruning:
		r.checkPruningWait()
	default:
		space.isPruningPending.Store(space.suspendedHeight != 0 && r.ledger != nil && r.isLogRetainedForArchives())
	}
	// A replica that is current and has reached its peers is about to vote, and must store the result.
	if r.log.NextHeight() > height && r.machine.Fence() != consensus.FenceQuerying {
		space.suspendedHeight, space.hasCaughtUp = 0, space.hasCaughtUp || !space.isAwaitingPruning
	}
}

// updateEvictionWait makes an archive that catches up on a nearly full disk wait until it has evicted the batches above its
// cache size. It can wait repeatedly, because fetches can be faster than evictions. No quorum needs it, so a stall ends no wait.
func (r *Replica) updateEvictionWait() {
	space, history := &r.space, r.config.History
	if space.hasCaughtUp {
		return
	}
	canWait := r.ledger != nil && r.config.Store.IsLowOnSpace()
	needsStores := canWait && max(space.releasedHeight+1, r.log.FirstHeight()) <
		min(history.GetReleaseTarget()+1, r.findOldestRetainedSavepoint().Header.ReplayFrom)
	space.releasedHeight = history.GetReleasedHeight()
	if needsStores && !space.hasLoggedWait {
		space.hasLoggedWait = true
		r.config.Logger.Warn("the disk is nearly full; storing no new batch until the log is read back from every history store and evicted, or space is freed")
	}
	wasWaiting := space.isAwaitingPruning
	isPending := needsStores || wasWaiting && canWait && r.retention.isPruning
	space.isPruningPending.Store(isPending)
	space.isAwaitingPruning = isPending || canWait && r.isNodePruningPending()
	if wasWaiting && !space.isAwaitingPruning {
		r.appendBufferedBatches()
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
	isPruning := canWait && r.retention.isPruning
	space.isPruningPending.Store(needsArchives || isPruning)
	needsWait := needsArchives || canWait && r.isNodePruningPending()
	if needsWait && !r.isPartitionStalled() || isPruning {
		return
	}
	if space.isAwaitingPruning = false; needsWait {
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
	return r.ledger != nil && !r.config.Archive && r.engine.IsSearching() && r.config.Store.IsLowOnSpace() && !r.isPartitionStalled()
}

// isLogRetainedForArchives reports that the log has batches below its savepoints, which reports of the configured archives would release.
func (r *Replica) isLogRetainedForArchives() bool {
	quorum := r.countRequiredArchives()
	return !r.config.Archive && quorum > 0 && quorum <= r.retention.archiveCount &&
		max(r.findArchivedHeight()+1, r.log.FirstHeight()) < r.findOldestRetainedSavepoint().Header.ReplayFrom
}
