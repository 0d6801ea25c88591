package replica

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The node's clients and each peer share the mempool's space and its signature checks. A source
// may use what the others leave idle, but cannot displace them. See journal/mempool-sharing.md.

const (
	// freeSpaceFactor bounds what one source holds, as a multiple of the mempool's free space.
	// Alone it gets two thirds, which is more than a correct peer's clients can submit.
	freeSpaceFactor = 2
	// maxRelayedOperations bounds the peers' operations that a node checks and forwards unless it
	// proposes next. Otherwise one peer could use every member's share of the leader's mempool.
	maxRelayedOperations = 128
)

// mempoolUsage is a number of operations, verified or not, and their size.
type mempoolUsage struct{ count, bytes int }

func (u *mempoolUsage) addUsage(count, bytes int) { u.count, u.bytes = u.count+count, u.bytes+bytes }

// operationSource is a peer, or all clients of the node.
type operationSource struct {
	mempoolUsage
	// peer is zero for the clients.
	peer protocol.PublicKey
	// unverified waits for the signature check, in order of arrival. It may hold finished entries,
	// and those of other sources of which this one has sent a copy.
	unverified []*mempoolEntry
	// restrictedUntil is the end of the peer's latest forwarderRestriction.
	restrictedUntil time.Time
}

// getSource returns the source for peer, which it adds if necessary.
func (m *mempool) getSource(peer protocol.PublicKey) *operationSource {
	index := slices.IndexFunc(m.sources, func(source *operationSource) bool { return source.peer == peer })
	if index < 0 {
		index, m.sources = len(m.sources), append(m.sources, &operationSource{peer: peer})
	}
	return m.sources[index]
}

// hasCapacity reports whether source may add an operation.
func (r *Replica) hasCapacity(source *operationSource) bool {
	return source.count < freeSpaceFactor*(r.options.MaxPendingOperations-r.mempool.count) &&
		source.bytes < freeSpaceFactor*(r.options.MaxPendingBytes-r.mempool.bytes)
}

// takeUnverified returns the next entries to check and forward, one from each source in turn.
// Those beyond verifiedWindowBatches wait, so that a backlog adds no work to a leader change,
// and an operation that a client has also given to other nodes is rarely checked twice.
func (r *Replica) takeUnverified() (entries []*mempoolEntry) {
	pool, now := &r.mempool, r.config.Loop.Now()
	batchLimit := min(r.proposer.sizer.getLimit(0)/operationCost, r.options.MaxBatchOperations)
	limit := min(batchLimit, verifiedWindowBatches*batchLimit+pool.blockedCount-len(pool.entries))
	relayLimit, proposesNext := min(batchLimit, maxRelayedOperations)+pool.blockedCount, r.proposer.nextProposer == r.self
	for idleCount := 0; len(entries) < limit && idleCount < len(pool.sources); idleCount++ {
		pool.turn = (pool.turn + 1) % len(pool.sources)
		source := pool.sources[pool.turn]
		if len(source.unverified) == 0 || source != pool.clients && !proposesNext && pool.checkedPeerCount >= relayLimit {
			continue
		}
		if entry := r.takeUndecided(source, now); entry != nil {
			pool.startCheck(entry, now)
			entries, idleCount = append(entries, entry), -1
		}
	}
	return entries
}

// takeUndecided returns the oldest entry of source that still needs its check, or nil.
func (r *Replica) takeUndecided(source *operationSource, now time.Time) *mempoolEntry {
	for len(source.unverified) > 0 {
		entry := source.unverified[0]
		source.unverified[0], source.unverified = nil, source.unverified[1:]
		if !entry.isFinished && entry.checkTime.IsZero() && (now.Sub(entry.arrivalTime) < r.options.MaintenanceInterval || !r.finishIfDecided(entry)) {
			return entry
		}
	}
	return nil
}
