package replica

import (
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// checkpointRequests holds the requests of this node's clients and, on the
// leader, those of every node.
type checkpointRequests struct {
	waiters     []checkpointWaiter
	namedChains checkpointQueue
	// coverHeight is the highest batch whose changes must all get a checkpoint.
	coverHeight protocol.BatchHeight
	expediter   expediter
}

// checkpointWaiter waits for a checkpoint above height: of one chain, or of
// every chain that has changed if chain is nil.
type checkpointWaiter struct {
	chain  *protocol.ChainID
	height protocol.BatchHeight
	done   func(error)
}

// RequestCheckpoint calls done after the next certified checkpoint of a chain.
func (r *Replica) RequestCheckpoint(id protocol.ChainID, done func(error)) {
	r.config.Loop.Post(func() {
		r.addCheckpointWaiter(checkpointWaiter{chain: &id, done: done})
	})
}

// RequestFullCheckpoint calls done once checkpoints cover every batch applied so far.
func (r *Replica) RequestFullCheckpoint(done func(error)) {
	r.config.Loop.Post(func() { r.addCheckpointWaiter(checkpointWaiter{done: done}) })
}

func (r *Replica) addCheckpointWaiter(waiter checkpointWaiter) {
	err := r.checkServing()
	if err == nil && waiter.chain != nil {
		_, err = r.ledger.ReadChain(*waiter.chain)
	}
	if err == nil && len(r.checkpoints.waiters) >= maxCheckpointRequests {
		err = ErrOverloaded
	}
	if err != nil {
		waiter.done(err)
		return
	}
	waiter.height = r.follower.applied.Header.Height
	r.checkpoints.waiters = append(r.checkpoints.waiters, waiter)
	r.sendCheckpointRequest([]checkpointWaiter{waiter})
}

func (r *Replica) forwardCheckpointRequests() {
	r.sendCheckpointRequest(r.checkpoints.waiters)
	if requester, isRequester := r.delivery.(engine.CheckpointRequester); isRequester {
		for _, request := range requester.ListCheckpointRequests(smallQuota) {
			message := &checkpointRequest{chains: request.Chains, coverHeight: request.CoverHeight}
			r.sendMessage(r.leader.current, peer.LaneReplica, encodeMessage(kindCheckpointRequest, message))
		}
	}
}

func (r *Replica) sendCheckpointRequest(waiters []checkpointWaiter) {
	if len(waiters) == 0 {
		return
	}
	var request checkpointRequest
	for _, waiter := range waiters {
		if waiter.chain != nil {
			request.chains = append(request.chains, *waiter.chain)
		} else {
			request.coverHeight = waiter.height
		}
	}
	r.sendMessage(r.leader.current, peer.LaneReplica, encodeMessage(kindCheckpointRequest, &request))
}

func (r *Replica) handleCheckpointRequest(from protocol.PublicKey, request *checkpointRequest) {
	if !r.isParticipating() {
		return
	}
	requests := &r.checkpoints
	for _, id := range request.chains {
		if r.network.PartitionOf(id) == r.config.Partition {
			requests.namedChains.addChain(from, id)
		}
	}
	requests.coverHeight = max(requests.coverHeight, min(request.coverHeight, r.log.NextHeight()))
}

func (r *Replica) isFullCheckpointRequested() bool {
	return r.checkpoints.coverHeight >= r.follower.applied.Header.ReplayFrom
}

func (r *Replica) hasRequestedCheckpoints() bool {
	return !r.checkpoints.namedChains.isEmpty() || r.isFullCheckpointRequested()
}

// takeRequestedCheckpoints returns the chains that the next proposal checkpoints ahead of their schedule.
func (r *Replica) takeRequestedCheckpoints() []protocol.ChainID {
	parent, now, interval := &r.follower.applied.Header, protocol.NewTimestamp(r.config.Loop.Now()), r.network.CheckpointInterval
	expediter := &r.checkpoints.expediter
	spareCores := math.Inf(1)
	if r.config.GetSpareCores != nil {
		spareCores = r.config.GetSpareCores() / float64(r.config.HostedPartitionCount)
	}
	quota := expediter.computeQuota(parent, now, interval, spareCores)
	ids := r.checkpoints.namedChains.takeChains(min(max(quota, 1), smallQuota))
	switch {
	case expediter.wasLate:
	case r.isFullCheckpointRequested():
		return r.ledger.AppendOldestUncovered(ids, quota, math.MaxInt64)
	case r.engine.AreCheckpointsRequested():
		return r.ledger.AppendOldestUncovered(ids, quota, now.Add(-interval/minAgeDivisor))
	}
	return ids
}

func (r *Replica) resolveCheckpointRequests() {
	r.checkpoints.waiters = slices.DeleteFunc(r.checkpoints.waiters, func(waiter checkpointWaiter) bool {
		var err error
		isDone := r.follower.applied.Header.ReplayFrom > waiter.height
		if waiter.chain != nil {
			var height protocol.BatchHeight
			height, err = r.ledger.ReadCheckpointHeight(*waiter.chain)
			isDone = err != nil || height > waiter.height
		}
		if isDone {
			waiter.done(err)
		}
		return isDone
	})
}

// refuseBlockedCheckpointRequests ends the requests that wait for a chain without a quorum. They
// would keep their slots, and one for all chains would make every batch checkpoint every changed chain.
func (r *Replica) refuseBlockedCheckpointRequests() {
	requests := &r.checkpoints
	if len(requests.waiters) == 0 && !r.hasRequestedCheckpoints() {
		return
	}
	hasBlockedUncovered := slices.ContainsFunc(r.ledger.ListUncovered(), r.machine.IsChainBlocked)
	if hasBlockedUncovered {
		requests.coverHeight = 0
	}
	requests.waiters = slices.DeleteFunc(requests.waiters, func(waiter checkpointWaiter) bool {
		isBlocked := hasBlockedUncovered
		if waiter.chain != nil {
			isBlocked = r.machine.IsChainBlocked(*waiter.chain)
		}
		if isBlocked {
			waiter.done(fmt.Errorf("%w: too few validators run a requested chain of partition %d for a quorum", ErrOverloaded, r.config.Partition))
		}
		return isBlocked
	})
}

func (r *Replica) failCheckpointRequests(cause error) {
	for _, waiter := range r.checkpoints.waiters {
		waiter.done(cause)
	}
	r.checkpoints = checkpointRequests{}
}

// checkCheckpointAge suspects a leader that withholds checkpoints.
func (r *Replica) checkCheckpointAge() {
	oldest, found := r.ledger.FindOldestUncovered(r.machine.IsChainBlocked)
	limit := r.network.CheckpointInterval + r.network.CheckpointInterval/2 + r.options.CensorshipTimeout
	if found && r.follower.applied.Header.Timestamp.Sub(oldest) > limit {
		r.suspectLeaderOfDelay(r.policy.ProgressTime())
	}
}
