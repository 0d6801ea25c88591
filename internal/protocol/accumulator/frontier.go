// Package accumulator owns the append-only binary Merkle tree that commits to streams and to the outcome log.
//
// A node is SHA-256(0x50, left, right). The frontier at a length has one peak, the root of a full subtree, for
// each set bit of the length. The cover between two lengths is the list of the hashes of the maximal aligned
// subtrees between them, from left to right. It is the only kind of proof: a frontier that a cover extends to
// a trusted one is a prefix of it. Lengths fix the shape of the tree, so a node can never be presented as a leaf.
//
// The package does no I/O. Among Cairn's packages it may import only codec, merkle, multihash and ring.
package accumulator

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	// MaxPeaks bounds the peaks of a frontier, and is the number of levels of the tree.
	MaxPeaks = 64
	// MaxCoverHashes bounds the length of a cover.
	MaxCoverHashes = 2 * MaxPeaks

	nodeTag = 0x50
	rootTag = 0x51
	// chunkLeaves is the number of leaves that are hashed together, which keeps their nodes in the CPU cache.
	chunkLeaves = 1024
)

// Hash is a leaf hash, a node or a root.
type Hash = merkle.Hash

// ErrInvalidProof reports a cover or a list of peaks that does not fit its lengths.
var ErrInvalidProof = errors.New("invalid accumulator proof")

// Frontier is what remains of a tree to append to it and to compute its root. The zero Frontier has length 0.
// It has no pointers: a copy is independent, and == compares two.
type Frontier struct {
	length uint64
	// peaks[level] is the root of a subtree with 2^level leaves if length has that bit, and otherwise zero.
	peaks [MaxPeaks]Hash
}

var scratchTrees = sync.Pool{New: func() any { return new(Tree) }}

// Length returns the number of leaves.
func (f *Frontier) Length() uint64 { return f.length }

// ComputeRoot returns SHA-256(0x51, length, peaks from highest to lowest), or the zero Hash for length 0.
func (f *Frontier) ComputeRoot() Hash {
	if f.length == 0 {
		return Hash{}
	}
	var memory [1 + 8 + MaxPeaks*merkle.HashSize]byte
	return sha256.Sum256(f.appendPeakBytes(binary.BigEndian.AppendUint64(append(memory[:0], rootTag), f.length)))
}

// AppendLeaf appends one leaf hash.
func (f *Frontier) AppendLeaf(leaf Hash) { f.appendSubtree(0, leaf) }

// AppendLeaves appends leaf hashes, which it does not modify. It is faster than AppendLeaf for more than a few.
func (f *Frontier) AppendLeaves(leaves []Hash) {
	tree := scratchTrees.Get().(*Tree)
	for chunk := range slices.Chunk(leaves, chunkLeaves) {
		tree.Reset(f)
		tree.AppendLeaves(chunk)
		*f = tree.GetFrontier(tree.Length())
	}
	scratchTrees.Put(tree)
}

// appendSubtree appends a subtree with 2^level leaves. The length must be a multiple of that.
func (f *Frontier) appendSubtree(level int, node Hash) {
	addedLength := uint64(1) << level
	var memory [1 + 2*merkle.HashSize]byte
	for ; f.length>>level&1 == 1; level++ {
		node = sha256.Sum256(appendNodeInput(memory[:0], &f.peaks[level], &node))
		f.peaks[level] = Hash{}
	}
	f.peaks[level] = node
	f.length += addedLength
}

// Extend appends the subtrees of cover, which leads from the length of f to length. The caller then compares
// f with a trusted frontier or root. After an error, which wraps ErrInvalidProof, f is unchanged.
func (f *Frontier) Extend(length uint64, cover []Hash) error {
	if length < f.length || len(cover) != countCoverHashes(f.length, length) {
		return fmt.Errorf("%w: %d hashes do not cover the lengths %d to %d", ErrInvalidProof, len(cover), f.length, length)
	}
	for _, node := range cover {
		f.appendSubtree(findCoverLevel(f.length, length), node)
	}
	return nil
}

// AppendNewPeaks appends to buffer, from highest to lowest, the peaks that the frontier at oldLength lacks.
// oldLength must not exceed the length of f.
func (f *Frontier) AppendNewPeaks(buffer []Hash, oldLength uint64) []Hash {
	for level := range iterateLevels(findNewPeakLevels(oldLength, f.length)) {
		buffer = append(buffer, f.peaks[level])
	}
	return buffer
}

// Advance replaces f with the frontier at length, given that frontier's AppendNewPeaks. Unlike Extend, it does
// not prove that f was a prefix of the result. After an error, which wraps ErrInvalidProof, f is unchanged.
func (f *Frontier) Advance(length uint64, newPeaks []Hash) error {
	newLevels := findNewPeakLevels(f.length, length)
	if length < f.length || len(newPeaks) != bits.OnesCount64(newLevels) {
		return fmt.Errorf("%w: %d peaks do not advance length %d to %d", ErrInvalidProof, len(newPeaks), f.length, length)
	}
	clear(f.peaks[:bits.Len64(newLevels)])
	for level := range iterateLevels(newLevels) {
		f.peaks[level], newPeaks = newPeaks[0], newPeaks[1:]
	}
	f.length = length
	return nil
}

// FindDifference returns the leaf indexes [start, end) from the first to the last peak in which f differs from
// other, which must have the same length. The range is empty if they are equal.
func (f *Frontier) FindDifference(other *Frontier) (start, end uint64) {
	for level := range iterateLevels(f.length) {
		if f.peaks[level] == other.peaks[level] {
			continue
		}
		peakEnd := f.length >> level << level
		if end == 0 {
			start = peakEnd - 1<<level
		}
		end = peakEnd
	}
	return start, end
}

// AppendTo appends the length as a uvarint, and the peaks from highest to lowest.
func (f *Frontier) AppendTo(buffer []byte) []byte {
	return f.appendPeakBytes(codec.AppendUvarint(buffer, f.length))
}

// Decode reads a value written by AppendTo.
func (f *Frontier) Decode(reader *codec.Reader) {
	*f = Frontier{length: reader.ReadUvarint()}
	for level := range iterateLevels(f.length) {
		reader.ReadFixed(f.peaks[level][:])
	}
}

func (f *Frontier) appendPeakBytes(buffer []byte) []byte {
	for level := range iterateLevels(f.length) {
		buffer = append(buffer, f.peaks[level][:]...)
	}
	return buffer
}

func appendNodeInput(buffer []byte, left, right *Hash) []byte {
	return append(append(append(buffer, nodeTag), left[:]...), right[:]...)
}

// iterateLevels yields the set bits of levels, from highest to lowest.
func iterateLevels(levels uint64) func(yield func(level int) bool) {
	return func(yield func(level int) bool) {
		for rest := levels; rest != 0; {
			level := bits.Len64(rest) - 1
			if !yield(level) {
				return
			}
			rest &^= 1 << level
		}
	}
}

// findNewPeakLevels returns the bits of length from the highest one in which it differs from oldLength.
func findNewPeakLevels(oldLength, length uint64) uint64 {
	return length & (1<<bits.Len64(oldLength^length) - 1)
}

// findCoverLevel returns the level of the first subtree of the cover from start to a greater end.
func findCoverLevel(start, end uint64) int {
	return min(bits.TrailingZeros64(start), bits.Len64(end-start)-1)
}

func countCoverHashes(start, end uint64) (hashCount int) {
	for ; start < end; hashCount++ {
		start += 1 << findCoverLevel(start, end)
	}
	return hashCount
}
