package replica

// spaceState keeps a replica that starts on a nearly full disk from using up the released
// reserve before it has pruned. See docs/operating/disk.md#a-full-disk.
type spaceState struct {
	// isAwaitingPruning suspends appends, fetches and restores. It is set only at the start.
	isAwaitingPruning bool
	hasLoggedWait     bool
}

// updatePruningWait follows pruneStorage. It ends the wait once there is space, or no pruning is left that needs no new batch.
func (r *Replica) updatePruningWait() {
	if !r.space.isAwaitingPruning {
		return
	}
	canWait := r.ledger != nil && r.config.Store.IsLowOnSpace()
	needsArchives := canWait && r.isLogRetainedForArchives()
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
	quorum := r.config.ArchiveQuorum
	return !r.config.Archive && quorum > 0 && quorum <= r.retention.archiveCount &&
		max(r.findArchivedHeight()+1, r.log.FirstHeight()) < r.findOldestRetainedSavepoint().Certificate.Header.ReplayFrom
}
