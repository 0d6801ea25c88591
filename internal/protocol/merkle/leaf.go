package merkle

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A leaf page is tagLeafPage and then entries in increasing key order. An entry
// is the key, the value's length as a uvarint, and the value. The functions in
// this file take encoded entries that are already validated.

// newLeaf copies entries into a leaf, or returns nil if there are none.
// It hashes only a leaf that will be compressed, because ensureHashed does not know the layout.
func (u *updater) newLeaf(entries []byte, entryCount uint64) *node {
	if entryCount == 0 {
		return nil
	}
	n := u.arena.allocateNode()
	*n = node{
		ref:  describeLeaf(entries, entryCount),
		page: append(append(u.arena.allocatePage(1+len(entries)), tagLeafPage), entries...),
	}
	if u.layout.LeafForm == CompressedLeaves {
		n.ref.Hash = ComputeHash(u.layout.appendCompressedLeaf(make([]byte, 0, 4<<10), entries))
	}
	return n
}

// describeLeaf returns the Ref of a leaf, without its hash.
func describeLeaf(entries []byte, entryCount uint64) Ref {
	return Ref{Bytes: uint64(len(entries)), Count: entryCount, Locator: binary.BigEndian.Uint16(entries)}
}

// cutEntry splits the first entry from entries.
func (l Layout) cutEntry(entries []byte) (key, value, rest []byte) {
	valueSize, start := decodeUvarint(entries, int(l.KeySize))
	end := start + int(valueSize)
	return entries[:l.KeySize:l.KeySize], entries[start:end:end], entries[end:]
}

// decodeUvarint returns the integer at offset and the offset after it, which exceeds
// len(data) if the integer is truncated. Unlike codec.Reader, it is inlined.
func decodeUvarint(data []byte, offset int) (value uint64, end int) {
	for shift := 0; uint(offset) < uint(len(data)); shift, offset = shift+7, offset+1 {
		value |= uint64(data[offset]&0x7F) << (shift & 63)
		if data[offset] < 0x80 {
			break
		}
	}
	return value, offset + 1
}

// skipEntries returns an offset in the entryCount entries of a leaf, before which every key is
// less than key. It bisects a leaf whose entries all have the smallest size, and gives 0 for any other.
func (l Layout) skipEntries(entries []byte, entryCount uint64, key []byte) (offset int) {
	entrySize, count, target := int(l.KeySize)+1+int(l.MinValueBytes), int(entryCount), binary.BigEndian.Uint64(key)
	if len(entries) != count*entrySize {
		return 0
	}
	for ; count > 1; count -= count / 2 {
		step := count / 2 * entrySize
		_, isLess := bits.Sub64(binary.BigEndian.Uint64(entries[offset+step-entrySize:]), target, 0)
		offset += step & -int(isLess)
	}
	return offset
}

// seekEntry returns the offset of the first entry from offset on whose key is at least
// key, and the size of that entry if the keys are equal.
func seekEntry(entries []byte, offset int, key []byte) (_, matchSize int) {
	keySize, target := len(key), binary.BigEndian.Uint64(key)
	// Neighboring entries usually have the same size. Keeping entrySize until a
	// length byte differs takes the load off the loop's dependency chain.
	for lengthByte, entrySize := -1, 0; offset < len(entries); offset += entrySize {
		if int(entries[offset+keySize]) != lengthByte {
			valueSize, valueOffset := decodeUvarint(entries, offset+keySize)
			if lengthByte, entrySize = int(valueSize), valueOffset-offset+int(valueSize); valueSize >= 0x80 {
				lengthByte = -1
			}
		}
		switch prefix := binary.BigEndian.Uint64(entries[offset : offset+MinKeySize]); {
		case prefix < target:
		case prefix > target:
			return offset, 0
		case keySize == MinKeySize:
			return offset, entrySize
		default:
			switch bytes.Compare(entries[offset:offset+keySize], key) {
			case 0:
				return offset, entrySize
			case 1:
				return offset, 0
			}
		}
	}
	return offset, 0
}

// findEntryRange returns the offsets that enclose the entries with keys from
// first to last inclusive; nil means unbounded.
func (l Layout) findEntryRange(entries, first, last []byte) (start, end int) {
	if first != nil {
		start, _ = seekEntry(entries, 0, first)
	}
	if last == nil {
		return start, len(entries)
	}
	end, matchSize := seekEntry(entries, start, last)
	return start, end + matchSize
}

// buildSubtree returns the canonical subtree that holds a copy of entries.
func (u *updater) buildSubtree(entries []byte, entryCount uint64) *node {
	if u.layout.fitsLeaf(uint64(len(entries)), entryCount) {
		return u.newLeaf(entries, entryCount)
	}
	var lastKey []byte
	for rest := entries; len(rest) > 0; {
		lastKey, _, rest = u.layout.cutEntry(rest)
	}
	n := newEmptyBranch(lastKey, countSharedNibbles(entries, lastKey, 2*len(lastKey)))
	u.fillSpan(n.branch, 0, slotCount, entries, entryCount)
	return n.summarizeChildren()
}

// fillSpan makes entries the content of the span [start, end) of b, and halves
// the span until each part is canonical.
func (u *updater) fillSpan(b *branch, start, end int, entries []byte, entryCount uint64) {
	if end-start == 1 || u.layout.fitsLeaf(uint64(len(entries)), entryCount) {
		b.children[start] = u.buildSubtree(entries, entryCount)
		return
	}
	middle, upper, lowerCount := (start+end)/2, entries, uint64(0)
	for len(upper) > 0 && getNibble(upper, int(b.depth)) < middle {
		_, _, upper = u.layout.cutEntry(upper)
		lowerCount++
	}
	b.spanStarts |= 1 << middle
	u.fillSpan(b, start, middle, entries[:len(entries)-len(upper)], lowerCount)
	u.fillSpan(b, middle, end, upper, entryCount-lowerCount)
}
