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
	n := m.root
	for n != nil && n.branch != nil {
		index, found := n.branch.findChild(key)
		if !found {
			return nil, false, nil
		}
		n = n.branch.children[index]
	}
	if n == nil {
		return nil, false, nil
	}
	leaf := n.page
	if leaf == nil {
		if leaf, err = m.layout.findStoredLeaf(n.ref, key, readPage); leaf == nil {
			return nil, false, err
		}
		if m.layout.CompressesLeaves {
			return searchCompressedLeaf(leaf, key)
		}
	}
	offset, found := seekEntry(leaf[1:], key)
	if found {
		_, value, _ = m.layout.cutEntry(leaf[1+offset:])
	}
	return value, found, nil
}

// findStoredLeaf returns the leaf page below ref that can hold key, or nil if there is none.
func (l Layout) findStoredLeaf(ref Ref, key []byte, readPage func(Ref) ([]byte, error)) ([]byte, error) {
	for ref.Count > 0 {
		page, err := readPage(ref)
		if err != nil {
			return nil, err
		}
		if l.IsLeaf(ref) {
			return page, nil
		}
		child, err := l.findChildRef(page, key)
		if err != nil {
			return nil, fmt.Errorf("%w %s: %w", ErrInvalidPage, ref.Hash, err)
		}
		ref = child
	}
	return nil, nil
}

// findChildRef returns the child of a branch page that can hold key, or the zero Ref.
func (l Layout) findChildRef(page, key []byte) (child Ref, err error) {
	var b branch
	reader := codec.NewReader(page[1:])
	if b.decodeSpans(reader, l.KeySize); reader.Err() != nil {
		return Ref{}, reader.Err()
	}
	index, found := b.findChild(key)
	for starts := b.spanStarts; found && bits.TrailingZeros16(starts) <= index; starts &= starts - 1 {
		child = Ref{}
		child.Decode(reader)
	}
	return child, reader.Err()
}
