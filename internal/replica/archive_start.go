package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// archiveSearchTimeouts is how long, in units of FetchTimeout, an empty archive neither imports genesis nor fetches a batch while it waits for its peers.
const archiveSearchTimeouts = 2

// archiveStart lets an archive that has started without state restore from its peers, instead of executing all
// batches since genesis or its store's snapshot. Without an early pivot it opens that state and runs it, so it needs no peer.
// The refill then adds the skipped batches. See docs/internals/rejoin.md#archives.
type archiveStart struct {
	// isPending is set until the archive has chosen a pivot, or knows that it needs none.
	isPending bool
	// isSearching reports that the running search for a pivot is for this purpose.
	isSearching bool
	// waitTime is when the replica started or its ledger opened, or the search last waited for a restore slot.
	waitTime time.Time
}

// continueArchiveStart starts or ends the search, and reports whether to wait for a pivot.
func (r *Replica) continueArchiveStart() (isWaiting bool) {
	start, now := &r.startup.archive, r.config.Loop.Now()
	if !start.isPending || r.startup.isImporting {
		return false
	}
	if start.waitTime.IsZero() || r.engine.IsAwaitingSlot() {
		start.waitTime = now
	}
	switch {
	case r.isArchiveFarBehind():
		start.isSearching = true
		r.startRestore()
	case r.machine.Fence() != consensus.FenceQuerying:
		r.stopArchiveSearch()
		start.isPending = false
	}
	return start.isPending && now.Sub(start.waitTime).Abs() < archiveSearchTimeouts*r.options.FetchTimeout
}

func (r *Replica) stopArchiveSearch() {
	start := &r.startup.archive
	if start.isSearching {
		r.engine.CancelRestore()
		r.startup.isRestoring = false
	}
	*start = archiveStart{isPending: start.isPending}
}

// isArchiveFarBehind is false for a log that ends in a retired epoch. Only the batches that follow can show that it is not forged.
func (r *Replica) isArchiveFarBehind() bool {
	applied, target := &protocol.Header{Timestamp: r.config.Genesis.Timestamp}, &r.getTargetCertificate().Header
	if opened := selectHighest(r.follower.applied, r.startup.pivot); opened != nil {
		applied = &opened.Header
	}
	tip := r.log.Tip()
	isLogTrusted := r.log.NextHeight() == 1 || tip != nil && tip.Header.Epoch == r.config.Verifier.LatestEpoch().Epoch
	return isLogTrusted && target.HasVersion(protocol.Version4) && r.isFarBelowTarget(applied)
}

// isFarBelowTarget reports that a restore is faster than the execution of the batches after header.
func (r *Replica) isFarBelowTarget(header *protocol.Header) bool {
	target := &r.getTargetCertificate().Header
	return target.Height > header.Height+protocol.BatchHeight(r.options.MaxArchiveLagBatches) &&
		target.Timestamp.Sub(header.Timestamp) > maxLagIntervals*r.network.CheckpointInterval
}
