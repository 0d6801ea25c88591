package cpucache

import "hash/maphash"

const (
	// shardCount makes one step of growth move only a small part of a Map.
	shardCount      = 32
	minShardEntries = 8
)

// mapSeed is random, because users choose the keys and could otherwise make them collide.
var mapSeed = maphash.MakeSeed()

// Map is a hash table whose lookups can be prefetched, unlike those of a Go map. It has no
// iteration, so no result depends on its seed. The zero Map is empty. It never shrinks.
type Map[K comparable, V any] struct {
	shards [shardCount]mapShard[K, V]
	count  int
}

// mapShard uses linear probing. The length of entries is 0 or a power of two, and at most three quarters are used.
type mapShard[K comparable, V any] struct {
	entries   []mapEntry[K, V]
	usedCount int
}

type mapEntry[K comparable, V any] struct {
	key   K
	value V
	// hash is 0 in a free entry. Its low bits are the index at which the probing for key starts.
	hash uint32
}

func (m *Map[K, V]) locateKey(key K) (shard *mapShard[K, V], hash uint32) {
	const usedBit = 1 << 31
	full := maphash.Comparable(mapSeed, key)
	return &m.shards[full>>32%shardCount], uint32(full) | usedBit
}

// findIndex returns the index of key, or that of the free entry in which it belongs. s must have entries.
func (s *mapShard[K, V]) findIndex(key K, hash uint32) int {
	mask := len(s.entries) - 1
	for index := int(hash) & mask; ; index = (index + 1) & mask {
		if entry := &s.entries[index]; entry.hash == 0 || entry.hash == hash && entry.key == key {
			return index
		}
	}
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.count }

// Prefetch starts to load what Get, Set or Delete will read for key.
func (m *Map[K, V]) Prefetch(key K) {
	if shard, hash := m.locateKey(key); len(shard.entries) > 0 {
		PrefetchValue(&shard.entries[int(hash)&(len(shard.entries)-1)])
	}
}

// Get returns the value of key, or the zero value and false.
func (m *Map[K, V]) Get(key K) (value V, found bool) {
	if m.count == 0 {
		return value, false
	}
	shard, hash := m.locateKey(key)
	if shard.usedCount == 0 {
		return value, false
	}
	entry := &shard.entries[shard.findIndex(key, hash)]
	return entry.value, entry.hash != 0
}

// Set adds key, or replaces its value.
func (m *Map[K, V]) Set(key K, value V) {
	shard, hash := m.locateKey(key)
	if 4*(shard.usedCount+1) > 3*len(shard.entries) {
		shard.growEntries()
	}
	entry := &shard.entries[shard.findIndex(key, hash)]
	if entry.hash == 0 {
		shard.usedCount++
		m.count++
	}
	*entry = mapEntry[K, V]{key, value, hash}
}

func (s *mapShard[K, V]) growEntries() {
	previous := s.entries
	s.entries = make([]mapEntry[K, V], max(2*len(previous), minShardEntries))
	for index := range previous {
		if moved := &previous[index]; moved.hash != 0 {
			s.entries[s.findIndex(moved.key, moved.hash)] = *moved
		}
	}
}

// Delete removes key, if m has it.
func (m *Map[K, V]) Delete(key K) {
	shard, hash := m.locateKey(key)
	if shard.usedCount == 0 {
		return
	}
	entries, mask := shard.entries, len(shard.entries)-1
	free := shard.findIndex(key, hash)
	if entries[free].hash == 0 {
		return
	}
	// Each later entry of the run moves into the free one, unless its probing starts after that.
	for index := (free + 1) & mask; entries[index].hash != 0; index = (index + 1) & mask {
		if (index-int(entries[index].hash))&mask >= (index-free)&mask {
			entries[free], free = entries[index], index
		}
	}
	entries[free] = mapEntry[K, V]{}
	shard.usedCount--
	m.count--
}

// Clear removes all keys, and keeps the memory.
func (m *Map[K, V]) Clear() {
	for index := range m.shards {
		clear(m.shards[index].entries)
		m.shards[index].usedCount = 0
	}
	m.count = 0
}
