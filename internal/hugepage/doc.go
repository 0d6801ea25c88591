// Package hugepage backs the Go heap and the page cache with transparent huge pages.
// A validator reads both at random, so with 4 KiB pages most reads also miss the TLB.
// The package imports no other Cairn package.
package hugepage

// ChunkBytes is the part of the heap that one call of PopulateHeap covers.
const ChunkBytes = 8 << 20
