package merkle

import (
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Bounds of Layout.KeySize.
const (
	MinKeySize = 8
	MaxKeySize = 32
)

// MaxRefSize is the largest encoded size of a Ref.
const MaxRefSize = 2*binary.MaxVarintLen64 + 2 + HashSize

// Layout fixes the shape of a Map. It is part of the protocol: equal entries
// under different layouts have different roots.
type Layout struct {
	// KeySize is the length of every key, from MinKeySize to MaxKeySize bytes.
	KeySize uint8
	// LeafForm needs a KeySize of MinKeySize, unless it is PlainLeaves.
	LeafForm LeafForm
	// MinValueBytes is a size below 128 that no value is shorter than. It only speeds up searches.
	MinValueBytes uint8
	// PageBytes is the most entry bytes in a leaf page with several entries, before compression.
	PageBytes uint32
}

// LeafForm selects how a Map holds its leaves.
type LeafForm uint8

const (
	// PlainLeaves are lists of entries.
	PlainLeaves LeafForm = iota
	// CompressedLeaves have smaller pages, and so other hashes.
	CompressedLeaves
	// PatchedLeaves have the pages of PlainLeaves. They suit updates that set a few entries
	// of each leaf and are then hashed. Those allocate less, and an iteration more.
	PatchedLeaves
)

// IsLeaf reports whether the subtree that ref identifies is a single page.
func (l Layout) IsLeaf(ref Ref) bool { return l.fitsLeaf(ref.Bytes, ref.Count) }

func (l Layout) fitsLeaf(entryBytes, entryCount uint64) bool {
	return entryBytes <= uint64(l.PageBytes) || entryCount <= 1
}

func (l Layout) checkKeySize(size int) error {
	if size != int(l.KeySize) {
		return fmt.Errorf("map key has %d bytes, expected %d", size, l.KeySize)
	}
	return nil
}

// checkBounds validates the ends of a key range, where nil means unbounded.
func (l Layout) checkBounds(first, last []byte) error {
	for _, bound := range [...][]byte{first, last} {
		if bound == nil {
			continue
		}
		if err := l.checkKeySize(len(bound)); err != nil {
			return err
		}
	}
	return nil
}

// Ref identifies a subtree of a Map, and the page at its root. The zero Ref is
// the empty map.
type Ref struct {
	// Hash is the hash of the page's data.
	Hash Hash `json:"hash"`
	// Bytes is the encoded size of all entries in the subtree, before compression.
	Bytes uint64 `json:"bytes"`
	// Count is the number of entries in the subtree.
	Count uint64 `json:"count"`
	// Locator is the first two bytes of the subtree's smallest key. A store that
	// orders pages by it keeps the pages of a subtree adjacent.
	Locator uint16 `json:"locator"`
}

// IsZero reports whether r refers to the empty map.
func (r Ref) IsZero() bool { return r == Ref{} }

// AppendTo appends the canonical encoding of r, one byte for the zero Ref.
func (r *Ref) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, r.Count)
	if r.Count == 0 {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint16(codec.AppendUvarint(buffer, r.Bytes), r.Locator)
	return append(buffer, r.Hash[:]...)
}

// Decode reads a value written by AppendTo.
func (r *Ref) Decode(reader *codec.Reader) {
	if r.Count = reader.ReadUvarint(); r.Count == 0 {
		return
	}
	r.Bytes = reader.ReadUvarint()
	if fixed := reader.ReadRaw(2 + HashSize); fixed != nil {
		r.Locator, r.Hash = binary.BigEndian.Uint16(fixed), Hash(fixed[2:])
	}
}

// measureRefs returns the size of the first count Refs of encoded, or more than its length.
func measureRefs(encoded []byte, count int) (size int) {
	for range count {
		var entryCount uint64
		if entryCount, size = decodeUvarint(encoded, size); entryCount > 0 {
			_, size = decodeUvarint(encoded, size)
			size += 2 + HashSize
		}
	}
	return size
}

// Page is the encoding of one trie node. Data must not be modified.
type Page struct {
	Ref  Ref
	Data []byte
}

// PageSource supplies the pages of a Map that are not in memory.
type PageSource interface {
	// ReadPage returns the data of the page. The Map verifies it and may retain
	// it, so the source must never modify it afterwards.
	ReadPage(ref Ref) ([]byte, error)
}
