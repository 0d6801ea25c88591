package merkle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A branch page is tagBranchPage, the depth, the prefix padded with a zero
// nibble to whole bytes, spanStarts as a uvarint, and one Ref for each span.
const maxBranchPageSize = 2 + MaxKeySize + binary.MaxVarintLen16 + slotCount*MaxRefSize

// VerifyPage checks that data is the page that ref identifies, and returns its
// children in key order. The error wraps ErrInvalidPage.
func VerifyPage(layout Layout, ref Ref, data []byte) (children []Ref, err error) {
	n, err := layout.decodePage(ref, data, false)
	if err != nil {
		return nil, err
	}
	return n.listChildren(), nil
}

func (n *node) listChildren() []Ref {
	if n.branch == nil {
		return nil
	}
	children := make([]Ref, 0, bits.OnesCount16(n.branch.spanStarts))
	for _, child := range &n.branch.children {
		if child != nil {
			children = append(children, child.ref)
		}
	}
	return children
}

// ensureHashed computes the missing hashes of the subtree.
func (n *node) ensureHashed() {
	switch {
	case !n.ref.Hash.IsZero():
	case n.branch != nil:
		for _, child := range &n.branch.children {
			if child != nil {
				child.ensureHashed()
			}
		}
		n.ref.Hash = n.branch.computeHash()
	case n.page != nil:
		n.ref.Hash = ComputeHash(n.page)
	}
}

// encodePage returns the page of a loaded node.
func (l Layout) encodePage(n *node) Page {
	n.ensureHashed()
	if n.branch == nil && l.LeafForm == CompressedLeaves {
		return Page{Ref: n.ref, Data: l.appendCompressedLeaf(nil, n.getEntries())}
	}
	if n.branch == nil {
		return Page{Ref: n.ref, Data: n.resolvePatch().page}
	}
	var buffer [maxBranchPageSize]byte
	return Page{Ref: n.ref, Data: bytes.Clone(n.branch.appendPage(buffer[:0]))}
}

// computeHash hashes the page of a branch whose children are hashed.
func (b *branch) computeHash() Hash {
	var buffer [maxBranchPageSize]byte
	return ComputeHash(b.appendPage(buffer[:0]))
}

// appendSpans appends the depth, the prefix and spanStarts.
func (b *branch) appendSpans(buffer []byte) []byte {
	return codec.AppendUvarint(append(append(buffer, b.depth), b.prefix[:(b.depth+1)/2]...), b.spanStarts)
}

func (b *branch) decodeSpans(reader *codec.Reader, keySize uint8) {
	if b.depth = reader.ReadUint8(); b.depth >= 2*keySize {
		reader.Failf("branch depth %d exceeds keys of %d bytes", b.depth, keySize)
		return
	}
	reader.ReadFixed(b.prefix[:(b.depth+1)/2])
	b.spanStarts = codec.ReadUnsigned[uint16](reader)
}

func (b *branch) appendPage(buffer []byte) []byte {
	buffer = b.appendSpans(append(buffer, tagBranchPage))
	for starts := b.spanStarts; starts != 0; starts &= starts - 1 {
		if child := b.children[bits.TrailingZeros16(starts)]; child != nil {
			buffer = child.ref.AppendTo(buffer)
		} else {
			buffer = new(Ref).AppendTo(buffer)
		}
	}
	return buffer
}

// decodePage verifies data against ref. An uncompressed leaf aliases data, and the children
// of a branch are stubs. A compressed leaf is a stub unless needsEntries is set.
func (l Layout) decodePage(ref Ref, data []byte, needsEntries bool) (*node, error) {
	if hash := ComputeHash(data); hash != ref.Hash {
		return nil, fmt.Errorf("%w: data has hash %s, expected %s", ErrInvalidPage, hash, ref.Hash)
	}
	var n *node
	reader := codec.NewReader(data)
	switch tag := reader.ReadUint8(); {
	case tag == tagCompressedLeafPage && l.IsLeaf(ref) && l.LeafForm == CompressedLeaves:
		n = decodeCompressedLeaf(reader, needsEntries)
	case tag == tagLeafPage && l.IsLeaf(ref) && l.LeafForm != CompressedLeaves:
		n = &node{ref: l.decodeLeafTotals(reader), page: data}
	case tag == tagBranchPage && !l.IsLeaf(ref):
		n = l.decodeBranch(reader)
	default:
		reader.Failf("tag %#x is invalid for %d entries of %d bytes", tag, ref.Count, ref.Bytes)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w %s: %w", ErrInvalidPage, ref.Hash, err)
	}
	n.ref.Hash = ref.Hash
	if n.ref != ref {
		return nil, fmt.Errorf("%w: content has reference %v, expected %v", ErrInvalidPage, n.ref, ref)
	}
	return n, nil
}

// decodeLeafTotals validates a leaf's entries and returns its Ref without Hash.
func (l Layout) decodeLeafTotals(reader *codec.Reader) Ref {
	totals := Ref{Bytes: uint64(reader.Remaining())}
	var previousKey []byte
	for totals.Count == 0 || reader.Remaining() > 0 {
		key := reader.ReadRaw(int(l.KeySize))
		if bytes.Compare(key, previousKey) <= 0 {
			reader.Failf("entry %d is not in increasing key order", totals.Count)
			break
		}
		if totals.Count == 0 {
			totals.Locator = binary.BigEndian.Uint16(key)
		}
		reader.ReadBytes(math.MaxInt)
		previousKey = key
		totals.Count++
	}
	return totals
}

func (l Layout) decodeBranch(reader *codec.Reader) *node {
	n := newBranchNode(&branch{})
	b := n.branch
	b.decodeSpans(reader, l.KeySize)
	if reader.Err() != nil {
		return nil
	}
	stubs := make([]node, bits.OnesCount16(b.spanStarts|1))
	for slot, i := 0, 0; slot < slotCount; i++ {
		start, end := b.findSpan(slot)
		if width := end - start; start != slot || width&(width-1) != 0 || start%width != 0 {
			reader.Failf("span starts %#04x do not result from halving", b.spanStarts)
			return nil
		}
		stubs[i].ref.Decode(reader)
		if stubs[i].ref.Count > 0 {
			b.children[start] = &stubs[i]
		}
		slot = end
	}
	if n.summarizeChildren() != n {
		reader.Failf("branch has fewer than 2 children")
	}
	return n
}
