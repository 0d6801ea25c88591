package replica

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/storage"
)

// openLedger opens the store's latest savepoint, which must exist, and starts to apply the log.
func (r *Replica) openLedger() error {
	savepoints := r.config.Store.ListSavepoints()
	savepoint := savepoints[len(savepoints)-1]
	pivot := savepoint.Certificate
	if err := r.checkProtocolVersion(pivot.Header.NextEpoch()); err != nil {
		r.stopPartition(err) // No other savepoint can help.
		return err
	}
	if !r.canLogReplay(pivot) && pivot.Header.ReplayFrom >= r.startup.restoredLogEnd {
		return fmt.Errorf("savepoint %d needs batch %d, but the log has %d to %d",
			savepoint.Height(), pivot.Header.ReplayFrom, r.log.FirstHeight(), r.log.NextHeight()-1)
	}
	var opened *ledger.Ledger
	ledger, err := ledger.Open(ledger.Config{
		Options: r.options.Ledger, Network: r.network, Verifier: r.config.Verifier, Partition: r.config.Partition,
		Loop: &r.startup.storeLoop, Store: r.config.Store, Logger: r.config.Logger,
		ReadBatch: r.readBatch, FetchSnapshot: r.stateSync.ReplaceChain, MayDropLog: r.mayDropLog,
		OnChainStateChange: func(id protocol.ChainID, state ledger.ChainState, cause error) {
			r.handleLedgerReport(func() {
				if opened != nil && opened != r.ledger && state == ledger.StateStopped {
					r.keepStoppedChains(opened, cause)
				}
				r.handleChainStateChange(id, state, cause)
			})
		},
		OnFailure:             func(cause error) { r.handleLedgerReport(func() { r.stopPartition(cause) }) },
		PreviouslyUnavailable: r.unavailableChains, Heads: r.startup.heads,
	}, savepoint)
	if err != nil {
		return err
	}
	r.enterStage(stageReplaying)
	opened, r.ledger, r.startup.pivot = ledger, ledger, pivot
	r.log.RetainPivot(pivot)
	status := ledger.Status()
	r.config.Logger.Info("opened a savepoint", "height", savepoint.Height(), "replay_from", pivot.Header.ReplayFrom,
		"chains", status.ChainCount, "rebuilt_outbox_messages", status.RebuiltOutboxMessages)
	r.announceUnavailableChains()
	if !ledger.IsReplaying() {
		r.advanceMachine(pivot)
	}
	r.appendBufferedBatches()
	r.scheduleApply(0)
	return nil
}

// closeLedger ends every request that waits for the ledger.
func (r *Replica) closeLedger(cause error) {
	if r.stage != stageStopped {
		r.enterStage(stageClosed)
	}
	r.machine.SetReady(r.config.Loop.Now(), false)
	if r.ledger != nil {
		r.unavailableChains = r.ledger.ListUnavailable()
		r.ledger.Close()
	}
	if r.delivery != nil {
		r.delivery.Close()
	}
	r.ledger, r.delivery, r.follower.applied, r.leader.current = nil, nil, nil, protocol.PublicKey{}
	r.publishLedger()
	r.startup.replay, r.startup.restoredLogEnd, r.follower.isReading = replayState{}, 0, false
	r.config.Store.DiscardPrefetch()
	clear(r.follower.decoded)
	r.candidates.clear()
	r.requests.validations, r.follower.isExecuting, r.proposal.isBuilding = nil, false, false
	r.mempool.Close(cause)
	r.failCheckpointRequests(cause)
	r.publishStatus()
}

// keepStoppedChains passes a chain that a closed ledger has stopped for cause to the next ledger (P3).
func (r *Replica) keepStoppedChains(closed *ledger.Ledger, cause error) {
	if r.ledger != nil {
		r.stopPartition(cause) // The next ledger already runs the chain.
		return
	}
	r.unavailableChains = closed.ListUnavailable()
	r.publishStatus()
}

// startDelivery lets the replica deliver and propose. It cannot wait for reads to
// open: after a restart of every node, they open only with the next batch.
func (r *Replica) startDelivery() {
	applied := r.follower.applied
	if r.stage != stageReplaying || applied == nil || applied.Header.Height < r.follower.machineTip.Header.Height || r.machine.Fence() == consensus.FenceQuerying {
		return
	}
	r.config.Logger.Info("the ledger is current", "height", applied.Header.Height)
	r.config.Store.DiscardPrefetch()
	r.ledger.PreloadChains()
	r.mempool.Open(r.ledger, &applied.Header)
	r.delivery = delivery.Start(delivery.Config{
		Partition: r.config.Partition, Self: r.self, Verifier: r.config.Verifier, Loop: r.config.Loop, Ledger: r.ledger,
		Send: r.sendDeliveryMessage, IsChainBlocked: r.machine.IsChainConfirmedBlocked, MaxChannelBacklog: r.options.MaxChannelBacklog,
		GetBatchLimit: func() int { return min(r.policy.GetCostLimit(0), r.options.MaxBatchMessages) },
		ReadBatch:     r.readBatch, Logger: r.config.Logger, Rand: r.config.Rand, Options: r.options.Delivery,
	}, applied, r.ledger.ListSenders())
	r.enterStage(stageParticipating)
	r.publishStatus()
}

func (r *Replica) sendDeliveryMessage(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	r.config.Sender.Send(to, partition, peer.LaneDelivery, payload)
}

// handleChainStateChange runs inside calls to the ledger, so it defers its use of the ledger.
func (r *Replica) handleChainStateChange(id protocol.ChainID, state ledger.ChainState, cause error) {
	if r.config.Observer != nil {
		r.config.Observer.ObserveChainState(r.config.Partition, id, state, cause)
	}
	if state == ledger.StateRunning && r.isParticipating() {
		r.delivery.TrackSender(id)
	}
	if !r.isAnnouncementPosted {
		r.isAnnouncementPosted = true
		r.postTask(r.announceUnavailableChains)
	}
}

func (r *Replica) announceUnavailableChains() {
	r.isAnnouncementPosted = false
	if r.ledger == nil {
		return
	}
	r.unavailableChains = r.ledger.ListUnavailable()
	ids := make([]protocol.ChainID, len(r.unavailableChains))
	for index, unavailable := range r.unavailableChains {
		ids[index] = unavailable.Chain
	}
	r.machine.SetUnavailableChains(r.config.Loop.Now(), ids)
	r.stateSync.SetUnavailableChains(listUnservedChains(r.unavailableChains))
	r.publishStatus()
}

// listUnservedChains omits the chains that are refused for damage on this disk. Their
// other pages are intact, and may be those that every other holder has lost.
func listUnservedChains(chains []ledger.UnavailableChain) (ids []protocol.ChainID) {
	for _, unavailable := range chains {
		if unavailable.State != ledger.StateRefused || !errors.Is(unavailable.Cause, storage.ErrCorrupt) {
			ids = append(ids, unavailable.Chain)
		}
	}
	return ids
}
