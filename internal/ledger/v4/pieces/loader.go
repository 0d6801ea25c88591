package pieces

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Visitor receives each verified snapshot that has an extension or an unfinished record, one at a time.
// It may retain only the extension, and must not call the Loader.
type Visitor func(slot rows.Slot, snapshot *v4.Snapshot)

// Loader builds the rows and the manifest of a partition from pieces, which may come from any source and in any
// order. It is safe for concurrent use. A chain that its piece did not include whole is missing until
// AddChains and AddPart have supplied it.
type Loader struct {
	assembler *Assembler
	outline   *manifest.Outline
	tree      *manifest.Loader
	table     *rows.Loader
	pieces    []pieceState
	// addedCount is the number of pieces for which AddPiece has done all of its work.
	addedCount atomic.Int64

	visitMutex sync.Mutex
	visit      Visitor
}

type pieceState struct {
	mutex   sync.Mutex
	isAdded bool
	// incompleteChains, which assembler.mutex guards, has the chains that the piece did not include whole.
	incompleteChains []protocol.ChainID
}

// Result is the state that a Loader has built.
type Result struct {
	Table *rows.Table
	Tree  *manifest.Tree
	// Missing lists, in ascending order, the chains that the caller must refuse. Their rows have only Chain.
	Missing []MissingChain
}

// NewLoader returns a Loader for the manifest of outline.
func NewLoader(outline *manifest.Outline, visit Visitor) *Loader {
	l := &Loader{
		outline: outline,
		tree:    manifest.NewLoader(outline),
		table:   rows.NewLoader(int(outline.Root.Count)),
		pieces:  make([]pieceState, len(outline.Pieces)),
		visit:   visit,
	}
	l.assembler = NewAssembler(func(snapshot *v4.Snapshot) {
		slot := l.table.ReplaceRow(&snapshot.Row)
		if snapshot.Extension != nil || len(snapshot.Unfinished) > 0 {
			l.visitMutex.Lock()
			defer l.visitMutex.Unlock()
			l.visit(slot, snapshot)
		}
	})
	return l
}

// AddPiece verifies that data is the piece with the given index, loads it, and passes it to sink, which may be nil.
// After an error the piece is not loaded, and a later call overwrites what this one has left in its rows.
// The error is that of sink, or wraps ErrInvalid.
//
// For a piece that has been added, it is AddChains. So to find which chain makes a piece invalid, add a copy of
// the piece with only entries of KindLeaf, and then the invalid one again.
func (l *Loader) AddPiece(index int, data []byte, sink Sink) error {
	if index < 0 || index >= len(l.pieces) {
		return fmt.Errorf("%w: a manifest of %d pieces has no piece %d", ErrInvalid, len(l.pieces), index)
	}
	state := &l.pieces[index]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isAdded {
		return l.AddChains(data, sink)
	}
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	// The rows are decoded in their final memory, which nothing reads until the piece is added.
	piece, ownRows := &l.outline.Pieces[index], d.rows
	firstSlot := rows.Slot(piece.FirstRank)
	pieceRows := l.table.GetRowMemory(firstSlot, int(piece.Root.Count))
	d.rows = pieceRows
	defer func() { d.rows = ownRows }()
	if err := d.decodeEntries(data); err != nil {
		return fmt.Errorf("piece %d: %w", index, err)
	}
	if err := l.tree.AddPiece(index, d.leaves, &d.update); err != nil {
		return fmt.Errorf("piece %d: %w: %w", index, ErrInvalid, err)
	}
	wholeEntries := reducePartedChains(d)
	if sink != nil {
		if err := sink.AddPiece(wholeEntries); err != nil {
			return err
		}
	}
	l.table.AddRows(firstSlot, pieceRows)
	l.visitWholeChains(d, firstSlot)
	l.expectIncompleteChains(d, state)
	state.isAdded = true
	l.addedCount.Add(1)
	return nil
}

// reducePartedChains reduces the chains of KindParted to KindLeaf: in the memory of d.rows, of which d keeps
// a copy, and in the entries that it returns.
func reducePartedChains(d *decoder) []Entry {
	entries, reducedRows := d.entries, d.rows
	isCopied := false
	for position := range d.details {
		if d.details[position].kind != KindParted {
			continue
		}
		if !isCopied {
			entries, d.rows = slices.Clone(entries), slices.Clone(d.rows)
			isCopied = true
		}
		index := d.details[position].index
		entries[index].Encoded = AppendLeaf(nil, &d.leaves[index])
		reducedRows[index] = v4.Row{Chain: d.leaves[index].Chain}
	}
	return entries
}

func (l *Loader) visitWholeChains(d *decoder, firstSlot rows.Slot) {
	snapshot := new(v4.Snapshot)
	l.visitMutex.Lock()
	defer l.visitMutex.Unlock()
	for position := range d.details {
		if details := &d.details[position]; details.kind == KindWhole {
			d.fillSnapshot(details, snapshot)
			l.visit(firstSlot+rows.Slot(details.index), snapshot)
		}
	}
}

func (l *Loader) expectIncompleteChains(d *decoder, state *pieceState) {
	var chains []protocol.ChainID
	for position := range d.details {
		if details := &d.details[position]; details.kind != KindWhole {
			l.assembler.ExpectChain(d.leaves[details.index])
			_ = l.assembler.addEntry(d, details.index, nil) // The entry matches its own leaf, and cannot complete its chain.
			chains = append(chains, d.leaves[details.index].Chain)
		}
	}
	l.assembler.mutex.Lock()
	defer l.assembler.mutex.Unlock()
	state.incompleteChains = chains
}

// ListMissing returns the missing chains in a range, in ascending order. It omits the pieces that are not added.
func (l *Loader) ListMissing(chains manifest.Range) (missing []MissingChain) {
	l.assembler.mutex.Lock()
	defer l.assembler.mutex.Unlock()
	index, _ := l.outline.FindPiece(chains.First)
	for ; index < len(l.pieces) && l.outline.Pieces[index].Chains.First <= chains.Last; index++ {
		missing = l.assembler.appendMissing(missing, l.pieces[index].incompleteChains, chains)
	}
	return missing
}

// AddChains is Assembler.AddChains for the missing chains.
func (l *Loader) AddChains(data []byte, sink Sink) error { return l.assembler.AddChains(data, sink) }

// AddPart is Assembler.AddPart for the missing chains.
func (l *Loader) AddPart(chain protocol.ChainID, index int, data []byte, sink Sink) error {
	return l.assembler.AddPart(chain, index, data, sink)
}

// Finish returns the loaded state, or an error if a piece is missing. It must not run concurrently with another
// method, and none may be called once it has succeeded.
func (l *Loader) Finish() (*Result, error) {
	if addedCount := int(l.addedCount.Load()); addedCount < len(l.pieces) {
		return nil, fmt.Errorf("%d pieces are loaded, expected %d", addedCount, len(l.pieces))
	}
	table, tableErr := l.table.Finish()
	tree, treeErr := l.tree.Finish()
	if err := errors.Join(tableErr, treeErr); err != nil {
		return nil, err
	}
	return &Result{Table: table, Tree: tree, Missing: l.ListMissing(manifest.AllChains)}, nil
}
