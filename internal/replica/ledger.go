package replica

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/drafts"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

// openLedger opens the store's latest savepoint, which must exist, and starts to apply the log.
func (r *Replica) openLedger() error { return r.openLedgerWith(r.engine.Open) }

func (r *Replica) openLedgerWith(open engine.OpenFunc) error {
	savepoints := versions.ListSavepoints(r.config.Store)
	pivot := savepoints[len(savepoints)-1].Certificate
	if err := r.checkProtocolVersion(pivot.Header.NextEpoch()); err != nil {
		r.stopPartition(err) // No other savepoint can help.
		return err
	}
	if !r.canLogReplay(pivot) && pivot.Header.ReplayFrom >= r.startup.restoredLogEnd {
		return fmt.Errorf("savepoint %d needs batch %d, but the log has %d to %d",
			pivot.Header.Height, pivot.Header.ReplayFrom, r.log.FirstHeight(), r.log.NextHeight()-1)
	}
	var opened engine.Executor
	ledger, err := open(engine.ExecutorConfig{
		PreviouslyUnavailable: r.unavailableChains, MayDropLog: r.mayDropLog,
		OnChainStateChange: func(id protocol.ChainID, state engine.ChainState, cause error) {
			r.handleLedgerReport(func() {
				if opened != nil && opened != r.ledger && state == engine.StateStopped {
					r.keepStoppedChains(opened, cause)
				}
				r.handleChainStateChange(id, state, cause)
			})
		},
		OnFailure: func(cause error) { r.handleLedgerReport(func() { r.handleLedgerError(opened, cause) }) },
	})
	if err != nil {
		return err
	}
	r.enterStage(stageReplaying)
	opened, r.ledger, r.startup.pivot = ledger, ledger, pivot
	r.log.RetainPivot(pivot)
	status := ledger.Status()
	r.config.Logger.Info("opened a savepoint", "height", pivot.Header.Height, "replay_from", pivot.Header.ReplayFrom,
		"chains", status.ChainCount, "rebuilt_outbox_messages", status.RebuiltOutboxMessages)
	r.announceUnavailableChains()
	if !ledger.IsReplaying() {
		r.advanceMachine(pivot)
	}
	r.appendBufferedBatches()
	r.scheduleApply(0)
	return nil
}

// handleLedgerError stops the partition, unless a restore can replace the data that failed has found damaged.
func (r *Replica) handleLedgerError(failed engine.Executor, cause error) {
	switch {
	case !errors.Is(cause, engine.ErrCorruptSavepoint) || r.config.Archive:
		r.stopPartition(cause)
	case failed == r.ledger:
		r.config.Logger.Error("the stored state is damaged; restoring from peers", "error", cause)
		r.closeLedger(ErrNotReady)
	}
}

// closeLedger ends every request that waits for the ledger.
func (r *Replica) closeLedger(cause error) {
	r.mempool.Close(cause)
	r.releaseLedger(cause)
}

// releaseLedger is closeLedger without the mempool, which the caller must open or close within the same task.
func (r *Replica) releaseLedger(cause error) {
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
	r.recovery.tips.setStreams(nil)
	r.publishLedger()
	r.startup.replay, r.startup.restoredLogEnd, r.follower.isReading = replayState{}, 0, false
	r.config.Store.DiscardPrefetch()
	clear(r.follower.decoded)
	r.candidates.clear()
	r.rebuilder.Store = drafts.Store{}
	r.requests.validations, r.follower.isExecuting, r.proposal.isBuilding = nil, false, false
	r.failCheckpointRequests(cause)
	r.publishStatus()
}

// keepStoppedChains passes a chain that a closed ledger has stopped for cause to the next ledger (P3).
func (r *Replica) keepStoppedChains(closed engine.Executor, cause error) {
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
	if r.stage != stageReplaying || r.startup.standby.isActive || applied == nil ||
		applied.Header.Height < r.follower.machineTip.Header.Height || r.machine.Fence() == consensus.FenceQuerying {
		return
	}
	r.config.Logger.Info("the ledger is current", "height", applied.Header.Height)
	r.config.Store.DiscardPrefetch()
	r.mempool.Open(r.ledger, &applied.Header)
	r.delivery = r.ledger.StartStreams(engine.StreamConfig{
		IsChainBlocked: r.machine.IsChainBlocked, IsChainConfirmedBlocked: r.machine.IsChainConfirmedBlocked,
		GetBatchLimit: func() int { return min(r.policy.GetCostLimit(0), r.options.MaxBatchMessages) },
	}, applied)
	r.recovery.tips.setStreams(r.delivery)
	r.enterStage(stageParticipating)
	r.publishStatus()
}

// handleChainStateChange runs inside calls to the ledger, so it defers its use of the ledger.
func (r *Replica) handleChainStateChange(id protocol.ChainID, state engine.ChainState, cause error) {
	if r.config.Observer != nil {
		r.config.Observer.ObserveChainState(r.config.Partition, id, state, cause)
	}
	if state == engine.StateRunning && r.isParticipating() {
		r.delivery.HandleRepairedChain(id)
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
	r.engine.SetUnavailableChains(r.unavailableChains)
	r.publishStatus()
}
