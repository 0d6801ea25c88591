package chain

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// flatRoots holds flattened maps. Their encoding is the size of shape, shape, and then pages.
type flatRoots struct {
	shape []byte
	pages [][]byte
}

func (f *flatRoots) countBytes() int { return shapeSizeBytes + len(f.shape) + countBytes(f.pages) }

func (f *flatRoots) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.shape)))
	return appendPages(append(buffer, f.shape...), f.pages)
}

// splitPacked returns the parts of a result of flatRoots.appendTo.
func splitPacked(packed []byte) (shape, pages []byte) {
	shapeEnd := shapeSizeBytes + binary.LittleEndian.Uint32(packed)
	return packed[shapeSizeBytes:shapeEnd], packed[shapeEnd:]
}

// flattenRoots appends the shapes of roots to f.shape, and returns their pages in the memory of buffer.
func (f *flatRoots) flattenRoots(buffer [][]byte, roots []*merkle.EmbeddedRoot) (pages [][]byte) {
	shape, pages := f.shape, buffer[:0]
	for _, root := range roots {
		shape, pages = root.Flatten(shape, pages)
	}
	f.shape = shape
	return pages
}

// unflattenRoots is the inverse of flattenRoots, and returns the rest of shape. The roots alias pages.
func unflattenRoots(shape, pages []byte, roots []*merkle.EmbeddedRoot, arena *merkle.Arena) []byte {
	for _, root := range roots {
		shape, pages = root.Unflatten(shape, pages, arena)
	}
	return shape
}

// packRoots returns a new slice that holds only roots.
func (f *flatRoots) packRoots(roots ...*merkle.EmbeddedRoot) []byte {
	f.shape = f.shape[:0]
	f.pages = f.flattenRoots(f.pages, roots)
	return f.appendTo(make([]byte, 0, f.countBytes()))
}

// flatChain holds a flattened small chain without its outbox. flatRoots becomes Packed.state.
type flatChain struct {
	flatRoots
	stablePages [][]byte
}

func (f *flatChain) flattenState(c *Chain) {
	scalars := codec.AppendUvarint(codec.AppendUvarint(append(f.shape[:0], c.blockHash[:]...), c.id), c.height)
	f.shape = c.state.appendTo(codec.AppendUvarint(scalars, c.batchHeight))
	f.pages = f.flattenRoots(f.pages, c.listVolatileRoots())
	f.stablePages = f.flattenRoots(f.stablePages, c.listStableRoots())
}

func countBytes(pages [][]byte) (total int) {
	for _, page := range pages {
		total += len(page)
	}
	return total
}

func appendPages(buffer []byte, pages [][]byte) []byte {
	for _, page := range pages {
		buffer = append(buffer, page...)
	}
	return buffer
}
