package merkle

import (
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Flatten appends the nodes of r that are in memory to shape, and their leaf pages to
// leaves. It hashes nothing. The encoding is never stored or sent.
func (r *EmbeddedRoot) Flatten(shape []byte, leaves [][]byte) ([]byte, [][]byte) {
	return r.node.flatten(shape, leaves)
}

// Unflatten is the inverse of Flatten, with the leaf pages concatenated. It verifies
// nothing, and r then aliases those pages. arena may be nil.
func (r *EmbeddedRoot) Unflatten(shape, leaves *codec.Reader, arena *Arena) {
	r.node.unflatten(shape, leaves, arena)
}

func (n *node) flatten(shape []byte, leaves [][]byte) ([]byte, [][]byte) {
	b := n.branch
	shape = codec.AppendBool(n.ref.AppendTo(shape), b != nil)
	if b == nil {
		if n.page != nil {
			leaves = append(leaves, n.page)
		}
		return codec.AppendCount(shape, len(n.page)), leaves
	}
	shape = b.appendSpans(shape)
	for starts := b.spanStarts; starts != 0; starts &= starts - 1 {
		child := b.children[bits.TrailingZeros16(starts)]
		shape = codec.AppendBool(shape, child != nil)
		if child != nil {
			shape, leaves = child.flatten(shape, leaves)
		}
	}
	return shape, leaves
}

func (n *node) unflatten(shape, leaves *codec.Reader, arena *Arena) {
	*n = node{}
	n.ref.Decode(shape)
	if !shape.ReadBool() {
		n.page = leaves.ReadRaw(int(codec.ReadUnsigned[uint32](shape)))
		return
	}
	b := arena.allocateBranch(&branch{residentBytes: branchNodeBytes}).branch
	b.decodeSpans(shape, MaxKeySize)
	for starts := b.spanStarts; starts != 0; starts &= starts - 1 {
		if shape.ReadBool() {
			child := arena.allocateNode()
			child.unflatten(shape, leaves, arena)
			b.children[bits.TrailingZeros16(starts)] = child
			b.residentBytes += child.getResidentBytes()
		}
	}
	n.branch = b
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
