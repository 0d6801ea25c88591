package v4

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// maxQueuedSavepoints is the backlog at which commits wait for the store even if their batches are small.
const maxQueuedSavepoints = 1024

// saver collects the checkpoints of an interval in memory, and writes each savepoint outside the loop, one at a time.
// It implements partition.Saver.
type saver struct {
	state *chainState
	// current is the savepoint that commits add to. queue[0], if any, is being written. state.mutex guards both fields.
	current *pendingSavepoint
	queue   []*pendingSavepoint
	durable engine.Savepoint
	// stored has the root of each map after the latest write. state.mutex guards it.
	stored storedRoots
	// pendingRecords has, for each chain whose records wait for a write, the latest savepoint with them.
	pendingRecords map[protocol.ChainID]*pendingSavepoint
	// surplusPages has, for each chain that was fetched since its last save, its pages that its stored root does not refer to.
	surplusPages map[durable.MapID][]storage.Key
	// omitted holds the chains whose latest checkpoint neither the store nor a pending savepoint has.
	omitted map[protocol.ChainID]bool
	// missing holds the chains that were not loaded, and whose stored records are therefore unknown until their repair.
	missing map[protocol.ChainID]bool
	// failedChains holds the saves of the current commit that have failed, and newOmissions the chains that it has omitted.
	failedChains []chainFailure
	newOmissions []protocol.ChainID
	// committedBytes is the total size of the committed batches.
	committedBytes uint64
	effects        stoppedEffects
	isMerging      bool
	// isMergeCanceled is the only field that a merge reads.
	isMergeCanceled atomic.Bool
}

type chainFailure struct {
	chain protocol.ChainID
	err   error
}

// pendingSavepoint is what has changed since the savepoint before it. The fields from certificate on are set when it is queued.
type pendingSavepoint struct {
	changes savepoint.Changes
	maps    map[durable.MapID]pendingMap
	// damagedMaps lists the maps of the partition whose stored pages are damaged, and that memory has whole.
	damagedMaps []durable.MapID

	certificate *protocol.Certificate
	description savepoint.Description
	// queueOffset is the saver's committedBytes when the savepoint was queued.
	queueOffset uint64
}

type pendingMap struct {
	version merkle.Map
	// leaf, for a map of records, is that of its chain's latest checkpoint, also if that was omitted.
	leaf manifest.Leaf
}

func newPendingSavepoint() *pendingSavepoint {
	return &pendingSavepoint{maps: map[durable.MapID]pendingMap{}}
}

func newSaver(state *chainState, loaded *durable.State) *saver {
	s := &saver{state: state, current: newPendingSavepoint(), omitted: map[protocol.ChainID]bool{}}
	s.pendingRecords = map[protocol.ChainID]*pendingSavepoint{}
	s.surplusPages = map[durable.MapID][]storage.Key{}
	s.setDurable(loaded.Certificate, loaded.Unsaved)
	s.stored = newStoredRoots(loaded)
	for _, missing := range loaded.Missing {
		s.omitted[missing.Chain] = true
	}
	s.missing = maps.Clone(s.omitted)
	for index, segment := range loaded.UnsavedSegments {
		s.SaveSegment(uint64(index), segment)
	}
	return s
}

func (s *saver) setDurable(certificate *protocol.Certificate, unsaved []savepoint.Unsaved) {
	s.durable = engine.Savepoint{Certificate: certificate}
	for _, chain := range unsaved {
		s.durable.Unsaved = append(s.durable.Unsaved, engine.UnsavedChain{Chain: chain.Chain, ReplayFrom: chain.ReplayFrom})
	}
}

// SaveChain implements partition.Saver. A failure takes effect with the next handleOmissions.
func (s *saver) SaveChain(snapshot *v4.Snapshot, hash v4.Hash, records merkle.Map) {
	leaf := manifest.Leaf{Chain: snapshot.Chain, Hash: hash}
	if err := s.state.store.DrawChainSave(leaf.Chain); err != nil {
		s.failedChains = append(s.failedChains, chainFailure{leaf.Chain, fmt.Errorf("save checkpoint %d: %w", snapshot.Height, err)})
		s.OmitChain(leaf, s.findReplayStart(snapshot))
		return
	}
	s.current.changes.AddSnapshot(snapshot, hash)
	delete(s.omitted, leaf.Chain)
	hasSurplusPages := len(s.surplusPages[durable.RecordsOf(leaf.Chain)]) > 0
	if getRecordsRoot(snapshot) != s.stored.getRoot(durable.RecordsOf(leaf.Chain)) || s.hasPendingRecords(leaf.Chain) || hasSurplusPages {
		s.current.maps[durable.RecordsOf(leaf.Chain)] = pendingMap{records, leaf}
		s.pendingRecords[leaf.Chain] = s.current
	}
}

// setStoredRecords reports that the store has the records of chain with root, and that no pending savepoint has any.
// The chain's next save makes surplusPages garbage, except those that it needs.
func (s *saver) setStoredRecords(id protocol.ChainID, root merkle.Ref, surplusPages []storage.Key) {
	delete(s.missing, id)
	s.surplusPages[durable.RecordsOf(id)] = surplusPages
	s.state.mutex.Lock()
	defer s.state.mutex.Unlock()
	s.stored.setRoot(durable.RecordsOf(id), root)
}

// findReplayStart returns the first batch with a block between the chain's previous checkpoint and snapshot.
func (s *saver) findReplayStart(snapshot *v4.Snapshot) protocol.BatchHeight {
	if uncovered, found := s.state.partition.FindUncovered(snapshot.Chain); found {
		return min(uncovered.BatchHeight, snapshot.BatchHeight)
	}
	return snapshot.BatchHeight
}

// OmitChain implements partition.Saver.
func (s *saver) OmitChain(leaf manifest.Leaf, replayFrom protocol.BatchHeight) {
	s.current.changes.OmitChain(leaf, replayFrom)
	if pending, found := s.current.maps[durable.RecordsOf(leaf.Chain)]; found {
		s.current.maps[durable.RecordsOf(leaf.Chain)] = pendingMap{pending.version, leaf}
	}
	s.omitted[leaf.Chain] = true
	s.newOmissions = append(s.newOmissions, leaf.Chain)
}

// SaveSegment implements partition.Saver.
func (s *saver) SaveSegment(index uint64, segment []byte) {
	s.current.changes.AddSegment(index, segment)
}

// handleOmissions must follow each use of the saver as a partition.Saver. It stops each chain whose save has failed (P3), and
// requests the repair of any other that was omitted, because no later checkpoint may come. Like the end of any write,
// that follows the answers to the batch's clients, and precedes a restore.
func (s *saver) handleOmissions() {
	failed, omissions := s.failedChains, s.newOmissions
	if len(omissions) == 0 {
		return
	}
	s.failedChains, s.newOmissions = nil, nil
	s.state.config.StoreLoop.Offload(func() {}, func() {
		for _, failure := range failed {
			s.state.disableChain(failure.chain, engine.StateStopped, failure.err)
		}
		for _, id := range omissions {
			s.state.requestRepair(id)
		}
	})
}

// recordBatch follows the commit of batch.
func (s *saver) recordBatch(batch *v4.Batch, isSavepoint bool) {
	s.handleOmissions()
	s.committedBytes += uint64(len(batch.Encoded))
	s.effects.recordBatch(s.state, batch)
	if !isSavepoint {
		return
	}
	p, queued := s.state.partition, s.current
	queued.certificate, queued.description = s.state.certificate, durable.Describe(p)
	queued.queueOffset = s.committedBytes
	queued.maps[durable.Inbox] = pendingMap{version: p.Inbox().Map()}
	queued.maps[durable.Refunds] = pendingMap{version: p.Streams().Refunds()}
	queued.maps[durable.Keys] = pendingMap{version: p.Keys().Map()}
	s.state.mutex.Lock()
	s.current, s.queue = newPendingSavepoint(), append(s.queue, queued)
	s.state.mutex.Unlock()
	if len(s.queue) == 1 {
		s.startWrite()
	}
}

// startWrite writes queue[0]. A failure stops every chain, and counts even after Close, because it must outlast the executor (P3).
func (s *saver) startWrite() {
	if !s.state.isActive() {
		return
	}
	write := savepointWrite{store: s.state.store, pendingSavepoint: s.queue[0]}
	for _, id := range slices.SortedFunc(maps.Keys(write.maps), durable.CompareMapIDs) {
		change := durable.MapChange{ID: id, Current: write.maps[id].version, SurplusPages: s.surplusPages[id]}
		if !slices.Contains(write.damagedMaps, id) {
			change.Previous = s.stored.getRoot(id)
		}
		write.mapChanges = append(write.mapChanges, change)
	}
	var err error
	s.state.config.StoreLoop.Offload(func() { err = write.writeSavepoint() }, func() {
		if isUnreadable(err) {
			err = s.state.store.ClassifyError(err)
		}
		if err != nil {
			s.state.stopAll(err)
		} else if s.state.isActive() {
			s.finishWrite(&write)
		}
	})
}

func (s *saver) finishWrite(write *savepointWrite) {
	state := s.state
	s.setDurable(write.certificate, write.unsaved)
	state.mutex.Lock()
	s.queue = slices.Delete(s.queue, 0, 1)
	for _, change := range write.mapChanges {
		id, isOfChain := change.ID.FindChain()
		if isOfChain && s.pendingRecords[id] == write.pendingSavepoint {
			delete(s.pendingRecords, id)
		}
		if write.unreadable[change.ID] != nil {
			continue
		}
		delete(s.surplusPages, change.ID)
		if isOfChain {
			state.partition.ReleaseRecords(id, change.Current)
		} else if change.ID == durable.Inbox {
			state.partition.Inbox().Release(change.Current)
		}
		s.stored.setRoot(change.ID, change.Current.Root())
	}
	state.mutex.Unlock()
	for _, change := range write.mapChanges {
		if err := write.unreadable[change.ID]; err != nil {
			id, _ := change.ID.FindChain()
			s.omitted[id] = true
			state.refuseChain(id, err)
		}
	}
	if len(s.queue) > 0 {
		s.startWrite()
	}
	s.startMerge()
}

// startMerge combines the tables of the savepoints if that is due. A failure loses nothing, and the next save tries again.
func (s *saver) startMerge() {
	rows := s.state.store.Rows
	if s.isMerging || !rows.IsMergeDue() {
		return
	}
	s.isMerging = true
	pacer := &mergePacer{rows: rows, isCanceled: &s.isMergeCanceled, now: s.state.config.StoreLoop.Now, isCoreContended: s.state.config.IsCoreContended}
	var err error
	s.state.config.StoreLoop.Offload(func() { err = rows.Merge(pacer.waitAfterWrite) }, func() {
		s.isMerging = false
		if err != nil && s.state.isActive() {
			s.state.config.Logger.Warn("cannot merge the savepoint files", "error", err)
		}
	})
}

// hasPendingRecords reports whether a savepoint that is not durable yet has records of the chain.
func (s *saver) hasPendingRecords(id protocol.ChainID) bool { return s.pendingRecords[id] != nil }

// countBacklogBytes returns the size of the batches since the oldest savepoint that is not durable.
func (s *saver) countBacklogBytes() uint64 {
	if len(s.queue) == 0 {
		return 0
	}
	return s.committedBytes - s.queue[0].queueOffset
}

// IsSaveBacklogFull implements engine.Saver.
func (s *saver) IsSaveBacklogFull() bool {
	return len(s.queue) >= maxQueuedSavepoints || s.countBacklogBytes() > s.state.config.Options.MaxSaveBacklogBytes
}

// decodeSaved decodes the entry with leaf, from a pending savepoint or else from a durable one. It is safe for
// concurrent use. The error wraps engine.ErrVersionExpired if neither has it.
func decodeSaved[T any](s *saver, leaf manifest.Leaf, needsParts bool, decode func(*pieces.Entry) (T, error)) (decoded T, err error) {
	s.state.mutex.RLock()
	pending := append(slices.Clone(s.queue), s.current)
	s.state.mutex.RUnlock()
	for _, each := range slices.Backward(pending) {
		if entry := each.changes.FindEntry(leaf); entry != nil {
			return decode(entry)
		}
	}
	var firstErr error
	for _, stored := range slices.Backward(s.state.store.Pages.ListSavepoints()) {
		isFound := false
		err := s.state.store.VisitStoredEntry(&stored.Certificate.Header, leaf.Chain, needsParts, func(entry *pieces.Entry) (err error) {
			if isFound = entry.Leaf == leaf; isFound {
				decoded, err = decode(entry)
			}
			return err
		})
		if err == nil && isFound {
			return decoded, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return decoded, errors.Join(fmt.Errorf("%w: no savepoint has that checkpoint of chain %d", engine.ErrVersionExpired, leaf.Chain), firstErr)
}
