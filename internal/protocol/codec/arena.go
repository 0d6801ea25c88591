package codec

import "slices"

// maxPreallocatedElements bounds the allocation that an element count causes
// before the elements themselves have been decoded.
const maxPreallocatedElements = 4096

// sharedArrayElements bounds an array of several lists, whose end may stay unused.
const sharedArrayElements = 32

// Arena supplies the memory of many short lists from a few arrays. The zero Arena is
// empty, and gives its first list an array of exactly that list's size.
type Arena[T any] struct{ values []T }

// ReadList reads a count of at most limit and calls decode for each element, which
// starts as zero. It returns nil for an empty list and after an error.
func (a *Arena[T]) ReadList(reader *Reader, limit int, decode func(element *T)) []T {
	count := reader.ReadCount(limit)
	if count == 0 {
		return nil
	}
	if cap(a.values)-len(a.values) < count {
		a.values = make([]T, 0, min(max(count, min(2*cap(a.values), sharedArrayElements)), maxPreallocatedElements))
	}
	start := len(a.values)
	for index := range count {
		a.values = append(a.values, *new(T))
		decode(&a.values[start+index])
		if reader.err != nil {
			return nil
		}
	}
	return a.values[start : start+count : start+count]
}

// Reset lets later lists overwrite the earlier ones.
func (a *Arena[T]) Reset() { a.values = a.values[:0] }

// Reserve is Reset, and also makes room for count elements in one array.
func (a *Arena[T]) Reserve(count int) { a.values = slices.Grow(a.values[:0], count) }
