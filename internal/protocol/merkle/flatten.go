package merkle

import (
	"encoding/binary"
	"math/bits"
)

// A flattened node is its kind and, unless it is empty, the fields of its Ref at fixed
// offsets. A branch continues with its depth, spanStarts and prefix, and a node for each span.
const (
	flatEmpty byte = iota
	flatStub
	flatLeaf
	flatBranch

	flatRefBytes = HashSize + 8 + 8 + 2
)

// Flatten appends the nodes of r that are in memory to shape, and their leaf pages to
// leaves. It hashes nothing. The encoding is never stored or sent.
func (r *EmbeddedRoot) Flatten(shape []byte, leaves [][]byte) ([]byte, [][]byte) {
	return r.node.flatten(shape, leaves)
}

// Unflatten is the inverse of Flatten, with the leaf pages concatenated, and returns the
// rest of both. It verifies nothing, and r then aliases those pages. arena may be nil.
func (r *EmbeddedRoot) Unflatten(shape, leaves []byte, arena *Arena) ([]byte, []byte) {
	return r.node.unflatten(shape, leaves, arena)
}

func (n *node) flatten(shape []byte, leaves [][]byte) ([]byte, [][]byte) {
	switch {
	case n == nil || n.ref.Count == 0:
		return append(shape, flatEmpty), leaves
	case n.isStub():
		return n.ref.appendFlat(shape, flatStub), leaves
	case n.branch == nil:
		return n.ref.appendFlat(shape, flatLeaf), append(leaves, n.resolvePatch().page)
	}
	b := n.branch
	shape = binary.LittleEndian.AppendUint16(append(n.ref.appendFlat(shape, flatBranch), b.depth), b.spanStarts)
	shape = append(shape, b.prefix[:(b.depth+1)/2]...)
	for starts := b.spanStarts; starts != 0; starts &= starts - 1 {
		shape, leaves = b.children[bits.TrailingZeros16(starts)].flatten(shape, leaves)
	}
	return shape, leaves
}

func (n *node) unflatten(shape, leaves []byte, arena *Arena) ([]byte, []byte) {
	kind := shape[0]
	if *n = (node{}); kind == flatEmpty {
		return shape[1:], leaves
	}
	n.ref.decodeFlat((*[flatRefBytes]byte)(shape[1:]))
	shape = shape[1+flatRefBytes:]
	switch kind {
	case flatStub:
		return shape, leaves
	case flatLeaf:
		size := 1 + n.ref.Bytes
		n.page = leaves[:size:size]
		return shape, leaves[size:]
	}
	b := arena.allocateBranch(&branch{residentBytes: branchNodeBytes, depth: shape[0], spanStarts: binary.LittleEndian.Uint16(shape[1:])}).branch
	n.branch, shape = b, shape[3+copy(b.prefix[:(b.depth+1)/2], shape[3:]):]
	for starts := b.spanStarts; starts != 0; starts &= starts - 1 {
		if shape[0] == flatEmpty {
			shape = shape[1:]
			continue
		}
		child := arena.allocateNode()
		shape, leaves = child.unflatten(shape, leaves, arena)
		b.children[bits.TrailingZeros16(starts)] = child
		b.residentBytes += child.getResidentBytes()
	}
	return shape, leaves
}

func (r *Ref) appendFlat(shape []byte, kind byte) []byte {
	shape = binary.LittleEndian.AppendUint64(append(append(shape, kind), r.Hash[:]...), r.Bytes)
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(shape, r.Count), r.Locator)
}

func (r *Ref) decodeFlat(data *[flatRefBytes]byte) {
	r.Hash, r.Bytes = Hash(data[:]), binary.LittleEndian.Uint64(data[HashSize:])
	r.Count, r.Locator = binary.LittleEndian.Uint64(data[HashSize+8:]), binary.LittleEndian.Uint16(data[HashSize+16:])
}

// DropLeaves returns a root equal to r that has only its branches in memory.
func (r *EmbeddedRoot) DropLeaves() EmbeddedRoot { return EmbeddedRoot{r.node.dropLeaves()} }

func (n *node) dropLeaves() node {
	if n.branch == nil {
		return node{ref: n.ref}
	}
	template := *n.branch
	children := make([]node, 0, bits.OnesCount16(template.spanStarts))
	for slot, child := range &n.branch.children {
		if child != nil {
			children = append(children, child.dropLeaves())
			template.children[slot] = &children[len(children)-1]
		}
	}
	return *n.replaceBranch(&template)
}
