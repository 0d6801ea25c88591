package chain

import "slices"

// keyIndex numbers distinct keys in order of insertion. Most blocks have one or two,
// so it builds a map only when a linear search would cost more.
type keyIndex[K comparable] struct {
	keys []K
	// indexes is empty while there are at most maxLinearKeys keys.
	indexes map[K]int
}

func (x *keyIndex[K]) findKey(key K) (index int, found bool) {
	if len(x.keys) <= maxLinearKeys {
		index = slices.Index(x.keys, key)
		return index, index >= 0
	}
	index, found = x.indexes[key]
	return index, found
}

// addKey gives key, which must be new, the next index.
func (x *keyIndex[K]) addKey(key K) {
	if x.keys = append(x.keys, key); len(x.keys) <= maxLinearKeys {
		return
	}
	if x.indexes == nil {
		x.indexes = map[K]int{}
	}
	for index := len(x.indexes); index < len(x.keys); index++ {
		x.indexes[x.keys[index]] = index
	}
}

// reset costs in proportion to the number of keys. Clearing the map would cost in
// proportion to the most that it has ever held.
func (x *keyIndex[K]) reset() {
	for _, key := range x.keys[:len(x.indexes)] {
		delete(x.indexes, key)
	}
	x.keys = x.keys[:0]
}
