package ledger

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

var errNotInSavepoint = errors.New("the store has no verified snapshot of its latest checkpoint")

// Ledger is the state of one partition after a batch.
type Ledger struct {
	config Config
	pages  *pageSource
	// pivot is the header of the savepoint that the ledger was opened from.
	// Batches up to it are replayed under its manifest.
	pivot         protocol.Header
	height        protocol.BatchHeight // of the last committed batch
	timestamp     protocol.Timestamp
	manifest      merkle.Map
	manifestEdits merkle.Batch          // scratch
	manifestPaths merkle.PathPrefetcher // scratch
	certificate   *protocol.Certificate // of the last committed batch
	peekLock      peekLock

	workers chainTable
	slab    workerSlab
	// uncovered is the sentinel of the ring of workers with uncovered effects.
	uncovered      worker
	uncoveredCount int
	buckets        []*timestampBucket // of the workers in uncovered, oldest first
	// newChains holds the chains that have a block and no checkpoint.
	newChains map[protocol.ChainID]struct{}
	// unsaved holds the workers that are not running, or were not at the last savepoint.
	unsaved map[protocol.ChainID]*worker

	evictionQueue []*worker
	residentBytes int
	saver         saver
	repairer      repairer

	outboxMessages, rebuiltOutboxMessages uint64

	failure  error
	isClosed bool
}

// Open returns the ledger at savepoint, with every outbox rebuilt. The caller must then
// pass the batches from NextHeight to ReplayTail while IsReplaying is true. Open fails only
// if the manifest is unreadable; a chain with unusable data is refused and repaired.
func Open(config Config, savepoint *storage.Savepoint) (*Ledger, error) {
	header := &savepoint.Certificate.Header
	l := &Ledger{
		config: config, pivot: *header, height: header.ReplayFrom - 1, timestamp: header.Timestamp,
		workers: newChainTable(), unsaved: map[protocol.ChainID]*worker{},
		newChains: map[protocol.ChainID]struct{}{}, certificate: savepoint.Certificate,
	}
	l.pages, l.uncovered.older, l.uncovered.newer = &pageSource{l}, &l.uncovered, &l.uncovered
	senders, err := l.loadManifest(header.ManifestRoot)
	if err != nil {
		return nil, fmt.Errorf("load manifest of partition %d at batch %d: %w", config.Partition, header.Height, err)
	}
	l.saver = saver{durable: savepoint, durableManifest: l.manifest}
	for _, previous := range config.PreviouslyUnavailable {
		if previous.State == StateStopped {
			l.disableChain(l.registerWorker(l.findWorker(previous.Chain)), StateStopped, previous.Cause)
		}
	}
	for _, unsaved := range savepoint.Unsaved {
		w := l.registerWorker(l.findWorker(unsaved.Chain))
		w.stored, w.unsavedSince = checkpoint{}, unsaved.ReplayFrom
		state := StateRefused
		if unsaved.ReplayFrom != 0 {
			state = StateRestoring
		}
		if unsaved.Stored != nil {
			w.stored = newUnloadedCheckpoint(*unsaved.Stored)
		}
		if w.state != StateStopped {
			l.disableChain(w, state, errNotInSavepoint)
			l.queueRepair(w, false)
		}
	}
	for _, id := range senders {
		l.rebuiltOutboxMessages += l.ensureLoaded(l.findWorker(id)).current.OutboxCount()
	}
	for _, previous := range config.PreviouslyUnavailable {
		if config.OnChainStateChange != nil && l.IsRunning(previous.Chain) {
			config.OnChainStateChange(previous.Chain, StateRunning, nil)
		}
	}
	return l, nil
}

// loadManifest reads the whole manifest into memory and returns the chains that
// have unfinished messages.
func (l *Ledger) loadManifest(root merkle.Ref) (senders []protocol.ChainID, err error) {
	if l.manifest, err = merkle.LoadMap(protocol.ManifestLayout, root, l.config.Store.ManifestPages()); err != nil {
		return nil, err
	}
	var decodeErr error
	err = l.manifest.Iterate(nil, func(key, value []byte) bool {
		var entry protocol.ManifestEntry
		if entry, decodeErr = decodeManifestEntry(value); entry.UnfinishedMessages > 0 {
			senders = append(senders, protocol.DecodeManifestKey(key))
		}
		return decodeErr == nil
	})
	return senders, errors.Join(err, decodeErr)
}

func decodeManifestEntry(value []byte) (entry protocol.ManifestEntry, err error) {
	reader := codec.NewReader(value)
	entry.Decode(reader)
	return entry, reader.Finish()
}

// Close makes the ledger start no more saves or repairs.
func (l *Ledger) Close() { l.isClosed = true }

// Err returns the failure that has stopped every chain, if any.
func (l *Ledger) Err() error { return l.failure }

// Stop stops every chain until restart, because a write that they share failed.
func (l *Ledger) Stop(cause error) {
	if l.failure == nil {
		l.failure = fmt.Errorf("%w: partition %d: %w", ErrChainStopped, l.config.Partition, cause)
		if l.config.OnFailure != nil {
			l.config.OnFailure(cause)
		}
	}
}

func (l *Ledger) isActive() bool { return l.failure == nil && !l.isClosed }

// NextHeight returns the height of the batch that Build, Execute and Commit expect.
func (l *Ledger) NextHeight() protocol.BatchHeight { return l.height + 1 }
