package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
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
	config    *Config
	committed *committedState
	pages     *chainStore
	cache     *chainCache
	states    *failStop
	// scheduleRepair is called for a chain that a save has refused.
	scheduleRepair func(*chainSlot)

	queue           []queuedSave
	isWriting       bool
	isSavingChains  bool // isWriting, but not a savepoint
	durable         *storage.Savepoint
	durableManifest merkle.Map
	// committedBytes is the total size of the committed batches. writeOffset is the queueOffset of the write in progress.
	committedBytes, writeOffset uint64
}

// queuedSave is a savepoint, or else a checkpoint of one chain.
type queuedSave struct {
	savepoint *queuedSavepoint
	// queueOffset is the saver's committedBytes when the save was queued.
	queueOffset uint64

	slot                 *chainSlot
	generation           uint32
	checkpoint, previous checkpoint
	exportErr            error
}

func (s *queuedSave) prefetchVersion() {
	cpucache.PrefetchValue(s.slot)
	cpucache.PrefetchValue(s.checkpoint.checkpointRecord)
	s.checkpoint.version.Prefetch(chain.ScopeCheckpoint)
}

type queuedSavepoint struct {
	certificate *protocol.Certificate
	manifest    merkle.Map
}

func (s *saver) queueSave(slot *chainSlot, saved checkpoint) {
	slot.queuedSaves++
	s.queue = append(s.queue, queuedSave{slot: slot, generation: slot.generation, checkpoint: saved, queueOffset: s.committedBytes})
}

func (s *saver) queueSavepoint(certificate *protocol.Certificate, manifest merkle.Map) {
	s.queue = append(s.queue, queuedSave{savepoint: &queuedSavepoint{certificate, manifest}, queueOffset: s.committedBytes})
}

// countBacklogBytes returns the size of the batches since the oldest save that has not ended.
// It bounds the content that only the queued chain versions retain.
func (s *saver) countBacklogBytes() uint64 {
	if !s.isWriting {
		return 0
	}
	return s.committedBytes - s.writeOffset
}

func (s *saver) popSave() queuedSave {
	save := s.queue[0]
	s.queue[0], s.queue = queuedSave{}, s.queue[1:]
	return save
}

// startSave starts the next write unless one is in progress.
func (s *saver) startSave() {
	if s.isWriting || !s.states.isActive() {
		return
	}
	if len(s.queue) > 0 {
		s.writeOffset = s.queue[0].queueOffset
	}
	saves := make([]queuedSave, 0, min(len(s.queue), maxSavesPerWrite))
	for len(s.queue) > 0 && len(saves) < maxSavesPerWrite && s.queue[0].savepoint == nil && !s.queue[0].slot.isSaving {
		if save := s.popSave(); save.generation == save.slot.generation {
			save.slot.isSaving, save.previous = true, save.slot.stored
			saves = append(saves, save)
		}
	}
	switch {
	case len(saves) > 0:
		var failed []protocol.ChainID
		s.isSavingChains = true
		s.offloadWrite(func() (err error) {
			failed, err = s.config.Store.SaveChains(s.exportSaves(saves))
			return err
		}, func() {
			s.isSavingChains = false
			s.stopFailedChains(saves, failed)
			if s.states.isActive() {
				s.finishSaves(saves)
			}
		})
	case len(s.queue) > 0:
		s.startSavepoint(s.popSave().savepoint)
	}
}

// offloadWrite runs write outside the loop. An error stops every chain. A write that
// ends after Ledger.Close still counts, because a failure must outlast this ledger (P3).
func (s *saver) offloadWrite(write func() error, onSuccess func()) {
	var err error
	s.isWriting = true
	s.config.Loop.Offload(func() { err = write() }, func() {
		if s.states.failure != nil {
			return
		}
		if err != nil {
			s.states.stopAll(err)
			return
		}
		onSuccess()
		s.isWriting = false
		s.startSave()
	})
}

// exportSaves is safe from any goroutine.
func (s *saver) exportSaves(saves []queuedSave) []storage.ChainSave {
	exported := make([]storage.ChainSave, 0, len(saves))
	var exporter chain.Exporter
	var unsaved checkpointRecord
	for i := range saves {
		if ahead := i + savePrefetchDistance; ahead < len(saves) {
			saves[ahead].prefetchVersion()
		}
		save, id := &saves[i], saves[i].slot.id
		chainSave, previous := storage.ChainSave{Chain: id, BatchHeight: save.checkpoint.entry.BatchHeight}, &unsaved
		if save.previous.exists() {
			previous, chainSave.Previous = save.previous.checkpointRecord, &save.previous.entry
		}
		chainSave.Snapshot, save.exportErr = exporter.Export(save.checkpoint.version, save.checkpoint.buildBlock(id), save.previous.version, &previous.exportBase, s.pages)
		if save.exportErr == nil {
			exported = append(exported, chainSave)
		}
	}
	return exported
}

// stopFailedChains stops the chains of saves that failed lists.
func (s *saver) stopFailedChains(saves []queuedSave, failed []protocol.ChainID) {
	s.committed.peekLock.beginWrite()
	defer s.committed.peekLock.endWrite()
	slices.Sort(failed)
	for i := range saves {
		if _, hasFailed := slices.BinarySearch(failed, saves[i].slot.id); hasFailed {
			s.states.disableChain(saves[i].slot, StateStopped, fmt.Errorf("save checkpoint %d: %w", saves[i].checkpoint.entry.Height, errWriteFailed))
		}
	}
}

func (s *saver) finishSaves(saves []queuedSave) {
	s.committed.peekLock.beginWrite()
	defer s.committed.peekLock.endWrite()
	for i := range saves {
		save, slot := &saves[i], saves[i].slot
		slot.isSaving = false
		switch {
		case save.generation != slot.generation || slot.state == StateStopped:
		case save.exportErr != nil:
			s.states.disableChain(slot, StateRefused, save.exportErr)
			s.scheduleRepair(slot)
		default:
			slot.setStored(save.checkpoint)
			slot.unsavedSince = cmp.Or(save.checkpoint.nextEffect, save.checkpoint.entry.BatchHeight+1)
			if slot.queuedSaves--; slot.queuedSaves == 0 && slot.state == StateRunning {
				slot.unsavedSince = slot.uncoveredSince
				s.cache.releaseColdPages(slot)
			}
		}
	}
}

// startSavepoint writes a savepoint after every earlier checkpoint's write has ended.
func (s *saver) startSavepoint(queued *queuedSavepoint) {
	savepoint := &storage.Savepoint{Certificate: queued.certificate, Unsaved: s.collectUnsaved(queued)}
	previousManifest := s.durableManifest
	s.offloadWrite(func() error {
		added, removed, err := merkle.Diff(previousManifest, queued.manifest)
		if err != nil {
			return err
		}
		if err := s.config.Store.SaveSavepoint(savepoint, added, removed); err != nil {
			return err
		}
		return s.config.Store.Sync()
	}, func() {
		s.durable, s.durableManifest = savepoint, queued.manifest
	})
}

// collectUnsaved returns the chains whose checkpoint in the manifest of queued the store
// lacks or has not verified, and stops tracking those that are running and saved again.
func (s *saver) collectUnsaved(queued *queuedSavepoint) (unsaved []storage.UnsavedChain) {
	for _, id := range slices.Sorted(maps.Keys(s.states.unsaved)) {
		slot := s.states.unsaved[id]
		entry, _, err := findManifestEntry(queued.manifest, id)
		switch {
		case err != nil || entry != slot.stored.getEntry() || slot.state == StateRefused || slot.state == StateRestoring:
			missing := storage.UnsavedChain{Chain: id, ReplayFrom: slot.unsavedSince}
			if slot.stored.exists() {
				missing.Stored = new(slot.stored.entry)
			}
			unsaved = append(unsaved, missing)
		case slot.state == StateRunning && slot.queuedSaves == 0: // A repair queues its saves behind later savepoints.
			s.states.markSaved(slot)
		case slot.unsavedSince != 0: // The savepoint lets the log drop the earlier batches.
			slot.unsavedSince = max(slot.unsavedSince, queued.certificate.Header.ReplayFrom)
		}
	}
	return unsaved
}

// RetentionFloor returns the lowest batch that the log must keep for a restart.
func (l *Ledger) RetentionFloor() protocol.BatchHeight {
	floor := l.saver.durable.Certificate.Header.ReplayFrom
	for _, unsaved := range l.saver.durable.Unsaved {
		if l.config.MayDropLog == nil || !l.config.MayDropLog(unsaved.Chain) {
			floor = min(floor, cmp.Or(unsaved.ReplayFrom, floor))
		}
	}
	return floor
}
