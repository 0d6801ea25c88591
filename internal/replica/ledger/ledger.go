package ledger

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

var errNotInSavepoint = errors.New("the store has no verified snapshot of its latest checkpoint")

// Ledger is the state of one partition after a batch. Each part uses only those above it.
type Ledger struct {
	config    *Config
	committed *committedState
	pages     *chainStore
	cache     *chainCache
	states    *failStop
	schedule  *checkpointSchedule
	saver     *saver
	repairer  *repairer
	executor  *batchExecutor

	rebuiltOutboxMessages uint64
}

func newLedger(config *Config, savepoint *storage.Savepoint) *Ledger {
	header := &savepoint.Certificate.Header
	committed := &committedState{
		partition: config.Partition, pivot: *header, height: header.ReplayFrom - 1, timestamp: header.Timestamp, certificate: savepoint.Certificate,
	}
	pages := &chainStore{config: config, committed: committed}
	cache := &chainCache{config: config, committed: committed, pages: pages, slots: newChainTable()}
	states := &failStop{config: config, committed: committed, cache: cache, unsaved: map[protocol.ChainID]*chainSlot{}}
	schedule := newCheckpointSchedule(config, committed, states)
	saver := &saver{config: config, committed: committed, pages: pages, cache: cache, states: states, durable: savepoint}
	repairer := &repairer{config: config, committed: committed, pages: pages, cache: cache, states: states, saver: saver}
	pages.postRefusal, saver.scheduleRepair = repairer.postRefusal, repairer.scheduleRepair
	return &Ledger{
		config: config, committed: committed, pages: pages, cache: cache, states: states, schedule: schedule, saver: saver, repairer: repairer,
		executor: &batchExecutor{config: config, committed: committed, pages: pages, cache: cache, schedule: schedule, repairer: repairer},
	}
}

// Open returns the ledger at savepoint, with every outbox rebuilt. The caller must then
// pass the batches from NextHeight to ReplayTail while IsReplaying is true. Open fails only
// if the manifest is unreadable; a chain with unusable data is refused and repaired.
func Open(config Config, savepoint *storage.Savepoint) (*Ledger, error) {
	l := newLedger(&config, savepoint)
	senders, err := l.committed.loadManifest(config.Store.ManifestPages())
	if err != nil {
		return nil, fmt.Errorf("load manifest of partition %d at batch %d: %w", config.Partition, savepoint.Height(), err)
	}
	l.saver.durableManifest = l.committed.manifest
	for _, previous := range config.PreviouslyUnavailable {
		if previous.State == StateStopped {
			l.states.disableChain(l.cache.registerSlot(l.cache.findSlot(previous.Chain)), StateStopped, previous.Cause)
		}
	}
	for _, unsaved := range savepoint.Unsaved {
		slot := l.cache.registerSlot(l.cache.findSlot(unsaved.Chain))
		slot.stored, slot.unsavedSince = checkpoint{}, unsaved.ReplayFrom
		if stored := unsaved.Stored; stored != nil {
			slot.stored = newUnloadedCheckpoint(*stored)
			if unsaved.ReplayFrom == 0 && stored.BatchHeight < slot.latest.getEntry().BatchHeight {
				slot.unsavedSince = stored.BatchHeight + 1 // Earlier releases erased the height, even if the log kept the batches.
			}
		}
		state := StateRefused
		if slot.unsavedSince != 0 {
			state = StateRestoring
		}
		if slot.state != StateStopped {
			l.states.disableChain(slot, state, errNotInSavepoint)
			l.repairer.queueRepair(slot, false)
		}
	}
	l.loadVerifiedHeads()
	for _, id := range senders {
		l.rebuiltOutboxMessages += l.repairer.ensureLoaded(l.cache.findSlot(id)).current.OutboxCount()
	}
	for _, previous := range config.PreviouslyUnavailable {
		if config.OnChainStateChange != nil && l.IsRunning(previous.Chain) {
			config.OnChainStateChange(previous.Chain, StateRunning, nil)
		}
	}
	return l, nil
}

// Close makes the ledger start no more saves or repairs. It still reports the failure of a save in progress.
func (l *Ledger) Close() { l.states.isClosed = true }

// Err returns the failure that has stopped every chain, if any.
func (l *Ledger) Err() error { return l.states.failure }

// Stop stops every chain until restart, because a write that they share failed.
func (l *Ledger) Stop(cause error) { l.states.stopAll(cause) }

// NextHeight returns the height of the batch that Build, Execute and Commit expect.
func (l *Ledger) NextHeight() protocol.BatchHeight { return l.committed.getNextHeight() }
