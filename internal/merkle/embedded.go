package merkle

import "unsafe"

// EmbeddedRoot is a version of a Map in the form that its owner holds by value. A
// map of one page then adds no object with pointers to the heap. The zero
// EmbeddedRoot is an empty map, and a copy is the same version.
type EmbeddedRoot struct{ node node }

// Embed returns a copy of the root of m.
func (m Map) Embed() EmbeddedRoot {
	if m.root == nil {
		return EmbeddedRoot{}
	}
	return EmbeddedRoot{*m.root}
}

// Open returns the map of r, without allocating. r must not be overwritten while
// that map is in use. The result of Embed never refers to r.
func (r *EmbeddedRoot) Open(layout Layout, source PageSource) Map {
	m := Map{layout: layout, source: source}
	if r.node.ref.Count > 0 {
		m.root = &r.node
	}
	return m
}

// Count returns the number of entries.
func (r *EmbeddedRoot) Count() uint64 { return r.node.ref.Count }

// Bytes returns the encoded size of all entries.
func (r *EmbeddedRoot) Bytes() uint64 { return r.node.ref.Bytes }

// ResidentBytes estimates, in constant time, the memory that r refers to.
func (r *EmbeddedRoot) ResidentBytes() int { return r.node.getResidentBytes() - int(unsafe.Sizeof(*r)) }

// Prefetch reads one byte of each cache line at the start of a root leaf, and
// returns their sum so that the compiler keeps the reads. In a loop over many
// maps, the processor overlaps the cache misses.
func (r *EmbeddedRoot) Prefetch() (sum byte) {
	const cacheLineBytes, maxPrefetchBytes = 64, 512
	for page, offset := r.node.page, 0; offset < min(len(page), maxPrefetchBytes); offset += cacheLineBytes {
		sum += page[offset]
	}
	return sum
}
