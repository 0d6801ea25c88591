// Package manifest is the authenticated map of protocol version 4 from a chain ID to the leaf hash of that
// chain's latest checkpoint. Its root depends only on its leaves. docs/internals/rows.md specifies the hashes.
//
// The package does no I/O and reads no clock. It may import codec, cpucache, merkle, multihash and protocol.
package manifest

import (
	"encoding/binary"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// These constants are part of the protocol.
const (
	tagBucket byte = 0x58
	tagBranch byte = 0x59
	digitBits      = 2
	arity          = 1 << digitBits
	// maxBucketLeaves is the largest leaf count of a subtree that is a bucket. A larger one is a branch.
	maxBucketLeaves = 8
)

const (
	// LeafBytes is the encoded size of a Leaf.
	LeafBytes         = 8 + merkle.HashSize
	branchHeaderBytes = 1 + 1 + 8
	childBytes        = 4 + merkle.HashSize
	branchBytes       = branchHeaderBytes + arity*childBytes
)

// Leaf is one entry of a manifest.
type Leaf struct {
	Chain protocol.ChainID
	Hash  merkle.Hash
}

// AppendTo appends the LeafBytes that encode l in a bucket.
func (l *Leaf) AppendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(l.Chain)), l.Hash[:]...)
}

// DecodeLeaf decodes the first LeafBytes of encoded.
func DecodeLeaf(encoded []byte) Leaf {
	return Leaf{Chain: decodeChain(encoded), Hash: merkle.Hash(encoded[8:])}
}

func decodeChain(encoded []byte) protocol.ChainID {
	return protocol.ChainID(binary.BigEndian.Uint64(encoded))
}

// Range is the chain IDs from First to Last inclusive.
type Range struct{ First, Last protocol.ChainID }

// AllChains is the Range of every ID.
var AllChains = Range{Last: ^protocol.ChainID(0)}

// Contains reports whether chain is in r.
func (r Range) Contains(chain protocol.ChainID) bool { return r.First <= chain && chain <= r.Last }

// Overlaps reports whether r and other have an ID in common.
func (r Range) Overlaps(other Range) bool {
	return max(r.First, other.First) <= min(r.Last, other.Last)
}

// branchEncoding is the hash input of a branch: tag, shift, prefix, and the leaf count and hash of each child.
type branchEncoding [branchBytes]byte

// initialize makes e the childless branch at the highest digit in which the ends of chains differ.
func (e *branchEncoding) initialize(chains Range) {
	shift := (bits.Len64(uint64(chains.First^chains.Last)) - 1) / digitBits * digitBits
	*e = branchEncoding{tagBranch, byte(shift)}
	binary.BigEndian.PutUint64(e[2:], uint64(chains.First)>>(shift+digitBits)<<(shift+digitBits))
}

// getDigit returns the child that can hold chain, if chain has the prefix of e.
func (e *branchEncoding) getDigit(chain protocol.ChainID) int { return int(chain >> e[1] % arity) }

func (e *branchEncoding) getRange() Range {
	return Range{First: decodeChain(e[2:]), Last: e.getChildRange(arity - 1).Last}
}

func (e *branchEncoding) getChildRange(digit int) Range {
	first := decodeChain(e[2:]) | protocol.ChainID(digit)<<e[1]
	return Range{First: first, Last: first | (1<<e[1] - 1)}
}

func (e *branchEncoding) getCount(digit int) uint32 {
	return binary.BigEndian.Uint32(e[branchHeaderBytes+digit*childBytes:])
}

func (e *branchEncoding) setCount(digit int, count uint32) {
	binary.BigEndian.PutUint32(e[branchHeaderBytes+digit*childBytes:], count)
}

func (e *branchEncoding) sumCounts() (total uint32) {
	for digit := range arity {
		total += e.getCount(digit)
	}
	return total
}

func (e *branchEncoding) getHash(digit int) *merkle.Hash {
	return (*merkle.Hash)(e[branchHeaderBytes+digit*childBytes+4:])
}

func (e *branchEncoding) getRef(digit int) merkle.Ref {
	return merkle.Ref{Hash: *e.getHash(digit), Count: uint64(e.getCount(digit))}
}

// branch is a branch in memory. It fills three cache lines.
type branch struct {
	branchEncoding
	// indexes locates each child in the nodeStore.
	indexes [arity]uint32
	_       [20]byte
}

// subtree locates a node in a nodeStore. Its count tells whether it is empty, a bucket or a branch.
type subtree struct{ index, count uint32 }

func (s subtree) isBranch() bool { return s.count > maxBucketLeaves }

func (b *branch) getChild(digit int) subtree {
	return subtree{index: b.indexes[digit], count: b.getCount(digit)}
}

func (b *branch) setChild(digit int, child subtree, hash *merkle.Hash) {
	b.indexes[digit] = child.index
	b.setCount(digit, child.count)
	*b.getHash(digit) = *hash
}
