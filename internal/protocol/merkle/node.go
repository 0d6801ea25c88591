package merkle

import (
	"math/bits"
	"unsafe"
)

// slotCount is the number of values of a key nibble.
const slotCount = 16

const leafNodeBytes, branchNodeBytes = int(unsafe.Sizeof(node{})), int(unsafe.Sizeof(branch{}))

// node is a subtree: a leaf (page is set), a branch (branch is set), or a stub
// for a page that only the PageSource holds. A nil *node is an empty subtree.
// Once a node is part of a Map, the only write to it sets ref.Hash.
type node struct {
	ref    Ref // ref.Hash is zero until it is computed
	page   []byte
	patch  []byte // nil unless the leaf is patched
	branch *branch
}

// branch divides keys by the first nibble in which they differ.
//
// Its 16 slots are partitioned into spans by repeated halving: a span is halved
// exactly if it is wider than one slot and its entries do not fit one leaf. An
// overflowing leaf therefore splits in two, not in 16, and the shape still
// depends only on the entries.
type branch struct {
	node          node             // the node of this branch, in the same allocation
	children      [slotCount]*node // indexed by the first slot of the span
	residentBytes int
	prefix        [MaxKeySize]byte // the depth nibbles that all keys share, then zeros
	spanStarts    uint16           // bit i is set if a span starts at slot i
	depth         uint8
}

// newBranchNode returns the node of a copy of template, on the heap.
func newBranchNode(template *branch) *node { return (*Arena)(nil).allocateBranch(template) }

// newEmptyBranch returns a branch with one empty span, for the keys that share
// depth nibbles with key.
func newEmptyBranch(key []byte, depth int) *node {
	template := branch{spanStarts: 1, depth: uint8(depth)}
	copy(template.prefix[:], key[:(depth+1)/2])
	template.prefix[depth/2] &= 0xF0
	return newBranchNode(&template)
}

func (n *node) isStub() bool { return n.page == nil && n.branch == nil }

// getSize returns the entry bytes and the entry count of the subtree.
func (n *node) getSize() (entryBytes, entryCount uint64) {
	if n == nil {
		return 0, 0
	}
	return n.ref.Bytes, n.ref.Count
}

// getEntries returns the encoded entries of a loaded leaf or an empty subtree.
func (n *node) getEntries() []byte {
	if n == nil {
		return nil
	}
	return n.resolvePatch().page[1:]
}

func (n *node) getResidentBytes() int {
	switch {
	case n == nil:
		return 0
	case n.branch != nil:
		return n.branch.residentBytes
	default:
		return leafNodeBytes + len(n.page) + len(n.patch)
	}
}

// summarizeChildren computes the totals of a new branch node. It returns the
// canonical subtree: n, or its only child, or nil if it has none.
func (n *node) summarizeChildren() *node {
	var subtree *node
	n.branch.residentBytes = branchNodeBytes
	for _, child := range &n.branch.children {
		if child == nil {
			continue
		}
		if subtree == nil {
			subtree, n.ref.Locator = child, child.ref.Locator
		} else {
			subtree = n
		}
		n.ref.Bytes += child.ref.Bytes
		n.ref.Count += child.ref.Count
		n.branch.residentBytes += child.getResidentBytes()
	}
	return subtree
}

// replaceBranch returns a node equal to n, whose children differ only in which are stubs.
func (n *node) replaceBranch(template *branch) *node {
	replaced := newBranchNode(template).summarizeChildren()
	replaced.ref.Hash = n.ref.Hash
	return replaced
}

// findChild returns the index of the child that can hold key, unless key lacks the branch's prefix.
func (b *branch) findChild(key []byte) (index int, found bool) {
	slot := b.findSlot(key)
	if slot < 0 || slot == slotCount {
		return 0, false
	}
	index, _ = b.findSpan(slot)
	return index, true
}

// findSpan returns the bounds [start, end) of the span that contains slot.
func (b *branch) findSpan(slot int) (start, end int) {
	boundaries := uint32(b.spanStarts) | 1<<slotCount
	atOrBelow := uint32(2)<<slot - 1
	return bits.Len32(boundaries&atOrBelow) - 1, bits.TrailingZeros32(boundaries &^ atOrBelow)
}

// findSlot returns the slot of key. A key that does not have the branch's
// prefix gives -1 if it sorts before the branch and slotCount if after.
func (b *branch) findSlot(key []byte) int {
	shared := countSharedNibbles(key, b.prefix[:], int(b.depth))
	switch nibble := getNibble(key, shared); {
	case shared == int(b.depth):
		return nibble
	case nibble < getNibble(b.prefix[:], shared):
		return -1
	default:
		return slotCount
	}
}

// findSlotRange is findSlot for the ends of a key range; nil means unbounded.
func (b *branch) findSlotRange(first, last []byte) (firstSlot, lastSlot int) {
	firstSlot, lastSlot = -1, slotCount
	if first != nil {
		firstSlot = b.findSlot(first)
	}
	if last != nil {
		lastSlot = b.findSlot(last)
	}
	return firstSlot, lastSlot
}

func getNibble(key []byte, index int) int {
	return int(key[index>>1]>>(4-index&1*4)) & 0x0F
}

// countSharedNibbles returns the length of the common prefix of two keys in
// nibbles, or limit if that is less.
func countSharedNibbles(left, right []byte, limit int) int {
	for i := 0; 2*i < limit; i++ {
		if difference := left[i] ^ right[i]; difference != 0 {
			return min(limit, 2*i+bits.LeadingZeros8(difference)/4)
		}
	}
	return limit
}
