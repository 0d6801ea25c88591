package merkle

import (
	"bytes"
	"fmt"
)

// builderBufferPages is how many pages of entries a Builder buffers.
const builderBufferPages = 32

// Builder computes the pages of a map from entries in increasing key order, in
// memory that does not depend on their number. It is unusable after an error.
type Builder struct {
	tree     Map // only its rightmost path is in memory
	batch    Batch
	lastKey  []byte
	emitPage func(Page) error
}

// NewBuilder returns a Builder that passes each page to emitPage once, children
// before parents. emitPage may retain the page.
func NewBuilder(layout Layout, emitPage func(Page) error) *Builder {
	return &Builder{tree: OpenMap(layout, Ref{}, nil), emitPage: emitPage}
}

// Add appends a copy of an entry. key must be greater than the previous key.
func (b *Builder) Add(key, value []byte) error {
	if bytes.Compare(key, b.lastKey) <= 0 {
		return fmt.Errorf("build map: key %x is not greater than the previous key %x", key, b.lastKey)
	}
	b.lastKey = append(b.lastKey[:0], key...)
	b.batch.Set(key, value)
	if len(b.batch.data) < builderBufferPages*int(b.tree.layout.PageBytes) {
		return nil
	}
	return b.flushBatch(false)
}

// Finish emits the remaining pages, the root last, and returns the root.
func (b *Builder) Finish() (Ref, error) {
	if err := b.flushBatch(true); err != nil {
		return Ref{}, err
	}
	return b.tree.Root(), nil
}

func (b *Builder) flushBatch(isFinal bool) (err error) {
	if b.tree, err = b.tree.Apply(&b.batch); err != nil {
		return err
	}
	return b.emitFinalPages(b.tree.root, isFinal)
}

// emitFinalPages emits the pages under n that no greater key can change, which
// are all but the rightmost path, and turns their nodes into stubs.
func (b *Builder) emitFinalPages(n *node, isFinal bool) error {
	if n == nil || n.isStub() {
		return nil
	}
	if n.branch != nil {
		lastSlot := slotCount - 1
		for n.branch.children[lastSlot] == nil {
			lastSlot--
		}
		for slot, child := range n.branch.children[:lastSlot+1] {
			if err := b.emitFinalPages(child, isFinal || slot < lastSlot); err != nil {
				return err
			}
		}
	}
	if !isFinal {
		return nil
	}
	page := b.tree.layout.encodePage(n)
	if n.branch != nil {
		clear(n.branch.children[:]) // the branch shares the allocation of n
	}
	*n = node{ref: n.ref}
	return b.emitPage(page)
}
