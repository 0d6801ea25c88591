package replica

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

const (
	// retainedSavepoints is the number of durable savepoints that a joiner can choose from.
	retainedSavepoints = 2
	// archiveReportIntervals is the number of maintenance intervals for which an
	// archive's report counts. An archive that stopped reporting may have lost its disk.
	archiveReportIntervals = 20
)

// archiveReport lists the batches that another holder of history has intact.
type archiveReport struct {
	ranges protocol.BatchRanges
	expiry time.Time
}

type retentionState struct {
	// reports holds the latest report of each configured archive.
	reports map[protocol.PublicKey]archiveReport
	// exclusions holds, for each archive that has named another committee than the latest, the time until which its reports are ignored.
	exclusions map[protocol.PublicKey]time.Time
	// archiveCount is the number of configured archives at the latest report or maintenance.
	archiveCount int
	// collectedHeight is the argument of the latest garbage collection.
	collectedHeight protocol.BatchHeight
	isPruning       bool
}

// isTipInRetiredEpoch reports that the log counts as no copy, because retired keys can certify another
// history. A certificate of the current committee binds the log to the network's by parent hashes.
func (r *Replica) isTipInRetiredEpoch() bool {
	tip := r.follower.machineTip
	return tip != nil && tip.Header.Epoch < r.config.Verifier.LatestEpoch().Epoch
}

func (r *Replica) announceIntactRanges() {
	if !r.config.Archive {
		return
	}
	intact, _ := r.listLogRanges()
	if r.config.History != nil {
		intact = intact.Intersect(r.config.History.ListCopiedRanges()) // Every archive may lose its disk.
	}
	if r.machine.Status().Fence == consensus.FenceQuerying {
		intact = nil // The latest epoch is unknown. The notice withdraws that of an earlier process.
	} else if r.isTipInRetiredEpoch() {
		return
	}
	r.broadcastMessage(peer.LaneReplica, encodeMessage(kindCommitteeNotice, &committeeNotice{r.config.Verifier.LatestEpoch().ComputeFingerprint()}))
	r.broadcastMessage(peer.LaneReplica, encodeMessage(kindArchived, &archivedNotice{intact[max(0, len(intact)-maxReportedRanges):]}))
}

// handleCommitteeNotice excludes an archive that retired keys may have misled. They can forge committee changes up to any epoch number.
func (r *Replica) handleCommitteeNotice(from protocol.PublicKey, notice *committeeNotice) {
	retention := &r.retention
	if notice.fingerprint == r.config.Verifier.LatestEpoch().ComputeFingerprint() || !slices.Contains(r.config.ListArchives(), from) {
		delete(retention.exclusions, from)
		return
	}
	if retention.exclusions == nil {
		retention.exclusions = map[protocol.PublicKey]time.Time{}
	}
	retention.exclusions[from] = r.config.Loop.Now().Add(archiveReportIntervals * r.options.MaintenanceInterval)
	delete(retention.reports, from)
}

func (r *Replica) handleArchivedNotice(from protocol.PublicKey, notice *archivedNotice) {
	r.expireArchiveReports()
	if slices.Contains(r.config.ListArchives(), from) && r.config.Loop.Now().After(r.retention.exclusions[from]) {
		r.retention.reports[from] = archiveReport{notice.ranges, r.config.Loop.Now().Add(archiveReportIntervals * r.options.MaintenanceInterval)}
	}
}

func (r *Replica) expireArchiveReports() {
	archives := map[protocol.PublicKey]bool{}
	for _, key := range r.config.ListArchives() {
		archives[key] = true
	}
	r.retention.archiveCount = len(archives)
	maps.DeleteFunc(r.retention.reports, func(key protocol.PublicKey, report archiveReport) bool {
		return r.config.Loop.Now().After(report.expiry) || !archives[key]
	})
}

// countRequiredArchives returns the number of archives that must hold a batch before this replica deletes it.
func (r *Replica) countRequiredArchives() int {
	if r.config.CountRequiredArchives != nil {
		return r.config.CountRequiredArchives(r.retention.archiveCount)
	}
	return r.config.ArchiveQuorum
}

// listArchivedRanges returns the batches that are intact on ArchiveQuorum other holders.
func (r *Replica) listArchivedRanges() protocol.BatchRanges {
	quorum := r.countRequiredArchives()
	if r.config.Archive || quorum < 1 || quorum > len(r.retention.reports) {
		return nil
	}
	holders := make([]protocol.BatchRanges, 0, len(r.retention.reports))
	for _, report := range r.retention.reports {
		holders = append(holders, report.ranges)
	}
	return protocol.FindCopiedRanges(holders, quorum)
}

// findArchivedHeight returns the height up to which this log is not needed as history:
// each batch from its first to that height is in listArchivedRanges.
func (r *Replica) findArchivedHeight() protocol.BatchHeight {
	switch {
	case r.config.History != nil:
		return r.config.History.GetReleasedHeight()
	case r.config.Archive:
		return 0
	case r.config.PruneWithoutArchive:
		return math.MaxInt64
	}
	first, _ := r.config.Log.Bounds()
	copied := r.listArchivedRanges()
	if height := copied.FindFirstAbsent(first) - 1; copied.Contains(height) {
		return height
	}
	return 0
}

// findOldestRetainedSavepoint returns the oldest savepoint that a restart or a joiner may need.
func (r *Replica) findOldestRetainedSavepoint() *protocol.Certificate {
	savepoints := versions.ListSavepoints(r.config.Store)
	durableHeight, leasedHeight := r.ledger.Status().SavepointHeight, r.engine.FindLeasedHeight()
	if r.config.History != nil {
		leasedHeight = min(leasedHeight, cmp.Or(r.config.History.GetPinnedHeight(), leasedHeight))
	}
	retainedCount := retainedSavepoints
	if r.space.isAwaitingPruning && !r.config.Archive && r.config.Store.IsLowOnSpace() {
		retainedCount = 1 // The log of the earlier savepoint may take the space that a restore needs.
	}
	for len(savepoints) > retainedCount && savepoints[retainedCount].Header.Height <= durableHeight && savepoints[1].Header.Height <= leasedHeight {
		savepoints = savepoints[1:]
	}
	return savepoints[0].Certificate
}

func (r *Replica) pruneStorage() {
	retention := &r.retention
	if r.ledger == nil || retention.isPruning || r.log.IsResetting() {
		return
	}
	oldest := r.findOldestRetainedSavepoint()
	garbageHeight := min(oldest.Header.Height, r.ledger.Status().SavepointHeight)
	firstNeeded := min(oldest.Header.ReplayFrom, r.log.DurableHeight())
	if r.isParticipating() {
		firstNeeded = min(firstNeeded, r.delivery.FindRetentionFloor())
	}
	logHeight := min(firstNeeded, r.ledger.RetentionFloor(), r.findArchivedHeight()+1)
	if garbageHeight <= retention.collectedHeight && logHeight <= r.log.FirstHeight() {
		return
	}
	retention.isPruning, retention.collectedHeight = true, garbageHeight
	r.log.RecordPruning(logHeight)
	// A batch that the archives cannot get, or that a stopped chain needs, must not keep the later ones.
	first, _ := r.config.Log.Bounds()
	released := r.ledger.ListUnneededBatches().Intersect(protocol.NewBatchRanges(max(first, logHeight), max(firstNeeded, 1)-1))
	if r.config.Archive || r.config.History != nil || !r.config.PruneWithoutArchive {
		released = released.Intersect(r.listArchivedRanges())
	}
	if len(released) > 0 {
		r.log.RecordPruning(released[len(released)-1].Last + 1)
	}
	ledger := r.ledger
	var err error
	r.startup.storeLoop.Offload(func() {
		err = errors.Join(ledger.CollectGarbage(garbageHeight), r.config.Log.Prune(logHeight))
		if err == nil && len(released) > 0 {
			err = r.config.Log.ReleaseSegments(released)
		}
	}, func() {
		retention.isPruning = false
		if err != nil {
			r.stopPartition(err)
		}
	})
}
