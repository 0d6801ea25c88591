package merkle

import (
	"bytes"
	"encoding/binary"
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
	if u.layout.CompressesLeaves {
		n.ref.Hash = ComputeHash(u.layout.compressLeaf(entries))
	}
	return n
}

// describeLeaf returns the Ref of a leaf, without its hash.
func describeLeaf(entries []byte, entryCount uint64) Ref {
	return Ref{Bytes: uint64(len(entries)), Count: entryCount, Locator: binary.BigEndian.Uint16(entries)}
}

// cutEntry splits the first entry from entries.
func (l Layout) cutEntry(entries []byte) (key, value, rest []byte) {
	valueSize, prefixSize := binary.Uvarint(entries[l.KeySize:])
	start := int(l.KeySize) + prefixSize
	end := start + int(valueSize)
	return entries[:l.KeySize:l.KeySize], entries[start:end:end], entries[end:]
}

// seekEntry returns the offset of the first entry whose key is at least key,
// and whether the keys are equal.
func seekEntry(entries, key []byte) (offset int, found bool) {
	keySize, target := len(key), binary.BigEndian.Uint64(key)
	// Neighboring entries usually have the same size. Keeping entrySize until a
	// length byte differs takes the load off the loop's dependency chain.
	lengthByte, entrySize := byte(0), keySize+1
	for ; offset < len(entries); offset += entrySize {
		entry := entries[offset:]
		if binary.BigEndian.Uint64(entry) >= target {
			if order := bytes.Compare(entry[:keySize], key); order >= 0 {
				return offset, order == 0
			}
		}
		if entry[keySize] != lengthByte || lengthByte >= 0x80 {
			valueSize, prefixSize := binary.Uvarint(entry[keySize:])
			lengthByte, entrySize = entry[keySize], keySize+prefixSize+int(valueSize)
		}
	}
	return offset, false
}

// findEntryRange returns the offsets that enclose the entries with keys from
// first to last inclusive; nil means unbounded.
func (l Layout) findEntryRange(entries, first, last []byte) (start, end int) {
	if first != nil {
		start, _ = seekEntry(entries, first)
	}
	if last == nil {
		return start, len(entries)
	}
	length, found := seekEntry(entries[start:], last)
	rest := entries[start+length:]
	if found {
		_, _, rest = l.cutEntry(rest)
	}
	return start, len(entries) - len(rest)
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
