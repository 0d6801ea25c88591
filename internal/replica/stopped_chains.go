package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// stoppedChainRetention is how long the log keeps the batches of a stopped chain while a quorum runs it.
const stoppedChainRetention = 2 * time.Minute

// stoppedChain is a chain whose save has failed on this node. After a restart the node rebuilds it from
// the log or, if those batches are pruned, fetches it from peers. If the save has failed on
// most validators, the log is the only source.
type stoppedChain struct {
	// quorumTime is since when every savepoint has found a quorum that runs the chain, or zero.
	quorumTime time.Time
	mayDropLog bool
}

// mayDropLog implements ledger.Config.MayDropLog.
func (r *Replica) mayDropLog(id protocol.ChainID) bool {
	if r.startup.stoppedChains == nil {
		r.startup.stoppedChains = map[protocol.ChainID]stoppedChain{}
	}
	stopped, now := r.startup.stoppedChains[id], r.config.Loop.Now()
	switch {
	case !r.isParticipating() || r.machine.IsChainBlocked(id):
		stopped.quorumTime = time.Time{}
	case stopped.quorumTime.IsZero():
		stopped.quorumTime = now
	case now.Sub(stopped.quorumTime) >= stoppedChainRetention:
		stopped.mayDropLog = true
	}
	r.startup.stoppedChains[id] = stopped
	return stopped.mayDropLog
}
