package merkle

import (
	"errors"
	"fmt"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// MaxProofPages bounds MapProof.Pages when decoding.
const MaxProofPages = 1 << 16

// MapProof proves which entries a Map has in a key range, and that it has no
// others there.
type MapProof struct {
	// Pages holds, in pre-order, every page that can hold a key of the range.
	Pages [][]byte
}

// AppendTo appends the canonical encoding of p.
func (p MapProof) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(p.Pages))
	for _, page := range p.Pages {
		buffer = codec.AppendBytes(buffer, page)
	}
	return buffer
}

// Decode reads a value written by AppendTo. The pages alias the input.
func (p *MapProof) Decode(reader *codec.Reader) {
	p.Pages = codec.ReadListFunc(reader, MaxProofPages, func(page *[]byte) {
		*page = reader.ReadBytes(math.MaxInt)
	})
}

// ProveRange returns the proof for the keys from first to last inclusive; nil
// means unbounded.
func (m Map) ProveRange(first, last []byte) (MapProof, error) {
	var proof MapProof
	if err := m.layout.checkBounds(first, last); err != nil {
		return proof, err
	}
	err := m.visitNodes(m.root, first, last, func(n *node) error {
		proof.Pages = append(proof.Pages, m.layout.encodePage(n).Data)
		return nil
	})
	return proof, err
}

// Verify returns, in key order, all entries with keys from first to last
// inclusive in the map with the given root. They may alias p.Pages. The error wraps
// ErrInvalidProof.
func (p MapProof) Verify(layout Layout, root Ref, first, last []byte) ([]Entry, error) {
	var entries []Entry
	unread := pageQueue(p.Pages)
	err := OpenMap(layout, root, &unread).IterateRange(first, last, func(key, value []byte) bool {
		entries = append(entries, Entry{Key: key, Value: value})
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if len(unread) > 0 {
		return nil, fmt.Errorf("%w: %d unused pages", ErrInvalidProof, len(unread))
	}
	return entries, nil
}

// pageQueue is a PageSource that returns its pages in order.
type pageQueue [][]byte

func (q *pageQueue) ReadPage(Ref) ([]byte, error) {
	if len(*q) == 0 {
		return nil, errors.New("the proof has too few pages")
	}
	page := (*q)[0]
	*q = (*q)[1:]
	return page, nil
}
