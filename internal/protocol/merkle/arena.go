package merkle

import "slices"

// The capacities of an Arena suffice for the usual updates of a chain that has a few pages.
const arenaPageBytes, arenaLeafCount, arenaBranchCount = 24 << 10, 16, 3

// Arena supplies the memory of versions that their owner soon copies or discards. Once it is
// full, and if it is nil, they use the heap. The zero Arena is empty.
type Arena struct {
	pageBytes, leafCount, branchCount int

	pages    *[arenaPageBytes]byte // nil until the first page
	leaves   [arenaLeafCount]node
	branches [arenaBranchCount]branch
}

// Reset lets later updates overwrite all versions that were made with a.
func (a *Arena) Reset() { a.pageBytes, a.leafCount, a.branchCount = 0, 0, 0 }

// allocatePage returns an empty slice with a capacity of at least size.
func (a *Arena) allocatePage(size int) []byte {
	if a == nil || size > arenaPageBytes-a.pageBytes {
		return slices.Grow([]byte(nil), size)
	}
	if a.pages == nil {
		a.pages = new([arenaPageBytes]byte)
	}
	start := a.pageBytes
	a.pageBytes += size
	return a.pages[start:start:a.pageBytes]
}

// allocateNode returns a node that the caller must overwrite.
func (a *Arena) allocateNode() *node {
	if a == nil || a.leafCount == arenaLeafCount {
		return new(node)
	}
	a.leafCount++
	return &a.leaves[a.leafCount-1]
}

// allocateBranch returns the node of a copy of template. It has no totals and no hash.
func (a *Arena) allocateBranch(template *branch) *node {
	var b *branch
	if a == nil || a.branchCount == arenaBranchCount {
		b = new(branch)
	} else {
		b = &a.branches[a.branchCount]
		a.branchCount++
	}
	*b = *template
	b.node = node{branch: b}
	return &b.node
}
