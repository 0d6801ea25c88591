package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// archiveSearchTimeouts is how long, in units of FetchTimeout, an empty archive fetches no batch while it waits for its peers.
const archiveSearchTimeouts = 2

// archiveStart lets an archive that has started on an empty disk restore from its peers, instead of executing all
// batches since genesis or its store's snapshot. Its first ledger runs until a pivot is found, so it needs no peer.
// The refill then adds the skipped batches. See docs/internals/rejoin.md#archives.
type archiveStart struct {
	// isPending is set until the archive has chosen a pivot, or knows that it needs none.
	isPending bool
	// isSearching reports that the running search for a pivot is for this purpose.
	isSearching bool
	// waitTime is when the ledger opened, or the search last waited for a restore slot.
	waitTime time.Time
}

// continueArchiveStart starts or ends the search, and reports whether to fetch no batch yet.
func (r *Replica) continueArchiveStart() (holdsFetches bool) {
	start, now := &r.startup.archive, r.config.Loop.Now()
	if !start.isPending || r.ledger == nil {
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
		if start.isSearching {
			r.engine.CancelRestore()
			r.startup.isRestoring = false
		}
		*start = archiveStart{}
	}
	return start.isPending && now.Sub(start.waitTime).Abs() < archiveSearchTimeouts*r.options.FetchTimeout
}

// isArchiveFarBehind is false for a log that ends in a retired epoch. Only the batches that follow can show that it is not forged.
func (r *Replica) isArchiveFarBehind() bool {
	applied, target := &selectHighest(r.follower.applied, r.startup.pivot).Header, &r.getTargetCertificate().Header
	tip := r.log.Tip()
	isLogTrusted := r.log.NextHeight() == 1 || tip != nil && tip.Header.Epoch == r.config.Verifier.LatestEpoch().Epoch
	return isLogTrusted && target.HasVersion(protocol.Version4) &&
		target.Height > applied.Height+protocol.BatchHeight(r.options.MaxArchiveLagBatches) &&
		target.Timestamp.Sub(applied.Timestamp) > maxLagIntervals*r.network.CheckpointInterval
}
