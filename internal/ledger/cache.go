package ledger

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// findWorker returns the worker of a chain, or a new one that is not registered
// or loaded. It does not modify the ledger, so parallel tasks may call it.
func (l *Ledger) findWorker(id protocol.ChainID) *worker {
	if w := l.workers.findWorker(id); w != nil {
		return w
	}
	return l.initializeWorker(new(worker), id)
}

// initializeWorker sets w, which is unused, to the chain's latest checkpoint and returns
// it. It reads only the manifest.
func (l *Ledger) initializeWorker(w *worker, id protocol.ChainID) *worker {
	entry, found, err := l.FindManifestEntry(id)
	if err != nil {
		panic(err) // The manifest is in memory, and Open has decoded every entry.
	}
	if w.id = id; found {
		w.storedRecord.entry = entry
		w.stored.checkpointRecord, w.latest.checkpointRecord = &w.storedRecord, &w.storedRecord
	}
	return w
}

// loadWorker loads the chain of a worker that is not registered. Like
// findWorker, it does not modify the ledger.
func (l *Ledger) loadWorker(w *worker, readKey keyReader) error {
	if !w.stored.exists() {
		w.current = chain.NewPlaceholder(w.id, l.pages).Pack()
		return nil
	}
	loaded, err := l.readCheckpoint(w.id, w.stored.entry, readKey)
	if err == nil {
		w.current, w.latest = loaded.version, loaded
		w.setStored(loaded)
	}
	return err
}

// loadCheckpoint reads a head and verifies it against entry. It is safe from any goroutine.
func (l *Ledger) loadCheckpoint(id protocol.ChainID, entry protocol.ManifestEntry) (checkpoint, error) {
	return l.readCheckpoint(id, entry, l.config.Store.Read)
}

// keyReader returns a stored value, which may be valid only until its next call.
type keyReader func(storage.Key) ([]byte, error)

func (l *Ledger) readCheckpoint(id protocol.ChainID, entry protocol.ManifestEntry, readKey keyReader) (checkpoint, error) {
	data, err := readKey(l.config.Store.LocateHead(id, entry.BatchHeight))
	if err != nil {
		return checkpoint{}, fmt.Errorf("read checkpoint %d of chain %d: %w", entry.Height, id, err)
	}
	head, err := chain.DecodeHead(id, entry, data)
	if err != nil {
		return checkpoint{}, err
	}
	version, err := head.Restore()
	if err != nil {
		return checkpoint{}, err
	}
	return newCheckpoint(entry, &head.Block, version), nil
}

// registerWorker makes found, a result of findWorker, the worker of its chain. The
// caller must use the returned worker instead.
func (l *Ledger) registerWorker(found *worker) *worker {
	if found.isReferenced = true; found.isRegistered {
		return found
	}
	l.peekLock.beginWrite()
	defer l.peekLock.endWrite()
	w := l.slab.moveWorker(found)
	if w.stored.exists() {
		w.setStored(w.stored)
	}
	l.insertWorker(w)
	return w
}

// insertWorker registers w where it is, which should be in a slab. The caller holds peekLock.
func (l *Ledger) insertWorker(w *worker) {
	current := w.shareVersion(l.height) // An execution can have replaced memory of an evicted worker.
	w.isRegistered, w.isReferenced, w.current = true, true, chain.Packed{}
	l.setCurrent(w, current)
	l.workers.insertWorker(w)
	l.evictionQueue = append(l.evictionQueue, w)
}

// ensureLoaded is registerWorker for a worker that may not be loaded. It refuses a
// chain that it cannot load.
func (l *Ledger) ensureLoaded(found *worker) *worker {
	var err error
	if !found.isRegistered {
		err = l.loadWorker(found, l.config.Store.Read)
	}
	w := l.registerWorker(found)
	if err != nil {
		l.refuseChain(w, err)
	}
	return w
}

// trimCache examines at most scanLimit workers, by the CLOCK algorithm, while the
// cache exceeds its budget.
func (l *Ledger) trimCache(scanLimit int) {
	for range min(scanLimit, len(l.evictionQueue)) {
		if l.residentBytes+l.workers.count*workerOverheadBytes <= l.config.CacheBytes {
			return
		}
		w := l.evictionQueue[0]
		l.evictionQueue[0], l.evictionQueue = nil, l.evictionQueue[1:]
		switch {
		case w.queuedSaves > 0 || l.unsaved[w.id] != nil || !w.stored.exists():
			// The store cannot replace this worker's memory, or its failure state.
		case w.isReferenced || w.uncoveredSince != 0 || w.current.OutboxCount() > 0:
			if !w.isReleased {
				w.isReleased = true
				l.releasePages(w, chain.MapRecentChannels, chain.MapColdChannels, chain.MapOutcomes, chain.MapRecords, chain.MapOutbox)
			}
		default:
			l.evictWorker(w)
			continue
		}
		w.isReferenced = false
		l.evictionQueue = append(l.evictionQueue, w)
	}
}

func (l *Ledger) evictWorker(w *worker) {
	l.peekLock.beginWrite()
	defer l.peekLock.endWrite()
	l.setCurrent(w, chain.Packed{})
	l.workers.removeWorker(w.id)
	l.slab.freeWorker(w)
}

// releaseColdPages leaves the cold channels of a saved chain to the store's cache, where
// neither blocks nor the garbage collector pay for them. See journal/cold-channels.md.
func (l *Ledger) releaseColdPages(w *worker) {
	if w.current.HasColdPages() && w.queuedSaves == 0 {
		l.releasePages(w, chain.MapColdChannels)
	}
}

// releasePages drops the stored pages of a chain that must stay loaded.
func (l *Ledger) releasePages(w *worker, kinds ...chain.MapKind) {
	l.peekLock.beginWrite()
	defer l.peekLock.endWrite()
	saved := l.getExportBase(w.id, w.stored)
	l.setCurrent(w, w.current.Unpack(l.pages).Release(saved, kinds...).Pack())
	if !w.stored.version.IsZero() {
		w.stored.version = saved.Release(saved, kinds...).Pack()
		w.latest = w.stored
	}
}
