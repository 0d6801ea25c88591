package replica

import (
	"github.com/corvane-pay/cairn/internal/protocol"
)

// FindEarliestStateHeight returns the lowest batch after which the replica could rebuild the state without a peer.
// It is safe for concurrent use.
func (r *Replica) FindEarliestStateHeight() (height protocol.BatchHeight, hasState bool) {
	savepoints := r.config.Store.ListSavepoints()
	if len(savepoints) == 0 {
		return 0, false
	}
	if r.config.Archive && r.ListReadableRanges().FindFirstAbsent(1) > savepoints[0].Height() {
		return 0, true
	}
	return savepoints[0].Height(), true
}
