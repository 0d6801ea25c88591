// Package ring provides a growing ring buffer whose elements keep their indexes when a prefix is dropped.
//
// The package imports no other package of the product.
package ring

import (
	"fmt"
	"math/bits"
)

// retainedCapacity is the capacity up to which a Buffer never shrinks, so that a steady load does not allocate.
const retainedCapacity = 1 << 13

// Buffer holds the elements with indexes from Start up to, and not including, End. The zero Buffer is empty
// and starts at index 0. Dropped elements are not cleared, so T should have no pointers.
type Buffer[T any] struct {
	// elements has a length that is zero or a power of two.
	elements   []T
	start, end uint64
}

// Start returns the index of the first element.
func (b *Buffer[T]) Start() uint64 { return b.start }

// End returns the index that the next element gets.
func (b *Buffer[T]) End() uint64 { return b.end }

// Capacity returns the number of elements that b has memory for.
func (b *Buffer[T]) Capacity() int { return len(b.elements) }

// At returns the element at index. The pointer is valid until b changes.
func (b *Buffer[T]) At(index uint64) *T {
	if index-b.start >= b.end-b.start {
		panic("ring: index is outside the buffer")
	}
	return &b.elements[index&uint64(len(b.elements)-1)]
}

// Append adds values at End.
func (b *Buffer[T]) Append(values ...T) {
	if len(values) == 0 {
		return
	}
	if count := int(b.end-b.start) + len(values); count > len(b.elements) {
		b.resize(count)
	}
	copied := copy(b.elements[b.end&uint64(len(b.elements)-1):], values)
	copy(b.elements, values[copied:])
	b.end += uint64(len(values))
}

// AppendFrom adds the elements of other that have an index of at least b.End.
func (b *Buffer[T]) AppendFrom(other *Buffer[T]) {
	if b.end < other.start || b.end > other.end {
		panic(fmt.Sprintf("ring: end %d is outside the other buffer's indexes [%d, %d]", b.end, other.start, other.end))
	}
	for b.end < other.end {
		contiguous := other.elements[b.end&uint64(len(other.elements)-1):]
		b.Append(contiguous[:min(uint64(len(contiguous)), other.end-b.end)]...)
	}
}

// DropBefore removes the elements with an index below start. If start exceeds End, both become start.
func (b *Buffer[T]) DropBefore(start uint64) {
	b.start = max(b.start, start)
	b.end = max(b.end, start)
	if count := int(b.end - b.start); len(b.elements) > retainedCapacity && count < len(b.elements)/8 {
		b.resize(max(2*count, retainedCapacity))
	}
}

// Reset removes all elements, and makes start the index of the next one.
func (b *Buffer[T]) Reset(start uint64) {
	if len(b.elements) > retainedCapacity && int(b.end-b.start) < len(b.elements)/8 {
		b.elements = nil
	}
	b.start, b.end = start, start
}

func (b *Buffer[T]) resize(minCapacity int) {
	resized := Buffer[T]{elements: make([]T, 1<<bits.Len(uint(minCapacity-1))), start: b.start, end: b.start}
	resized.AppendFrom(b)
	*b = resized
}
