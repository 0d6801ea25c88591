package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

var errWriteFailed = errors.New("the store reported a failed write")

// saver writes checkpoints and savepoints in commit order, one write at a time.
//
// It never merges two checkpoints of a chain into one save. After a crash, replay
// must repeat the same differences, or a page that the earlier run made obsolete
// could be needed again without being written again.
type saver struct {
	queue           []queuedSave
	isWriting       bool
	durable         *storage.Savepoint
	durableManifest merkle.Map
}

// queuedSave is a savepoint, or else a checkpoint of one chain.
type queuedSave struct {
	savepoint *queuedSavepoint

	worker               *worker
	generation           uint32
	checkpoint, previous checkpoint
	exportErr            error
}

type queuedSavepoint struct {
	certificate *protocol.Certificate
	manifest    merkle.Map
}

func (l *Ledger) queueSave(w *worker, saved checkpoint) {
	w.queuedSaves++
	l.saver.queue = append(l.saver.queue, queuedSave{worker: w, generation: w.generation, checkpoint: saved})
}

func (s *saver) popSave() queuedSave {
	save := s.queue[0]
	s.queue[0], s.queue = queuedSave{}, s.queue[1:]
	return save
}

// startSave starts the next write unless one is in progress.
func (l *Ledger) startSave() {
	s := &l.saver
	if s.isWriting || !l.isActive() {
		return
	}
	var saves []queuedSave
	for len(s.queue) > 0 && len(saves) < maxSavesPerWrite && s.queue[0].savepoint == nil && !s.queue[0].worker.isSaving {
		if save := s.popSave(); save.generation == save.worker.generation {
			save.worker.isSaving, save.previous = true, save.worker.stored
			saves = append(saves, save)
		}
	}
	switch {
	case len(saves) > 0:
		var failed []protocol.ChainID
		l.offloadWrite(func() (err error) {
			failed, err = l.config.Store.SaveChains(l.exportSaves(saves))
			return err
		}, func() { l.finishSaves(saves, failed) })
	case len(s.queue) > 0:
		l.startSavepoint(s.popSave().savepoint)
	}
}

// offloadWrite runs write outside the loop. An error stops every chain.
func (l *Ledger) offloadWrite(write func() error, onSuccess func()) {
	var err error
	l.saver.isWriting = true
	l.config.Loop.Offload(func() { err = write() }, func() {
		if !l.isActive() {
			return
		}
		if err != nil {
			l.Stop(err)
			return
		}
		onSuccess()
		l.saver.isWriting = false
		l.startSave()
	})
}

// exportSaves is safe from any goroutine.
func (l *Ledger) exportSaves(saves []queuedSave) []storage.ChainSave {
	exported := make([]storage.ChainSave, 0, len(saves))
	for i := range saves {
		save, id := &saves[i], saves[i].worker.id
		chainSave := storage.ChainSave{Chain: id, BatchHeight: save.checkpoint.entry.BatchHeight}
		var previous *chain.Chain
		if save.previous.exists() {
			previous, chainSave.Previous = l.getExportBase(id, save.previous), &save.previous.entry
		}
		if chainSave.Snapshot, save.exportErr = save.checkpoint.version.Unpack(l.pages).Export(save.checkpoint.buildBlock(id), previous); save.exportErr == nil {
			exported = append(exported, chainSave)
		}
	}
	return exported
}

// getExportBase returns the version of stored, a checkpoint of running chain id, or its substitute.
func (l *Ledger) getExportBase(id protocol.ChainID, stored checkpoint) *chain.Chain {
	if !stored.version.IsZero() {
		return stored.version.Unpack(l.pages)
	}
	return stored.exportBase.Unpack(id, l.pages)
}

func (l *Ledger) finishSaves(saves []queuedSave, failed []protocol.ChainID) {
	l.peekLock.beginWrite()
	defer l.peekLock.endWrite()
	slices.Sort(failed)
	for i := range saves {
		save, w := &saves[i], saves[i].worker
		w.isSaving = false
		switch _, hasFailed := slices.BinarySearch(failed, w.id); {
		case hasFailed:
			l.disableChain(w, StateStopped, fmt.Errorf("save checkpoint %d: %w", save.checkpoint.entry.Height, errWriteFailed))
		case save.generation != w.generation:
		case save.exportErr != nil:
			l.disableChain(w, StateRefused, save.exportErr)
			l.scheduleRepair(w)
		default:
			w.setStored(save.checkpoint)
			w.unsavedSince = cmp.Or(save.checkpoint.nextEffect, save.checkpoint.entry.BatchHeight+1)
			if w.queuedSaves--; w.queuedSaves == 0 && w.state == StateRunning {
				w.unsavedSince = w.uncoveredSince
				l.releaseColdPages(w)
			}
		}
	}
}

// startSavepoint writes a savepoint after every earlier checkpoint's write has ended.
func (l *Ledger) startSavepoint(queued *queuedSavepoint) {
	savepoint := &storage.Savepoint{Certificate: queued.certificate, Unsaved: l.collectUnsaved(queued)}
	previousManifest := l.saver.durableManifest
	l.offloadWrite(func() error {
		added, removed, err := merkle.Diff(previousManifest, queued.manifest)
		if err != nil {
			return err
		}
		if err := l.config.Store.SaveSavepoint(savepoint, added, removed); err != nil {
			return err
		}
		return l.config.Store.Sync()
	}, func() {
		l.saver.durable, l.saver.durableManifest = savepoint, queued.manifest
	})
}

// collectUnsaved returns the chains whose checkpoint in the manifest of queued the store
// lacks or has not verified, and stops tracking those that are running and saved again.
func (l *Ledger) collectUnsaved(queued *queuedSavepoint) (unsaved []storage.UnsavedChain) {
	for _, id := range slices.Sorted(maps.Keys(l.unsaved)) {
		w := l.unsaved[id]
		entry, _, err := findManifestEntry(queued.manifest, id)
		switch {
		case err != nil || entry != w.stored.getEntry() || w.state == StateRefused || w.state == StateRestoring:
			missing := storage.UnsavedChain{Chain: id, ReplayFrom: w.unsavedSince}
			if w.stored.exists() {
				missing.Stored = new(w.stored.entry)
			}
			if w.state == StateStopped && l.config.MayDropLog != nil && l.config.MayDropLog(id) {
				missing.ReplayFrom = 0
			}
			unsaved = append(unsaved, missing)
		case w.state == StateRunning && w.queuedSaves == 0: // A repair queues its saves behind later savepoints.
			delete(l.unsaved, id)
		case w.unsavedSince != 0: // The savepoint lets the log drop the earlier batches.
			w.unsavedSince = max(w.unsavedSince, queued.certificate.Header.ReplayFrom)
		}
	}
	return unsaved
}

// RetentionFloor returns the lowest batch that the log must keep for a restart.
func (l *Ledger) RetentionFloor() protocol.BatchHeight {
	floor := l.saver.durable.Certificate.Header.ReplayFrom
	for _, unsaved := range l.saver.durable.Unsaved {
		floor = min(floor, cmp.Or(unsaved.ReplayFrom, floor))
	}
	return floor
}
