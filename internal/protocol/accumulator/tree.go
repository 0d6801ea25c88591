package accumulator

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/ring"
)

// Tree keeps the nodes of a window of lengths, from Start to Length inclusive, in 64 bytes per leaf. It gives
// the frontier at any of them and the cover between any two, without hashing. The zero Tree has the window
// from 0 to 0. A method panics if a length is outside the window. A Tree must not be copied while in use.
type Tree struct {
	start uint64
	// levels[level] holds the roots of the full subtrees with 2^level leaves, from findFirstNode(start, level) on.
	levels  [MaxPeaks]ring.Buffer[Hash]
	parents []Hash
}

// findFirstNode returns the index of the first node of level that a frontier at start or later needs.
func findFirstNode(start uint64, level int) uint64 { return start >> level &^ 1 }

// Reset makes the length of frontier the whole window, and keeps the memory of t.
func (t *Tree) Reset(frontier *Frontier) {
	for level := range bits.Len64(max(t.Length(), frontier.length)) {
		t.levels[level].Reset(findFirstNode(frontier.length, level))
	}
	for level := range iterateLevels(frontier.length) {
		t.levels[level].Append(frontier.peaks[level])
	}
	t.start = frontier.length
}

// Start returns the least length in the window.
func (t *Tree) Start() uint64 { return t.start }

// Length returns the number of leaves, which is the greatest length in the window.
func (t *Tree) Length() uint64 { return t.levels[0].End() }

// Contains reports whether length is in the window.
func (t *Tree) Contains(length uint64) bool { return t.start <= length && length <= t.Length() }

// AppendLeaves appends leaf hashes, which it does not modify.
func (t *Tree) AppendLeaves(leaves []Hash) {
	for nodes := range slices.Chunk(leaves, chunkLeaves) {
		for level := 0; len(nodes) > 0; level++ {
			children := &t.levels[level]
			left := children.End() &^ 1
			children.Append(nodes...)
			queue := multihash.NewQueue(t.parents[:0])
			for ; children.End()-left >= 2; left += 2 {
				queue.AddMessage(appendNodeInput(queue.StartMessage(), children.At(left), children.At(left+1)))
			}
			t.parents = queue.Finish()
			nodes = t.parents
		}
	}
}

// AppendTree appends the leaves of other beyond the length of t, without hashing. The window of other must
// contain that length, and both must have the same frontier there.
func (t *Tree) AppendTree(other *Tree) {
	other.checkWindow(t.Length())
	for level := range bits.Len64(t.Length() ^ other.Length()) {
		t.levels[level].AppendFrom(&other.levels[level])
	}
}

// DropBefore removes the lengths below start from the window.
func (t *Tree) DropBefore(start uint64) {
	if start <= t.start {
		return
	}
	t.checkWindow(start)
	for level := range bits.Len64(t.start ^ start) {
		t.levels[level].DropBefore(findFirstNode(start, level))
	}
	t.start = start
}

// GetFrontier returns the frontier at length.
func (t *Tree) GetFrontier(length uint64) Frontier {
	t.checkWindow(length)
	frontier := Frontier{length: length}
	for level := range iterateLevels(length) {
		frontier.peaks[level] = *t.levels[level].At(length>>level - 1)
	}
	return frontier
}

// AppendCover appends to buffer the cover from the length start to the length end, which is at least start.
func (t *Tree) AppendCover(buffer []Hash, start, end uint64) []Hash {
	t.checkWindow(start)
	t.checkWindow(end)
	for start < end {
		level := findCoverLevel(start, end)
		buffer = append(buffer, *t.levels[level].At(start >> level))
		start += 1 << level
	}
	return buffer
}

// AppendJoinedCover appends to buffer the cover from the length start to the length end, given tailCover, the
// cover from the length of t to end. So the receiver of a proven range can prove any prefix of it.
func (t *Tree) AppendJoinedCover(buffer []Hash, start, end uint64, tailCover []Hash) ([]Hash, error) {
	t.checkWindow(start)
	if end < t.Length() || len(tailCover) != countCoverHashes(t.Length(), end) {
		return buffer, fmt.Errorf("%w: %d hashes do not cover the lengths %d to %d", ErrInvalidProof, len(tailCover), t.Length(), end)
	}
	// A subtree of the result lies in t, is one of tailCover, or spans the end of t and is built from both.
	for start < end && start < t.Length() {
		level := findCoverLevel(start, end)
		if subtreeEnd := start + 1<<level; subtreeEnd <= t.Length() {
			buffer = append(buffer, *t.levels[level].At(start >> level))
		} else {
			// The length is reduced to the spanning subtree, so that its root is not merged with an earlier peak.
			subtree := t.GetFrontier(t.Length())
			subtree.length -= start
			for subtree.length < 1<<level {
				subtree.appendSubtree(bits.TrailingZeros64(subtree.length), tailCover[0])
				tailCover = tailCover[1:]
			}
			buffer = append(buffer, subtree.peaks[level])
		}
		start += 1 << level
	}
	return append(buffer, tailCover...), nil
}

func (t *Tree) checkWindow(length uint64) {
	if !t.Contains(length) {
		panic(fmt.Sprintf("accumulator: length %d is outside the window [%d, %d]", length, t.start, t.Length()))
	}
}
