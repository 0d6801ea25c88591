package protocol

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/corvane-pay/cairn/internal/cpucache"
)

const (
	keyCachePageEntries = 256
	// keyCacheEntryBytes estimates an entry with its index and the unused capacity of that.
	keyCacheEntryBytes = 240
)

// ownerKeys is empty until SetKeyCacheBytes gives it a budget.
var ownerKeys keyCache

// SetKeyCacheBytes sets the memory in which this process keeps decompressed owner keys.
// A lower budget evicts nothing.
func SetKeyCacheBytes(budgetBytes int64) { ownerKeys.setBudget(budgetBytes) }

// keyCache saves the square root that decompressing a key takes. Its entries hold no pointers for the
// garbage collector to follow, and are replaced at random. It is safe for concurrent use.
type keyCache struct {
	mutex sync.RWMutex
	// indexes maps the getKeyPrefix of each entry to its index. Keys with one prefix replace each other.
	indexes  cpucache.Map[uint64, int32]
	pages    [][]keyCacheEntry
	capacity int
}

type keyCacheEntry struct {
	key   PublicKey
	point curve.EdwardsPoint
}

func getKeyPrefix(key *PublicKey) uint64 { return binary.LittleEndian.Uint64(key[:]) }

func (c *keyCache) setBudget(budgetBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity = int(budgetBytes / keyCacheEntryBytes)
}

func (c *keyCache) getEntry(index int32) *keyCacheEntry {
	return &c.pages[index/keyCachePageEntries][index%keyCachePageEntries]
}

// decompressKeys sets each of points to the key at its index, and reports whether all keys encode points of the curve.
func (c *keyCache) decompressKeys(points []*curve.EdwardsPoint, keys []PublicKey) bool {
	if len(keys) == 0 {
		return true
	}
	missing := c.copyCachedPoints(points, keys)
	if len(missing) == 0 {
		return true
	}
	for _, index := range missing {
		if _, err := points[index].SetCompressedY((*curve.CompressedEdwardsY)(&keys[index])); err != nil {
			return false
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range missing {
		c.addEntry(&keys[index], points[index])
	}
	return true
}

// copyCachedPoints returns the indexes of the keys that c lacks. It works in passes, so that the cache misses overlap.
func (c *keyCache) copyCachedPoints(points []*curve.EdwardsPoint, keys []PublicKey) (missing []int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index := range keys {
		c.indexes.Prefetch(getKeyPrefix(&keys[index]))
	}
	for index := range keys {
		if entryIndex, found := c.indexes.Get(getKeyPrefix(&keys[index])); found {
			cpucache.PrefetchValue(c.getEntry(entryIndex))
		}
	}
	for index := range keys {
		if entryIndex, found := c.indexes.Get(getKeyPrefix(&keys[index])); found && c.getEntry(entryIndex).key == keys[index] {
			*points[index] = c.getEntry(entryIndex).point
		} else {
			missing = append(missing, index)
		}
	}
	return missing
}

func (c *keyCache) addEntry(key *PublicKey, point *curve.EdwardsPoint) {
	index, hasPrefix := c.indexes.Get(getKeyPrefix(key))
	switch count := c.indexes.Len(); {
	case hasPrefix:
	case c.capacity == 0:
		return
	case count >= c.capacity:
		index = int32(rand.IntN(count))
		c.indexes.Delete(getKeyPrefix(&c.getEntry(index).key))
	default:
		index = int32(count)
		if count%keyCachePageEntries == 0 {
			c.pages = append(c.pages, make([]keyCacheEntry, keyCachePageEntries))
		}
	}
	*c.getEntry(index) = keyCacheEntry{*key, *point}
	c.indexes.Set(getKeyPrefix(key), index)
}
