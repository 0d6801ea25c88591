package manifest

import (
	"fmt"
	"sort"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// MaxPieceChains is the largest leaf count of a piece. Peers must agree on it, but no hash depends on it.
const MaxPieceChains = 8192

// Piece is a maximal subtree with at most MaxPieceChains leaves.
type Piece struct {
	// Chains contains the IDs of its leaves, and of no other leaf.
	Chains Range
	// Root is also the root of a manifest that has only its leaves.
	Root merkle.Ref
	// FirstRank is the number of leaves in the earlier pieces.
	FirstRank int
}

// Outline is the verified top of a manifest: its branches above the pieces. It is immutable.
type Outline struct {
	Root merkle.Ref
	// Pieces is in ascending order of chain.
	Pieces []Piece
	Proof  Proof
}

func selectAbovePieces(_ Range, leafCount uint64) bool { return leafCount > MaxPieceChains }

// ProveOutline returns the proof from which VerifyOutline derives the Outline of t.
func (t *Tree) ProveOutline() Proof { return t.proveNodes(selectAbovePieces) }

// VerifyOutline returns the outline of the manifest with the given root, which retains p.
// The error wraps merkle.ErrInvalidProof.
func (p Proof) VerifyOutline(root merkle.Ref) (*Outline, error) {
	outline := &Outline{Root: merkle.Ref{Hash: root.Hash, Count: root.Count}, Proof: p}
	rank := 0
	verifier := proofVerifier{isSelected: selectAbovePieces}
	verifier.visitSkipped = func(chains Range, root merkle.Ref) {
		outline.Pieces = append(outline.Pieces, Piece{Chains: chains, Root: root, FirstRank: rank})
		rank += int(root.Count)
	}
	if err := verifier.verifyProof(p, outline.Root); err != nil {
		return nil, err
	}
	return outline, nil
}

// FindPiece returns the index of the piece whose range contains chain, or else that of the next piece.
func (o *Outline) FindPiece(chain protocol.ChainID) (index int, found bool) {
	index = sort.Search(len(o.Pieces), func(index int) bool { return o.Pieces[index].Chains.Last >= chain })
	return index, index < len(o.Pieces) && o.Pieces[index].Chains.Contains(chain)
}

// Loader builds a Tree from the leaves of its pieces, in any order. It is safe for concurrent use.
type Loader struct {
	outline *Outline
	mutex   sync.Mutex
	tree    *Tree
	// parents has, for each piece, the element of branch.indexes that must locate it, or nil once it does.
	parents      []*uint32
	missingCount int
}

// NewLoader returns a Loader that lacks every piece of outline.
func NewLoader(outline *Outline) *Loader {
	loader := &Loader{outline: outline, tree: new(Tree), missingCount: len(outline.Pieces)}
	loader.tree.top.setChild(0, subtree{count: uint32(outline.Root.Count)}, &outline.Root.Hash)
	loader.loadChild(&loader.tree.top, 0, outline.Proof)
	return loader
}

// loadChild stores the branches of proof that belong to a child of parent, and returns the remaining ones.
func (l *Loader) loadChild(parent *branch, digit int, proof Proof) Proof {
	switch count := parent.getCount(digit); {
	case count > MaxPieceChains:
		parent.indexes[digit] = l.tree.nodes.allocateBranch()
		child := l.tree.nodes.getBranch(parent.indexes[digit])
		proof = proof[copy(child.branchEncoding[:], proof):]
		for childDigit := range arity {
			proof = l.loadChild(child, childDigit, proof)
		}
	case count > 0:
		l.parents = append(l.parents, &parent.indexes[digit])
	}
	return proof
}

// AddPiece verifies that leaves are those of the piece with the given index, and stores them unless it has
// them already. It overwrites scratch. The error wraps merkle.ErrInvalidProof.
func (l *Loader) AddPiece(index int, leaves []Leaf, scratch *Update) error {
	if err := l.outline.Pieces[index].Verify(leaves, scratch); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.parents[index] != nil {
		*l.parents[index] = scratch.storeNodes(&l.tree.nodes).indexes[0]
		l.parents[index] = nil
		l.missingCount--
	}
	return nil
}

// Finish returns the tree, or an error if a piece is missing.
func (l *Loader) Finish() (*Tree, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.missingCount > 0 {
		return nil, fmt.Errorf("%d of %d manifest pieces are missing", l.missingCount, len(l.parents))
	}
	return l.tree, nil
}

// emptyTree is only read.
var emptyTree Tree

// Verify checks that leaves are exactly those of p. It overwrites scratch. The error wraps merkle.ErrInvalidProof.
func (p *Piece) Verify(leaves []Leaf, scratch *Update) error {
	if uint64(len(leaves)) != p.Root.Count {
		return fmt.Errorf("%w: a piece has %d leaves, expected %d", merkle.ErrInvalidProof, len(leaves), p.Root.Count)
	}
	if err := validateOrder(leaves); err != nil {
		return fmt.Errorf("%w: %w", merkle.ErrInvalidProof, err)
	}
	if root := scratch.Compute(&emptyTree, leaves); root != p.Root {
		return fmt.Errorf("%w: a piece has hash %s, expected %s", merkle.ErrInvalidProof, root.Hash, p.Root.Hash)
	}
	return nil
}
