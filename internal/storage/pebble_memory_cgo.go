//go:build cgo

package storage

// IsBlockCacheOutsideGoHeap reports that Pebble allocates its block cache and memtables with the C allocator.
const IsBlockCacheOutsideGoHeap = true
