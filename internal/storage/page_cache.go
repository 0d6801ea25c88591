package storage

import "github.com/VictoriaMetrics/fastcache"

// pageCacheUnitBytes is the unit to which fastcache would round its size up.
const pageCacheUnitBytes = 32 << 20

// PageCache holds verified pages. A key contains the page's hash, so an entry is never stale.
// Its memory is outside the Go heap, and is taken as it fills. It then overwrites the oldest
// entries. A nil PageCache holds nothing. Its methods are safe from any goroutine.
type PageCache struct{ cache *fastcache.Cache }

// NewPageCache returns a cache of at most maxBytes, or nil if that is too small for one.
func NewPageCache(maxBytes int) *PageCache {
	if maxBytes < pageCacheUnitBytes {
		return nil
	}
	return &PageCache{fastcache.New(maxBytes - maxBytes%pageCacheUnitBytes)}
}

// AddPage copies data, which must be the page at key, into the cache.
func (c *PageCache) AddPage(key Key, data []byte) {
	if c != nil {
		c.cache.Set(key[:], data)
	}
}

// AppendPage appends the page at key to buffer.
func (c *PageCache) AppendPage(buffer []byte, key Key) (extended []byte, found bool) {
	if c == nil {
		return buffer, false
	}
	return c.cache.HasGet(buffer, key[:])
}

// MeasureBytes returns the memory that the cache has taken outside the Go heap.
func (c *PageCache) MeasureBytes() uint64 {
	var statistics fastcache.Stats
	if c != nil {
		c.cache.UpdateStats(&statistics)
	}
	return statistics.BytesSize
}

// Close empties the cache, so that another one can use its memory.
func (c *PageCache) Close() error {
	if c != nil {
		c.cache.Reset()
	}
	return nil
}
