package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var errCheckpointNotReached = errors.New("replay did not reach the checkpoint in the manifest")

// repairer rebuilds refused and restoring chains while the others run. An attempt
// verifies the stored checkpoint and replays the log from there, in one pass for
// all chains. If it fails, the latest checkpoint is fetched and the attempt repeats.
type repairer struct {
	pending    []*repair
	isStepping bool
	fetchQueue []*worker
	fetchCount int
}

// repair is one attempt for one chain. An offloaded step owns every field except worker.
type repair struct {
	worker     *worker
	id         protocol.ChainID
	generation uint32
	wasFetched bool

	base       checkpoint // none for a chain that starts as a placeholder
	last       checkpoint // the last checkpoint that replay has passed
	version    chain.Packed
	nextHeight protocol.BatchHeight
	// unqueued holds the checkpoints of the current step. Each is saved, so that
	// the store sees the same sequence of differences as before the failure.
	unqueued []checkpoint
	err      error
}

func (l *Ledger) queueRepair(w *worker, wasFetched bool) {
	l.repairer.pending = append(l.repairer.pending, &repair{worker: w, id: w.id, generation: w.generation, wasFetched: wasFetched, base: w.stored})
	l.config.Loop.Post(l.startRepairStep)
}

func (l *Ledger) startRepairStep() {
	if len(l.repairer.pending) == 0 || l.repairer.isStepping || !l.isActive() || l.height < l.pivot.Height {
		return
	}
	var repairs []*repair
	first, areLoaded := l.NextHeight(), true
	l.repairer.pending = slices.DeleteFunc(l.repairer.pending, func(r *repair) bool {
		if r.base.exists() && r.base.entry.BatchHeight > l.height {
			return false // The stored checkpoint is ahead of the replayed log.
		}
		// Each step skips the batches before the first effect, because the log does not keep them.
		firstEffect := min(cmp.Or(r.worker.unsavedSince, l.NextHeight()), l.findReplayStart(r.worker))
		r.nextHeight = max(r.nextHeight, firstEffect, r.base.getEntry().BatchHeight+1)
		repairs, first, areLoaded = append(repairs, r), min(first, r.nextHeight), areLoaded && !r.version.IsZero()
		return true
	})
	last := min(l.height, first+l.config.RepairStepBatches-1)
	if len(repairs) == 0 {
		return
	}
	l.repairer.isStepping = true
	// The last step runs on the loop, where no batch can be committed meanwhile.
	if areLoaded && l.NextHeight()-first <= maxInlineRepairBatches {
		l.runRepairStep(repairs, first, last)
		l.finishRepairStep(repairs)
		return
	}
	l.config.Loop.Offload(func() { l.runRepairStep(repairs, first, last) }, func() { l.finishRepairStep(repairs) })
}

// findReplayStart returns the first batch that the latest checkpoint of w may not cover.
func (l *Ledger) findReplayStart(w *worker) protocol.BatchHeight {
	return cmp.Or(w.uncoveredSince, l.NextHeight())
}

// runRepairStep replays the batches from first to last. It is safe from any goroutine.
func (l *Ledger) runRepairStep(repairs []*repair, first, last protocol.BatchHeight) {
	for _, r := range repairs {
		if r.version.IsZero() {
			r.err = l.loadRepairBase(r)
		}
	}
	for height := first; height <= last; height++ {
		needsBatch := func(r *repair) bool { return r.err == nil && r.nextHeight == height }
		if !slices.ContainsFunc(repairs, needsBatch) {
			continue
		}
		context, changes, err := l.readChanges(height)
		for _, r := range repairs {
			if !needsBatch(r) {
				continue
			}
			r.nextHeight, r.err = height+1, err
			if index, found := findChange(changes, r.id); found {
				l.applyRepairChange(r, context, &changes[index])
			}
		}
	}
}

func (l *Ledger) loadRepairBase(r *repair) error {
	if !r.base.exists() {
		r.version = chain.NewPlaceholder(r.id, l.pages).Pack()
		return nil
	}
	base, err := l.loadCheckpoint(r.id, r.base.entry)
	if err != nil {
		return err
	}
	r.base, r.last, r.version = base, base, base.version
	return r.version.Unpack(l.config.Store.UncachedPages()).VerifyPages()
}

func (l *Ledger) readChanges(height protocol.BatchHeight) (*chain.Context, []change, error) {
	batch, err := l.config.ReadBatch(height)
	if err != nil {
		return nil, nil, fmt.Errorf("read batch %d: %w", height, err)
	}
	context, err := l.newContext(&batch.Certificate.Header)
	if err != nil {
		return nil, nil, err
	}
	return context, splitBody(batch.Body, batch.Summary), nil
}

func (l *Ledger) applyRepairChange(r *repair, context *chain.Context, c *change) {
	if r.version, r.err = l.verifyChange(context, c, &r.version, &changeVerifier{}); r.err == nil && c.checkpoint != nil {
		r.last = c.newCheckpoint(context.BatchHeight, r.version)
		r.unqueued = append(r.unqueued, r.last)
	}
}

func (l *Ledger) finishRepairStep(repairs []*repair) {
	l.repairer.isStepping = false
	for _, r := range repairs {
		if l.isActive() && r.generation == r.worker.generation {
			l.advanceRepair(r)
		}
	}
	l.config.Loop.Post(l.startRepairStep)
}

func (l *Ledger) advanceRepair(r *repair) {
	w, isCurrent := r.worker, r.nextHeight > l.height
	if r.err == nil && isCurrent {
		r.err = l.checkLastCheckpoint(r)
	}
	if r.err != nil {
		l.disableChain(w, StateRefused, r.err)
		// A save that ends after the fetch could make a fetched page obsolete.
		if r.wasFetched || !w.latest.exists() || w.isSaving {
			l.scheduleRepair(w)
		} else {
			l.repairer.fetchQueue = append(l.repairer.fetchQueue, w)
			l.startFetches()
		}
		return
	}
	if r.base.exists() {
		w.stored, r.base = r.base, checkpoint{}
	}
	for _, passed := range r.unqueued {
		l.queueSave(w, passed)
	}
	if r.unqueued = nil; isCurrent {
		l.peekLock.beginWrite()
		if w.latest = r.last; w.queuedSaves == 0 {
			w.unsavedSince = w.uncoveredSince
		}
		l.setCurrent(w, r.version)
		l.setState(w, StateRunning, nil)
		l.peekLock.endWrite()
	} else {
		l.repairer.pending = append(l.repairer.pending, r)
	}
	l.startSave()
}

// checkLastCheckpoint compares a complete repair with the certified manifest, so that
// no error in a worker's own fields can make a stale version run.
func (l *Ledger) checkLastCheckpoint(r *repair) error {
	entry, _, err := l.FindManifestEntry(r.id)
	if err == nil && entry != r.last.getEntry() {
		return errCheckpointNotReached
	}
	return err
}

func (l *Ledger) scheduleRepair(w *worker) {
	l.config.Loop.Schedule(l.config.RepairRetryInterval, func() {
		if l.isActive() && w.state == StateRefused {
			l.queueRepair(w, false)
		}
	})
}

func (l *Ledger) startFetches() {
	for l.isActive() && len(l.repairer.fetchQueue) > 0 && l.repairer.fetchCount < maxConcurrentFetches {
		w := l.repairer.fetchQueue[0]
		l.repairer.fetchQueue = l.repairer.fetchQueue[1:]
		l.repairer.fetchCount++
		entry, replayStart := w.latest.entry, l.findReplayStart(w)
		var stored *protocol.ManifestEntry
		if w.stored.exists() {
			stored = new(w.stored.entry)
		}
		l.config.FetchSnapshot(w.id, entry, stored, func(err error) {
			l.repairer.fetchCount--
			switch {
			case w.state != StateRefused:
			case err != nil:
				w.cause = fmt.Errorf("fetch checkpoint %d: %w", entry.Height, err)
				l.scheduleRepair(w)
			default:
				if w.stored = newUnloadedCheckpoint(entry); w.unsavedSince != 0 {
					w.unsavedSince = max(w.unsavedSince, replayStart)
				}
				l.queueRepair(w, true)
			}
			l.config.Loop.Post(l.startFetches)
		})
	}
}
