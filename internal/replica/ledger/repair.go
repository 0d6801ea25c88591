package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

var errCheckpointNotReached = errors.New("replay did not reach the checkpoint in the manifest")

// repairer rebuilds refused and restoring chains while the others run. An attempt
// verifies the stored checkpoint and replays the log from there, in one pass for
// all chains. If it fails, the latest checkpoint is fetched and the attempt repeats.
type repairer struct {
	config    *Config
	committed *committedState
	pages     *chainStore
	cache     *chainCache
	states    *failStop
	saver     *saver

	pending    []*repair
	isStepping bool
	fetchQueue []*chainSlot
	fetchCount int
}

// repair is one attempt for one chain. An offloaded step owns every field except slot.
type repair struct {
	slot       *chainSlot
	id         protocol.ChainID
	generation uint32
	wasFetched bool

	base       checkpoint // none for a chain that starts as a placeholder
	last       checkpoint // the last checkpoint that replay has passed
	version    chain.Packed
	nextHeight protocol.BatchHeight
	// No batch above checkpointHeight and below replayStart affects the chain.
	checkpointHeight, replayStart protocol.BatchHeight
	// unqueued holds the checkpoints of the current step. Each is saved, so that
	// the store sees the same sequence of differences as before the failure.
	unqueued []checkpoint
	err      error
}

// setNextHeight skips the batches that cannot affect the chain, because a restore may have left a gap there.
func (r *repair) setNextHeight(height protocol.BatchHeight) {
	r.nextHeight = height
	if height > r.checkpointHeight {
		r.nextHeight = max(height, r.replayStart)
	}
}

func (p *repairer) queueRepair(slot *chainSlot, wasFetched bool) {
	p.pending = append(p.pending, &repair{slot: slot, id: slot.id, generation: slot.generation, wasFetched: wasFetched, base: slot.stored})
	p.config.Loop.Post(p.startRepairStep)
}

func (p *repairer) startRepairStep() {
	if len(p.pending) == 0 || p.isStepping || !p.states.isActive() || p.committed.height < p.committed.pivot.Height {
		return
	}
	var repairs []*repair
	first, areLoaded := p.committed.getNextHeight(), true
	p.pending = slices.DeleteFunc(p.pending, func(r *repair) bool {
		if r.base.exists() && r.base.entry.BatchHeight > p.committed.height {
			return false // The stored checkpoint is ahead of the replayed log.
		}
		// Each step skips the batches before the first effect, because the log does not keep them.
		r.checkpointHeight, r.replayStart = r.slot.latest.getEntry().BatchHeight, p.findReplayStart(r.slot)
		firstEffect := min(cmp.Or(r.slot.unsavedSince, p.committed.getNextHeight()), r.replayStart)
		r.setNextHeight(max(r.nextHeight, firstEffect, r.base.getEntry().BatchHeight+1))
		repairs, first, areLoaded = append(repairs, r), min(first, r.nextHeight), areLoaded && !r.version.IsZero()
		return true
	})
	last := min(p.committed.height, first+p.config.RepairStepBatches-1)
	if len(repairs) == 0 {
		return
	}
	p.isStepping = true
	// The last step runs on the loop, where no batch can be committed meanwhile.
	if areLoaded && p.committed.getNextHeight()-first <= maxInlineRepairBatches {
		p.runRepairStep(repairs, first, last)
		p.finishRepairStep(repairs)
		return
	}
	p.config.Loop.Offload(func() { p.runRepairStep(repairs, first, last) }, func() { p.finishRepairStep(repairs) })
}

// findReplayStart returns the first batch that the latest checkpoint of slot may not cover.
func (p *repairer) findReplayStart(slot *chainSlot) protocol.BatchHeight {
	return cmp.Or(slot.uncoveredSince, p.committed.getNextHeight())
}

// runRepairStep replays the batches from first to last. It is safe from any goroutine.
func (p *repairer) runRepairStep(repairs []*repair, first, last protocol.BatchHeight) {
	for _, r := range repairs {
		if r.version.IsZero() {
			r.err = p.loadRepairBase(r)
		}
	}
	for height := first; height <= last; height++ {
		needsBatch := func(r *repair) bool { return r.err == nil && r.nextHeight == height }
		if !slices.ContainsFunc(repairs, needsBatch) {
			continue
		}
		context, changes, err := p.readChanges(height)
		for _, r := range repairs {
			if !needsBatch(r) {
				continue
			}
			r.setNextHeight(height + 1)
			// The log releases the batches that leave a stopped chain unchanged. If this one did not, the replay misses the checkpoint.
			if height < r.checkpointHeight && errors.Is(err, storage.ErrReleased) {
				continue
			}
			r.err = err
			if index, found := findChange(changes, r.id); found {
				p.applyRepairChange(r, context, &changes[index])
			}
		}
	}
}

func (p *repairer) loadRepairBase(r *repair) error {
	if !r.base.exists() {
		r.version = chain.NewPlaceholder(r.id, p.pages).Pack()
		return nil
	}
	base, err := p.pages.loadCheckpoint(r.id, r.base.entry)
	if err != nil {
		return err
	}
	r.base, r.last, r.version = base, base, *base.version
	return r.version.Unpack(p.config.Store.UncachedPages()).VerifyPages()
}

func (p *repairer) readChanges(height protocol.BatchHeight) (*chain.Context, []change, error) {
	batch, err := p.config.ReadBatch(height)
	if err != nil {
		return nil, nil, fmt.Errorf("read batch %d: %w", height, err)
	}
	context, err := p.config.newContext(&batch.Certificate.Header)
	if err != nil {
		return nil, nil, err
	}
	return context, splitBody(nil, batch.Body, batch.Summary), nil
}

func (p *repairer) applyRepairChange(r *repair, context *chain.Context, c *change) {
	draft, err := p.pages.verifyChange(context, c, new(chain.NewResident(r.version)))
	if err != nil {
		r.err = err
		return
	}
	r.version = draft.Pack()
	if c.checkpoint != nil {
		r.last = c.newCheckpoint(context.BatchHeight, r.version)
		r.unqueued = append(r.unqueued, r.last)
	}
}

func (p *repairer) finishRepairStep(repairs []*repair) {
	p.isStepping = false
	for _, r := range repairs {
		if p.states.isActive() && r.generation == r.slot.generation {
			p.advanceRepair(r)
		}
	}
	p.config.Loop.Post(p.startRepairStep)
}

func (p *repairer) advanceRepair(r *repair) {
	slot, isCurrent := r.slot, r.nextHeight > p.committed.height
	if r.err == nil && isCurrent {
		r.err = p.checkLastCheckpoint(r)
	}
	if r.err != nil {
		p.states.disableChain(slot, StateRefused, r.err)
		// A save that ends after the fetch could make a fetched page obsolete.
		if r.wasFetched || !slot.latest.exists() || slot.isSaving {
			p.scheduleRepair(slot)
		} else {
			p.fetchQueue = append(p.fetchQueue, slot)
			p.startFetches()
		}
		return
	}
	if r.base.exists() {
		slot.stored, r.base = r.base, checkpoint{}
	}
	for _, passed := range r.unqueued {
		p.saver.queueSave(slot, passed)
	}
	r.unqueued = nil
	if isCurrent {
		p.committed.peekLock.beginWrite()
		slot.latest = r.last
		if slot.queuedSaves == 0 {
			slot.unsavedSince = slot.uncoveredSince
		}
		p.cache.setCurrent(slot, chain.NewResident(r.version))
		p.states.setState(slot, StateRunning, nil)
		p.committed.peekLock.endWrite()
	} else {
		p.pending = append(p.pending, r)
	}
	p.saver.startSave()
}

// checkLastCheckpoint compares a complete repair with the certified manifest, so that
// no error in a slot's own fields can make a stale version run.
func (p *repairer) checkLastCheckpoint(r *repair) error {
	entry, _, err := p.committed.findEntry(r.id)
	if err == nil && entry != r.last.getEntry() {
		return errCheckpointNotReached
	}
	return err
}

func (p *repairer) scheduleRepair(slot *chainSlot) {
	p.config.Loop.Schedule(p.config.RepairRetryInterval, func() {
		if p.states.isActive() && slot.state == StateRefused {
			p.queueRepair(slot, false)
		}
	})
}

func (p *repairer) startFetches() {
	for p.states.isActive() && len(p.fetchQueue) > 0 && p.fetchCount < maxConcurrentFetches {
		slot := p.fetchQueue[0]
		p.fetchQueue = p.fetchQueue[1:]
		p.fetchCount++
		entry, replayStart := slot.latest.entry, p.findReplayStart(slot)
		var stored *protocol.ManifestEntry
		if slot.stored.exists() {
			stored = new(slot.stored.entry)
		}
		p.config.FetchSnapshot(slot.id, entry, stored, func(err error) {
			p.fetchCount--
			switch {
			case slot.state != StateRefused:
			case err != nil:
				slot.cause = fmt.Errorf("fetch checkpoint %d: %w; the local copy: %w", entry.Height, err, slot.cause)
				p.scheduleRepair(slot)
			default:
				slot.stored = newUnloadedCheckpoint(entry)
				if slot.unsavedSince != 0 {
					slot.unsavedSince = max(slot.unsavedSince, replayStart)
				}
				p.queueRepair(slot, true)
			}
			p.config.Loop.Post(p.startFetches)
		})
	}
}

// refuseChain disables a running chain whose local data is unusable, and starts
// its repair.
func (p *repairer) refuseChain(slot *chainSlot, cause error) {
	if slot.state == StateRunning {
		p.states.disableChain(slot, StateRefused, cause)
		p.queueRepair(slot, false)
	}
}

// postRefusal refuses a chain from any goroutine.
func (p *repairer) postRefusal(id protocol.ChainID, cause error) {
	p.config.Loop.Post(func() {
		if p.states.isActive() {
			p.refuseChain(p.cache.registerSlot(p.cache.findSlot(id)), cause)
		}
	})
}

// ensureLoaded is registerSlot for a slot that may not be loaded. It refuses a
// chain that it cannot load.
func (p *repairer) ensureLoaded(found *chainSlot) *chainSlot {
	var err error
	if !found.isRegistered {
		err = p.pages.loadSlot(found, p.config.Store.Read)
	}
	slot := p.cache.registerSlot(found)
	if err != nil {
		p.refuseChain(slot, err)
	}
	return slot
}
