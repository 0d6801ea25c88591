package manifest

import (
	"iter"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Tree is the manifest of one partition. The zero Tree is empty. Commit must not run concurrently with any
// other use of the tree. All other methods, and Update.Compute, only read it.
type Tree struct {
	nodes nodeStore
	// top has the root as its child 0, so that every node has a parent. It is never hashed.
	top         branch
	commitCount uint64
}

// Build returns the tree of leaves, which must be in strictly ascending order of chain.
func Build(leaves []Leaf) *Tree {
	requireOrder(leaves)
	tree := new(Tree)
	var update Update
	for chunk := range slices.Chunk(leaves, MaxPieceChains) {
		update.Compute(tree, chunk)
		tree.Commit(&update)
	}
	return tree
}

// Root returns the hash and the leaf count of t. The other fields are zero.
func (t *Tree) Root() merkle.Ref { return t.top.getRef(0) }

// Get returns the leaf hash of chain.
func (t *Tree) Get(chain protocol.ChainID) (hash merkle.Hash, found bool) {
	node := t.top.getChild(0)
	for node.isBranch() {
		parent := t.nodes.getBranch(node.index)
		node = parent.getChild(parent.getDigit(chain))
	}
	for encoded := t.nodes.getBucket(node); len(encoded) > 0; encoded = encoded[LeafBytes:] {
		if decodeChain(encoded) == chain {
			return DecodeLeaf(encoded).Hash, true
		}
	}
	return merkle.Hash{}, false
}

// IterateRange returns the leaves of chains in ascending order.
func (t *Tree) IterateRange(chains Range) iter.Seq[Leaf] {
	return func(yield func(Leaf) bool) {
		t.visitNodes(t.top.getChild(0), AllChains, selectRange(chains), func(node subtree) bool {
			if node.isBranch() {
				return true
			}
			for encoded := range slices.Chunk(t.nodes.getBucket(node), LeafBytes) {
				if leaf := DecodeLeaf(encoded); chains.Contains(leaf.Chain) && !yield(leaf) {
					return false
				}
			}
			return true
		})
	}
}

// nodeSelector chooses the nodes of a traversal from what their parents state: their IDs and leaf counts.
type nodeSelector func(chains Range, leafCount uint64) bool

func selectRange(selected Range) nodeSelector {
	return func(chains Range, _ uint64) bool { return chains.Overlaps(selected) }
}

// visitNodes calls visit in pre-order for the selected nodes that are not empty, until it returns false.
func (t *Tree) visitNodes(node subtree, chains Range, isSelected nodeSelector, visit func(subtree) bool) bool {
	if node.count == 0 || !isSelected(chains, uint64(node.count)) {
		return true
	}
	if !visit(node) {
		return false
	}
	if node.isBranch() {
		parent := t.nodes.getBranch(node.index)
		for digit := range arity {
			if !t.visitNodes(parent.getChild(digit), parent.getChildRange(digit), isSelected, visit) {
				return false
			}
		}
	}
	return true
}

// Commit applies update. It panics unless update was computed from the current version of t.
func (t *Tree) Commit(update *Update) {
	if update.tree != t || update.commitCount != t.commitCount {
		panic("manifest: the update was not computed from the current version of the tree")
	}
	t.top = *update.storeNodes(&t.nodes)
	t.commitCount++
}
