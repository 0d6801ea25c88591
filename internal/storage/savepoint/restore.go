package savepoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Restore writes a savepoint that replaces all of a store's: from peers, from genesis or from a file.
// It is a pieces.Sink. The caller must call Finish or Abort.
type Restore struct {
	store *Store
	// laterChains has the chains that their pieces did not include.
	laterChains Changes

	// mutex guards the fields below. It is held during I/O.
	mutex          sync.Mutex
	pins           pinSet
	base, segments *tableWriter
	// runs has the blocks of each call of AddPiece, in ascending order.
	runs        [][]block
	syncedBytes uint64
}

// StartRestore returns an empty Restore. The store is unchanged until its Finish.
func (s *Store) StartRestore() *Restore {
	r := &Restore{store: s, pins: pinSet{store: s}}
	r.base = r.pins.createTable()
	r.segments = r.pins.createTable()
	return r
}

// AddPiece implements pieces.Sink. The ranges of chains of any two calls must be disjoint.
func (r *Restore) AddPiece(entries []pieces.Entry) error {
	return r.addRun(func() {
		for index := range entries {
			r.base.addEntry(&entries[index])
		}
	})
}

// AddSnapshots is AddPiece for the snapshots of changes, which must have nothing else.
func (r *Restore) AddSnapshots(changes *Changes) error {
	entries := changes.sortEntries()
	return r.addRun(func() { r.base.addEntries(entries) })
}

func (r *Restore) addRun(addEntries func()) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.base.err != nil {
		return r.base.err
	}
	start := len(r.base.table.blocks)
	addEntries()
	r.base.finishGroup()
	if run := r.base.table.blocks[start:]; len(run) > 0 {
		r.runs = slices.Insert(r.runs, r.findRun(run[0].chains.First), slices.Clone(run))
	}
	return r.base.err
}

// findRun returns the index of the first run that starts at or above chain.
func (r *Restore) findRun(chain protocol.ChainID) int {
	index, _ := slices.BinarySearchFunc(r.runs, chain, func(run []block, chain protocol.ChainID) int {
		return cmp.Compare(run[0].chains.First, chain)
	})
	return index
}

// AddChain implements pieces.Sink. It keeps the chain in memory until Finish, and does not block.
func (r *Restore) AddChain(entry *pieces.Entry) { r.laterChains.AddChain(entry) }

// OmitChain lists a chain as unsaved. stored, if not nil, becomes the result of Lease.ReadStoredSnapshot. It does not block.
func (r *Restore) OmitChain(unsaved Unsaved, stored *v4.Snapshot) {
	if stored != nil {
		r.laterChains.AddSnapshot(stored, new(stored.ComputeCheckpoint()).ComputeLeaf())
	}
	r.laterChains.OmitChain(unsaved.Leaf, unsaved.ReplayFrom)
}

// AddSegment writes a segment of the outcome log. Segments can come in any order.
func (r *Restore) AddSegment(number uint64, data []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.segments.err == nil {
		r.segments.addSegment(number, data)
	}
	return r.segments.err
}

// ReadPiece appends to buffer a piece as AddPiece has received it, so that a joiner can serve it at once.
// The error wraps storage.ErrNotFound before that call, and once the restore has ended.
func (r *Restore) ReadPiece(buffer []byte, piece *manifest.Piece) ([]byte, error) {
	pins := pinSet{store: r.store}
	defer pins.releaseAll()
	run, err := r.prepareRead(piece.Chains, &pins)
	if err != nil {
		return nil, err
	}
	return readPiece(buffer, r.store.files, []*table{run}, nil, piece, nil)
}

// prepareRead returns a table with the run in chains, which is then in the file.
func (r *Restore) prepareRead(chains manifest.Range, pins *pinSet) (*table, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findRun(chains.First)
	if r.base.err != nil || index == len(r.runs) || !chains.Contains(r.runs[index][0].chains.First) {
		return nil, fmt.Errorf("%w: the piece of chains %d to %d", storage.ErrNotFound, chains.First, chains.Last)
	}
	run := &table{tableRef: r.base.table.tableRef, blocks: r.runs[index]}
	if run.blocks[len(run.blocks)-1].leaves.getEnd() > r.syncedBytes {
		if r.base.err = r.base.file.SyncData(); r.base.err != nil {
			return nil, r.base.err
		}
		r.syncedBytes = r.base.fileBytes
	}
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	pins.pinTables([]*table{run})
	return run, nil
}

// Finish durably makes the added data the only savepoint of the store, at any height. It ends the restore, also
// if it fails, and must not run concurrently with a method that adds data. The next Prune deletes the old files.
func (r *Restore) Finish(description Description) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.pins.releaseAll()
	next := &Savepoint{Description: description}
	err := errors.Join(next.addTable(r.base), next.addTable(r.segments))
	if err == nil {
		err = r.store.runWrite(func() error { return r.store.commitSavepoint(next, &r.laterChains, &r.pins) })
	}
	if err != nil {
		return fmt.Errorf("restore batch %d: %w", description.Height, err)
	}
	return nil
}

// Abort ends the restore unless it has ended. The next Prune deletes its files.
func (r *Restore) Abort() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.base.closeFile() // No savepoint refers to these files.
	_ = r.segments.closeFile()
	r.pins.releaseAll()
}
