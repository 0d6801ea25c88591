package merkle

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	// listArity is the number of children of a list tree node. Four needs half
	// the SHA-256 compressions of two, for proofs that are 1.5 times as long.
	listArity = 4
	// MaxListLeaves is the largest leaf count that a RangeProof can claim.
	MaxListLeaves = 1 << 30
	// MaxProofSiblings bounds RangeProof.Siblings: two edges in 15 levels.
	MaxProofSiblings = 2 * 15 * (listArity - 1)
)

// RangeProof proves that consecutive leaves are at a given index of a list.
// The root commits to LeafCount, which fixes the shape of the tree, so an
// interior node can never be presented as a leaf.
type RangeProof struct {
	// LeafCount is the length of the whole list.
	LeafCount uint64
	// Start is the index of the first proven leaf.
	Start uint64
	// Siblings completes the outermost nodes of each level, bottom-up and left
	// before right.
	Siblings []Hash
}

// AppendTo appends the canonical encoding of p.
func (p RangeProof) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, p.LeafCount), p.Start)
	return codec.AppendArrays(buffer, p.Siblings)
}

// Decode reads a value written by AppendTo.
func (p *RangeProof) Decode(reader *codec.Reader) {
	p.LeafCount = reader.ReadUvarint()
	p.Start = reader.ReadUvarint()
	p.Siblings = codec.ReadArrays[Hash](reader, MaxProofSiblings)
}

// ComputeListRoot returns the root of the list tree over leaves, which it does
// not modify. The root of an empty list is the zero Hash.
func ComputeListRoot(leaves []Hash) Hash {
	if len(leaves) == 0 {
		return Hash{}
	}
	level, buffer := leaves, make([]Hash, 0, countParents(len(leaves)))
	for len(level) > 1 {
		level = appendParents(buffer, level)
	}
	return hashListRoot(uint64(len(leaves)), level[0])
}

// ListTree keeps every level of a list tree, so that many proofs cost one pass
// of hashing. It is immutable.
type ListTree struct{ levels [][]Hash }

// NewListTree builds the tree over leaves, which it retains.
func NewListTree(leaves []Hash) ListTree {
	levels := [][]Hash{leaves}
	for level := leaves; len(level) > 1; {
		level = appendParents(make([]Hash, 0, countParents(len(level))), level)
		levels = append(levels, level)
	}
	return ListTree{levels}
}

// ProveRange returns the proof of the leaves with indexes in [start, end). It
// panics if that range is empty or outside the list.
func (t ListTree) ProveRange(start, end int) RangeProof {
	leafCount := len(t.levels[0])
	if start < 0 || start >= end || end > leafCount {
		panic(fmt.Sprintf("merkle: range [%d, %d) is invalid for %d leaves", start, end, leafCount))
	}
	proof := RangeProof{LeafCount: uint64(leafCount), Start: uint64(start)}
	proof.Siblings = slices.Grow(proof.Siblings, (len(t.levels)-1)*(listArity-1))
	for _, level := range t.levels {
		proof.Siblings = append(proof.Siblings, level[start-start%listArity:start]...)
		proof.Siblings = append(proof.Siblings, level[end:min(countParents(end)*listArity, len(level))]...)
		start, end = start/listArity, countParents(end)
	}
	return proof
}

// ProveRange returns the proof of leaves[start:end]. Use a ListTree for several
// proofs over one list.
func ProveRange(leaves []Hash, start, end int) RangeProof {
	return NewListTree(leaves).ProveRange(start, end)
}

// Verify checks that leaves are at index p.Start of the list with the given
// root. The error wraps ErrInvalidProof.
func (p RangeProof) Verify(root Hash, leaves []Hash) error {
	if len(leaves) == 0 || p.LeafCount > MaxListLeaves || p.Start > p.LeafCount ||
		uint64(len(leaves)) > p.LeafCount-p.Start {
		return fmt.Errorf("%w: %d leaves at index %d of %d", ErrInvalidProof, len(leaves), p.Start, p.LeafCount)
	}
	level, siblings, start := leaves, p.Siblings, int(p.Start)
	for width := int(p.LeafCount); width > 1; width = countParents(width) {
		end := start + len(level)
		leftCount := start % listArity
		siblingCount := leftCount + min(countParents(end)*listArity, width) - end
		if siblingCount > len(siblings) {
			return fmt.Errorf("%w: too few siblings (%d)", ErrInvalidProof, len(p.Siblings))
		}
		level = slices.Concat(siblings[:leftCount], level, siblings[leftCount:siblingCount])
		level, siblings, start = appendParents(level[:0], level), siblings[siblingCount:], start/listArity
	}
	if len(siblings) != 0 {
		return fmt.Errorf("%w: %d unused siblings", ErrInvalidProof, len(siblings))
	}
	if computed := hashListRoot(p.LeafCount, level[0]); computed != root {
		return fmt.Errorf("%w: list root is %s, expected %s", ErrInvalidProof, computed, root)
	}
	return nil
}

func countParents(childCount int) int { return (childCount + listArity - 1) / listArity }

// appendParents appends the level above children. parents may be children[:0].
func appendParents(parents, children []Hash) []Hash {
	queue := multihash.NewQueue(parents)
	for group := range slices.Chunk(children, listArity) {
		input := append(queue.StartMessage(), tagListNode)
		for i := range group {
			input = append(input, group[i][:]...)
		}
		queue.AddMessage(input)
	}
	return queue.Finish()
}

func hashListRoot(leafCount uint64, top Hash) Hash {
	input := [1 + 8 + HashSize]byte{tagListRoot}
	binary.BigEndian.PutUint64(input[1:], leafCount)
	copy(input[9:], top[:])
	return ComputeHash(input[:])
}
