package merkle

import (
	"fmt"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Get returns the value of key, which the caller must not modify.
func (m Map) Get(key []byte) (value []byte, found bool, err error) {
	return m.GetFrom(key, func(ref Ref) ([]byte, error) {
		data, err := m.readPage(ref)
		if err == nil {
			_, err = m.layout.decodePage(ref, data, false)
		}
		return data, err
	})
}

// GetFrom is Get with another source for the pages that are not in memory. It searches
// them in place and allocates nothing. readPage must check each page against ref.Hash.
// It may reuse the memory of the previous page, and value aliases the last.
func (m Map) GetFrom(key []byte, readPage func(ref Ref) ([]byte, error)) (value []byte, found bool, err error) {
	if err := m.layout.checkKeySize(len(key)); err != nil {
		return nil, false, err
	}
	value, found, stored := m.FindInMemory(key)
	if stored == nil {
		return value, found, nil
	}
	for ref := *stored; ref.Count > 0 && err == nil; {
		var page []byte
		if page, err = readPage(ref); err == nil {
			value, found, ref, err = m.layout.SearchPage(&ref, page, key)
		}
	}
	return value, found, err
}

// FindInMemory is the part of Get that reads no page. If the path to key leaves memory,
// it returns only stored, the page at which SearchPage continues. key must have the layout's size.
func (m Map) FindInMemory(key []byte) (value []byte, found bool, stored *Ref) {
	n := m.root
	for n != nil && n.branch != nil {
		index, found := n.branch.findChild(key)
		if !found {
			return nil, false, nil
		}
		n = n.branch.children[index]
	}
	switch {
	case n == nil:
		return nil, false, nil
	case n.isStub():
		return nil, false, &n.ref
	}
	value, found = m.layout.searchLeaf(n, key)
	return value, found, nil
}

// SearchPage looks key up in page, which the caller has checked against ref.Hash. A leaf
// gives value, which aliases page. A branch gives the child that can hold key, or the zero Ref.
func (l Layout) SearchPage(ref *Ref, page, key []byte) (value []byte, found bool, child Ref, err error) {
	switch {
	case !l.fitsLeaf(ref.Bytes, ref.Count):
		child, err = l.findChildRef(page, key)
	case l.LeafForm == CompressedLeaves:
		value, found, err = searchCompressedLeaf(page, key)
	default:
		value, found = l.searchEntries(page[1:], ref.Count, key)
	}
	if err != nil {
		return nil, false, Ref{}, fmt.Errorf("%w %s: %w", ErrInvalidPage, ref.Hash, err)
	}
	return value, found, child, nil
}

// searchEntries returns the value of key. entryCount is that of entries, or 0 if it is unknown.
func (l Layout) searchEntries(entries []byte, entryCount uint64, key []byte) (value []byte, found bool) {
	offset, matchSize := seekEntry(entries, l.skipEntries(entries, entryCount, key), key)
	if matchSize > 0 {
		_, value, _ = l.cutEntry(entries[offset:])
	}
	return value, matchSize > 0
}

// findChildRef returns the child of a branch page that can hold key, or the zero Ref.
func (l Layout) findChildRef(page, key []byte) (child Ref, err error) {
	var b branch
	reader := codec.NewReader(page[1:])
	b.decodeSpans(reader, l.KeySize)
	if reader.Err() != nil {
		return Ref{}, reader.Err()
	}
	index, found := b.findChild(key)
	if !found {
		return Ref{}, nil
	}
	refs := page[1+reader.Offset():]
	reader.ReadRaw(measureRefs(refs, bits.OnesCount16(b.spanStarts&(1<<index-1))))
	child.Decode(reader)
	return child, reader.Err()
}
