// Package cpucache asks the processor to load memory before it is read. A load from
// main memory takes as long as hashing 250 bytes, but dozens can overlap. So code that
// follows many pointer paths advances all of them by one level, and then the next.
//
// A prefetch has no effect on results. The package imports no other Cairn package.
package cpucache

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// PrefetchBytes starts to load data, and does not wait for it.
func PrefetchBytes(data []byte) {
	if len(data) > 0 {
		prefetchRange(unsafe.Pointer(&data[0]), uintptr(len(data))) //nolint:gosec // The memory is not accessed.
	}
}

// PrefetchValue is PrefetchBytes for the memory of *value.
func PrefetchValue[T any](value *T) {
	prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) //nolint:gosec // The memory is not accessed.
}
