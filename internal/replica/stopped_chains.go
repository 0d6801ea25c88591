package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// stoppedChainRetention is how long the log keeps the archived batches of a stopped chain while a quorum runs it.
const stoppedChainRetention = 2 * time.Minute

// trackStoppedChains runs once per maintenance interval. It counts intervals instead of
// reading the clock, so that a pause of the process does not count as time with a quorum.
func (r *Replica) trackStoppedChains() {
	durations := map[protocol.ChainID]time.Duration{}
	for _, chain := range r.unavailableChains {
		if chain.State == engine.StateStopped && r.isParticipating() && r.machine.IsChainRunningOnQuorum(chain.Chain) {
			durations[chain.Chain] = r.startup.quorumDurations[chain.Chain] + r.options.MaintenanceInterval
		}
	}
	r.startup.quorumDurations = durations
}

// mayDropLog implements engine.ExecutorConfig.MayDropLog. Without an archive, the log
// is the only copy of the chain once the members that run it lose their disks.
func (r *Replica) mayDropLog(id protocol.ChainID) bool {
	return !r.config.PruneWithoutArchive && r.startup.quorumDurations[id] > stoppedChainRetention
}
