package protocol

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

const (
	keyCacheShardCount = 256
	// keyCacheEntryBytes estimates an entry with its index and the unused capacity of both.
	keyCacheEntryBytes = 288
)

// ownerKeys is empty until SetKeyCacheBytes gives it a budget.
var ownerKeys keyCache

// SetKeyCacheBytes sets the memory in which this process keeps decompressed owner keys.
// A lower budget evicts nothing.
func SetKeyCacheBytes(budgetBytes int64) { ownerKeys.setBudget(budgetBytes) }

// keyCache saves the square root that decompressing a key takes. It holds no pointers for the
// garbage collector to follow, and replaces entries at random. It is safe for concurrent use.
type keyCache struct {
	shardCapacity atomic.Int64
	shards        [keyCacheShardCount]keyCacheShard
}

type keyCacheShard struct {
	mutex   sync.Mutex
	indexes map[PublicKey]int32
	entries []keyCacheEntry
}

type keyCacheEntry struct {
	key   PublicKey
	point curve.EdwardsPoint
}

func (c *keyCache) setBudget(budgetBytes int64) {
	c.shardCapacity.Store(budgetBytes / keyCacheEntryBytes / keyCacheShardCount)
}

// decompressKey sets point to key, and reports whether key encodes a point of the curve.
func (c *keyCache) decompressKey(point *curve.EdwardsPoint, key PublicKey) bool {
	shard := &c.shards[key[0]]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if index, isCached := shard.indexes[key]; isCached {
		*point = shard.entries[index].point
		return true
	}
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&key)); err != nil {
		return false
	}
	shard.addEntry(keyCacheEntry{key, *point}, int(c.shardCapacity.Load()))
	return true
}

func (s *keyCacheShard) addEntry(entry keyCacheEntry, capacity int) {
	if capacity == 0 {
		return
	}
	if s.indexes == nil {
		s.indexes = map[PublicKey]int32{}
	}
	index := len(s.entries)
	if index < capacity {
		s.entries = append(s.entries, entry)
	} else {
		index = rand.IntN(len(s.entries))
		delete(s.indexes, s.entries[index].key)
		s.entries[index] = entry
	}
	s.indexes[entry.key] = int32(index)
}
