package replica

import (
	"sort"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxCensoredOperations bounds the overdue operations that one sweep shows to every member.
const maxCensoredOperations = 4

func (r *Replica) forwardOperations(entries []*mempoolEntry, to protocol.PublicKey) {
	if to == r.self || to.IsZero() {
		return
	}
	var message forwardedOperations
	size := 0
	for index, entry := range entries {
		message.operations, size = append(message.operations, *entry.Operation), size+entry.Operation.EncodedSize()
		if index == len(entries)-1 || len(message.operations) == maxForwardedOperations || size >= maxForwardedBytes {
			r.sendMessage(to, peer.LaneReplica, encodeMessage(kindOperations, &message))
			message.operations, size = message.operations[:0], 0
		}
	}
}

// sweepMempool ends the waiting operations that are decided and forwards the
// lost ones again. If the leader keeps leaving some out, it sends them to every
// member, so that all of them see the same wait and replace the leader.
func (r *Replica) sweepMempool() {
	now := r.config.Loop.Now()
	var overdue []*mempoolEntry
	r.mempool.blockedCount = 0
	for _, entry := range r.mempool.listEntries() {
		switch isOverdue := now.Sub(entry.checkTime) >= r.options.MaintenanceInterval; {
		case isOverdue && r.finishIfDecided(entry):
		case r.machine.IsChainBlocked(entry.Operation.Chain):
			r.mempool.blockedCount++
		case isOverdue:
			overdue = append(overdue, entry)
		}
	}
	lostCount := min(len(overdue), r.options.MaxBatchOperations)
	if now.Sub(r.proposer.progressTime) < r.options.MaintenanceInterval {
		// A busy leader takes operations in order, so it lacks only those that it has passed over.
		lostCount = sort.Search(lostCount, func(index int) bool { return !overdue[index].checkTime.Before(r.mempool.servedTime) })
	}
	r.forwardOperations(overdue[:lostCount], r.proposer.nextProposer)
	timeout := r.options.CensorshipTimeout
	if len(overdue) == 0 || now.Sub(overdue[0].checkTime) < timeout || now.Sub(r.proposer.progressTime) < timeout {
		return
	}
	r.suspectLeaderOfDelay(overdue[0].checkTime)
	for _, member := range r.config.Verifier.LatestEpoch().Members {
		r.forwardOperations(overdue[:min(len(overdue), maxCensoredOperations)], member.Key)
	}
}
