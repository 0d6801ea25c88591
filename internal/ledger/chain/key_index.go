package chain

import (
	"hash/maphash"
	"slices"
)

// keySeed affects no result. It keeps clients from choosing keys that collide.
var keySeed = maphash.MakeSeed()

// keyIndex numbers distinct keys in order of insertion. Most blocks have one or two,
// so it builds a hash table only when a linear search would cost more.
type keyIndex[K comparable] struct {
	keys []K
	// table holds each index plus one, by linear probing, and is at most half full.
	// It is empty while there are at most maxLinearKeys keys.
	table []int32
}

func (x *keyIndex[K]) findKey(key K) (index int, found bool) {
	if len(x.table) == 0 {
		index = slices.Index(x.keys, key)
	} else {
		index = int(*x.findEntry(key)) - 1
	}
	return index, index >= 0
}

// findEntry returns the entry of key, or the empty one where it belongs.
func (x *keyIndex[K]) findEntry(key K) *int32 {
	for position := maphash.Comparable(keySeed, key); ; position++ {
		if entry := &x.table[position&uint64(len(x.table)-1)]; *entry == 0 || x.keys[*entry-1] == key {
			return entry
		}
	}
}

// addKey gives key, which must be new, the next index.
func (x *keyIndex[K]) addKey(key K) {
	if x.keys = append(x.keys, key); len(x.keys) <= maxLinearKeys {
		return
	}
	first := len(x.keys) - 1
	if 2*len(x.keys) > len(x.table) {
		first, x.table = 0, append(x.table[:0], make([]int32, 4*max(len(x.table), 2*maxLinearKeys))...)
	}
	for index := first; index < len(x.keys); index++ {
		*x.findEntry(x.keys[index]) = int32(index + 1)
	}
}

func (x *keyIndex[K]) reset() { x.keys, x.table = x.keys[:0], x.table[:0] }
