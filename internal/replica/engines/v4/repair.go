package v4

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/rejoin"
)

const (
	// maxRecentBatches bounds the batches that the last step of a repair replays on the loop.
	maxRecentBatches = 16
	// maxConcurrentFetches bounds the checkpoints that are requested from peers at once.
	maxConcurrentFetches = 32
)

// repairer makes each chain run, and the store have its latest checkpoint, while the other chains continue. An attempt replays
// the log from the stored checkpoint, in one pass for all chains. If that fails, the next one starts from a peer's checkpoint.
type repairer struct {
	state *chainState
	saver *saver
	// targets has an element for each chain that is being repaired.
	targets map[protocol.ChainID]fetchTarget
	// awaitsCheckpoint holds the chains of targets that a replay has confirmed, but whose unfinished record it could not derive.
	awaitsCheckpoint map[protocol.ChainID]bool
	// pending holds the attempts that wait for a step, and fetchQueue the chains that wait for a fetch.
	pending    []*attempt
	fetchQueue []protocol.ChainID
	fetchCount int
	isStepping bool
	// recent holds the first batches that were committed during the current step.
	recent []*engine.Batch
}

// fetchTarget is a checkpoint that peers are likely to have in a savepoint. hash is zero if the chain has none.
type fetchTarget struct {
	hash v4.Hash
	// replayFrom is no later than the chain's next block.
	replayFrom protocol.BatchHeight
}

func newRepairer(state *chainState, saver *saver) *repairer {
	return &repairer{
		state: state, saver: saver, targets: map[protocol.ChainID]fetchTarget{}, awaitsCheckpoint: map[protocol.ChainID]bool{},
	}
}

func (r *repairer) needsRepair(id protocol.ChainID) bool {
	state := r.state.unavailable[id].State
	return r.state.isActive() && state != engine.StateStopped && (state != engine.StateRunning || r.saver.omitted[id])
}

// requestRepair may be called during an execution, and so only posts its work.
func (r *repairer) requestRepair(id protocol.ChainID) {
	if _, isKnown := r.targets[id]; !isKnown && r.needsRepair(id) {
		r.updateTarget(id)
		r.state.config.Loop.Post(func() { r.startAttempt(id) })
	}
}

func (r *repairer) updateTarget(id protocol.ChainID) {
	hash, _ := r.state.partition.Manifest().Get(id)
	r.targets[id] = fetchTarget{hash, r.state.partition.Header().ReplayFrom}
}

// recordBatch follows each commit. Peers keep only the checkpoints that are the latest at a savepoint.
func (r *repairer) recordBatch(batch *engine.Batch, isSavepoint bool) {
	if r.isStepping && len(r.recent) < maxRecentBatches {
		r.recent = append(r.recent, batch)
	}
	if isSavepoint {
		for id := range maps.Keys(r.targets) {
			r.updateTarget(id)
		}
	}
}

// endIfRepaired reports whether the chain needs nothing more.
func (r *repairer) endIfRepaired(id protocol.ChainID) bool {
	if r.needsRepair(id) {
		return false
	}
	delete(r.targets, id)
	delete(r.awaitsCheckpoint, id)
	return true
}

// startAttempt starts as a restart would: from the durable savepoint.
func (r *repairer) startAttempt(id protocol.ChainID) {
	if r.needsRepair(id) && r.state.partition.SaveCurrent(id, r.saver) {
		r.saver.handleOmissions()
	}
	if r.endIfRepaired(id) {
		return
	}
	if r.awaitsCheckpoint[id] && r.state.IsRunning(id) {
		r.scheduleAttempt(id)
		return
	}
	stored := r.saver.durable
	added := &attempt{chain: id, stored: &stored.Header, nextHeight: stored.Header.ReplayFrom}
	if unsaved := findUnsaved(stored.Unsaved, id); unsaved.ReplayFrom != 0 {
		added.nextHeight = min(added.nextHeight, unsaved.ReplayFrom)
	}
	r.queueAttempt(added)
}

func findUnsaved(chains []engine.UnsavedChain, id protocol.ChainID) engine.UnsavedChain {
	index, found := slices.BinarySearchFunc(chains, id, func(chain engine.UnsavedChain, id protocol.ChainID) int {
		return cmp.Compare(chain.Chain, id)
	})
	if !found {
		return engine.UnsavedChain{}
	}
	return chains[index]
}

func (r *repairer) queueAttempt(added *attempt) {
	if r.pending = append(r.pending, added); len(r.pending) == 1 {
		r.state.config.Loop.Post(r.startStep)
	}
}

func (r *repairer) startStep() {
	if r.isStepping || len(r.pending) == 0 || !r.state.isActive() {
		return
	}
	step := &replayStep{state: r.state, attempts: r.pending, tipHeight: r.state.partition.Header().Height}
	r.pending, r.isStepping = nil, true
	r.state.config.Loop.Offload(step.replayLog, func() {
		recent := r.recent
		r.recent, r.isStepping = nil, false
		for _, batch := range recent {
			step.replayBatch(batch.Certificate.Header.Height, func() (*engine.Batch, error) { return batch, nil })
		}
		for _, each := range step.attempts {
			r.continueAttempt(each)
		}
		r.startStep()
	})
}

func (r *repairer) continueAttempt(a *attempt) {
	state := r.state
	if r.endIfRepaired(a.chain) {
		return
	}
	if a.err == nil && a.nextHeight <= state.partition.Header().Height {
		r.pending = append(r.pending, a)
		return
	}
	if a.err == nil && !state.IsRunning(a.chain) {
		a.err = state.enableChain(a.chain, a.repair)
	}
	if a.err == nil && r.saver.missing[a.chain] {
		r.saver.setStoredRecords(a.chain, a.baseRecords, nil)
	}
	if a.err == nil && r.saver.omitted[a.chain] && state.partition.SaveRepaired(a.repair, r.saver) {
		r.saver.handleOmissions()
	}
	if !r.endIfRepaired(a.chain) {
		r.handleFailure(a)
	}
}

// handleFailure refuses a running chain before a fetch, because that replaces the pages which its memory refers to.
func (r *repairer) handleFailure(a *attempt) {
	state := r.state
	if _, isUncovered := state.partition.FindUncovered(a.chain); isUncovered && state.IsRunning(a.chain) {
		r.scheduleAttempt(a.chain) // Its next checkpoint is due soon.
		return
	}
	if a.err == nil { // The chain runs, and possibly no peer has that checkpoint either.
		r.awaitsCheckpoint[a.chain] = true
		r.scheduleAttempt(a.chain)
		return
	}
	cause := a.err
	if a.readErr != nil {
		cause = fmt.Errorf("%w, after it could not %w", cause, a.readErr)
	}
	state.disableChain(a.chain, engine.StateRefused, cause)
	if a.fetched != nil || r.targets[a.chain].hash.IsZero() || r.saver.hasPendingRecords(a.chain) {
		r.scheduleAttempt(a.chain) // A save that ends after the fetch could make a fetched page obsolete.
		return
	}
	r.fetchQueue = append(r.fetchQueue, a.chain)
	r.startFetches()
}

// listAwaitedCheckpoints returns the lowest maxCount running chains that only a new checkpoint can save. It returns none
// while the streams have a gap, because the node might then neither vote for that checkpoint nor save it.
func (r *repairer) listAwaitedCheckpoints(maxCount int) []protocol.ChainID {
	if r.state.partition.Streams().HasGap() {
		return nil
	}
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(r.awaitsCheckpoint)), func(id protocol.ChainID) bool {
		return !r.state.IsRunning(id) || !r.saver.omitted[id]
	})
	return ids[:min(len(ids), maxCount)]
}

func (r *repairer) scheduleAttempt(id protocol.ChainID) {
	r.state.config.Loop.Schedule(r.state.config.Options.RepairRetryInterval, func() { r.startAttempt(id) })
}

func (r *repairer) startFetches() {
	for r.state.isActive() && len(r.fetchQueue) > 0 && r.fetchCount < maxConcurrentFetches {
		id := r.fetchQueue[0]
		target := r.targets[id]
		r.fetchQueue = r.fetchQueue[1:]
		r.fetchCount++
		r.state.engine.FetchChain(manifest.Leaf{Chain: id, Hash: target.hash}, func(fetched *rejoin.FetchedChain, err error) {
			r.fetchCount--
			r.finishFetch(id, target, fetched, err)
			r.state.config.Loop.Post(r.startFetches)
		})
	}
}

func (r *repairer) finishFetch(id protocol.ChainID, target fetchTarget, fetched *rejoin.FetchedChain, err error) {
	if r.endIfRepaired(id) {
		return
	}
	if err != nil {
		r.state.disableChain(id, engine.StateRefused, fmt.Errorf("fetch its checkpoint: %w; the local copy: %w", err, r.state.unavailable[id].Cause))
		r.scheduleAttempt(id)
		return
	}
	r.saver.omitted[id] = true
	r.saver.setStoredRecords(id, getRecordsRoot(fetched.Snapshot), fetched.SurplusPages)
	r.queueAttempt(&attempt{chain: id, fetched: fetched.Snapshot, nextHeight: target.replayFrom})
}
