package durable

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/convert"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// ErrMissingSnapshot is the cause with which a chain is unavailable if its savepoint lacks it.
var ErrMissingSnapshot = errors.New("the savepoint has no complete and valid snapshot of it")

// State is a verified savepoint in memory.
type State struct {
	Certificate *protocol.Certificate
	// Restorer has its chains and outcomes, and awaits the tail.
	Restorer *partition.Restorer
	// Missing lists, in ascending order, the chains that Restorer has as unavailable with ErrMissingSnapshot.
	Missing []manifest.Leaf
	// Unsaved is those of Missing that the savepoint lists as such. The others are damaged.
	Unsaved []savepoint.Unsaved
	// RecordRoots has the stored root of each chain that has records, which is MapChange.Previous.
	RecordRoots map[protocol.ChainID]merkle.Ref
	// UnsavedSegments is the outcome log of a converted state, which the next save must store.
	UnsavedSegments [][]byte
}

// Loader builds a State from pieces, which come from the disk or from peers. It is safe for concurrent use.
type Loader struct {
	Chains   *pieces.Loader
	Outcomes *outcomes.Loader
	// OutcomePieces is the pieces that Outcomes expects.
	OutcomePieces []outcomes.Piece

	state State
	// mutex guards state.RecordRoots and newRoots.
	mutex    sync.Mutex
	newRoots []MapRoot
}

// MapRoot is a subtree of a map.
type MapRoot struct {
	ID  MapID
	Ref merkle.Ref
}

// NewLoader verifies record against certificate, and reads the pages of the inbox and of the refunds. Those of the keys must be stored too.
// The error is that of partition.NewRestorer.
func NewLoader(config partition.Config, certificate *protocol.Certificate, outline *manifest.Outline, record []byte) (*Loader, error) {
	restorer, err := partition.NewRestorer(config, &certificate.Header, record)
	if err != nil {
		return nil, err
	}
	l := &Loader{Outcomes: restorer.Outcomes(), OutcomePieces: outcomes.ListPieces(new(restorer.State().Outcomes))}
	l.state = State{Certificate: certificate, Restorer: restorer, RecordRoots: map[protocol.ChainID]merkle.Ref{}}
	l.Chains = pieces.NewLoader(outline, l.visitChain)
	return l, nil
}

func (l *Loader) visitChain(_ rows.Slot, snapshot *v4.Snapshot) {
	l.state.Restorer.AddSnapshot(snapshot)
	if snapshot.Extension == nil || snapshot.Extension.Records.IsZero() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.RecordRoots[snapshot.Chain] = snapshot.Extension.Records
	l.newRoots = append(l.newRoots, MapRoot{RecordsOf(snapshot.Chain), snapshot.Extension.Records})
}

// LoadKeys is partition.Restorer.LoadKeys. It shortens Finish if it runs while the pieces are added.
func (l *Loader) LoadKeys() { l.state.Restorer.LoadKeys() }

// TakeRoots returns, in the order of their loading, the records of the chains in a range that no earlier call has returned.
func (l *Loader) TakeRoots(chains manifest.Range) (roots []MapRoot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.newRoots = slices.DeleteFunc(l.newRoots, func(root MapRoot) bool {
		if chains.Contains(root.ID.chain) {
			roots = append(roots, root)
		}
		return chains.Contains(root.ID.chain)
	})
	return roots
}

// Finish returns the state, without State.Unsaved. The chains in incomplete lack pages, and count as missing.
// No other call may overlap or follow it.
func (l *Loader) Finish(incomplete []protocol.ChainID) (*State, error) {
	loaded, err := l.Chains.Finish()
	if err != nil {
		return nil, err
	}
	causes := map[protocol.ChainID]error{}
	for _, missing := range loaded.Missing {
		causes[missing.Chain] = ErrMissingSnapshot
	}
	for _, id := range incomplete {
		causes[id] = ErrMissingSnapshot
		delete(l.state.RecordRoots, id)
	}
	for _, id := range slices.Sorted(maps.Keys(causes)) {
		hash, _ := loaded.Tree.Get(id)
		l.state.Missing = append(l.state.Missing, manifest.Leaf{Chain: id, Hash: hash})
	}
	if err := l.state.Restorer.SetChains(loaded.Tree, loaded.Table, causes); err != nil {
		return nil, err
	}
	state := l.state
	l.state.RecordRoots, l.newRoots = nil, nil // l can outlive the load.
	return &state, nil
}

// LoadLatest verifies and loads the latest savepoint, which must exist. It converts one of version 3. config.Pages is normally s. runParallel is
// that of an event loop. Damage that it cannot limit to single chains gives an error that wraps engine.ErrCorruptSavepoint.
func (s *Store) LoadLatest(config partition.Config, runParallel func(count int, work func(index int))) (*State, error) {
	return s.LoadLatestWithCache(config, nil, runParallel)
}

// LoadLatestWithCache is LoadLatest with the cache of convert.DeriveState.
func (s *Store) LoadLatestWithCache(config partition.Config, cache convert.ChainCache, runParallel func(int, func(int))) (state *State, err error) {
	savepoints := s.Pages.ListSavepoints()
	latest := savepoints[len(savepoints)-1]
	if isConvertible(&latest.Certificate.Header) {
		state, err = s.convertSavepoint(config, latest, cache, runParallel)
	} else {
		state, err = s.loadSavepoint(config, latest, runParallel)
	}
	if err == nil {
		return state, nil
	}
	return nil, s.ClassifyError(fmt.Errorf("load the savepoint at batch %d of partition %d: %w", latest.Height(), config.Partition, err))
}

// ClassifyError adds engine.ErrCorruptSavepoint to an error that shows damaged data in a store that still works. It does not block.
func (s *Store) ClassifyError(err error) error {
	for _, damage := range []error{
		storage.ErrCorrupt, storage.ErrNotFound, merkle.ErrInvalidPage, partition.ErrInvalidSnapshot, outcomes.ErrInvalidData,
		chain.ErrInvalidSnapshot,
	} {
		if errors.Is(err, damage) && s.Pages.Err() == nil {
			return fmt.Errorf("%w: %w", engine.ErrCorruptSavepoint, err)
		}
	}
	return err
}

func (s *Store) loadSavepoint(config partition.Config, stored *storage.Savepoint, runParallel func(int, func(int))) (*State, error) {
	lease := s.AcquireLease(&stored.Certificate.Header)
	if lease == nil {
		return nil, errors.Join(fmt.Errorf("its files are %w", storage.ErrNotFound), errors.Join(s.Rows.ListDamage()...))
	}
	defer lease.Release()
	readSegments := func(piece outcomes.Piece) ([][]byte, error) { return ReadOutcomePiece(lease, piece) }
	return loadLease(config, stored.Certificate, lease, readSegments, runParallel)
}

func loadLease(
	config partition.Config, certificate *protocol.Certificate, lease *savepoint.Lease,
	readSegments func(outcomes.Piece) ([][]byte, error), runParallel func(int, func(int)),
) (*State, error) {
	loader, err := NewLoader(config, certificate, lease.Outline, lease.Record)
	if err != nil {
		return nil, err
	}
	chainPieceCount := len(lease.Outline.Pieces)
	errs := make([]error, chainPieceCount+len(loader.OutcomePieces))
	runParallel(len(errs), func(index int) {
		if index == 0 {
			loader.LoadKeys()
		}
		if index < chainPieceCount {
			errs[index] = lease.LoadPiece(loader.Chains, index)
			return
		}
		segments, err := readSegments(loader.OutcomePieces[index-chainPieceCount])
		if err == nil {
			err = loader.Outcomes.AddPiece(index-chainPieceCount, segments)
		}
		errs[index] = err
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	state, err := loader.Finish(nil)
	if err != nil {
		return nil, err
	}
	state.Unsaved = lease.Unsaved
	return state, nil
}

// ReadOutcomePiece returns the segments of piece.
func ReadOutcomePiece(lease *savepoint.Lease, piece outcomes.Piece) (segments [][]byte, err error) {
	for next := piece.Start; next < piece.End; next = piece.Start + uint64(len(segments)) {
		run, err := lease.ReadSegments(next, piece.End)
		if err != nil {
			return nil, err
		}
		segments = append(segments, run...)
	}
	return segments, nil
}
