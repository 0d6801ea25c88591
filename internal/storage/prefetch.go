package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

var errPrefetchLimit = errors.New("the prefetch has reached its limit")

// Prefetch holds pages until Read is called for them, once each. A replay
// needs most of those that were written recently, and a scan reads them for a
// fraction of the cost of one lookup each. See docs/internals/earlier-versions.md#rejoin.
type Prefetch struct {
	store  *PartitionStore
	mutex  sync.Mutex
	values map[Key][]byte
}

// StartPrefetch replaces the store's Prefetch with an empty one. Import discards
// it, because an import can replace corrupt values.
func (p *PartitionStore) StartPrefetch() *Prefetch {
	prefetch := &Prefetch{store: p}
	p.prefetch.Store(prefetch)
	return prefetch
}

// DiscardPrefetch frees the values that were not read.
func (p *PartitionStore) DiscardPrefetch() { p.prefetch.Store(nil) }

// LoadPages reads up to maxBytes of the pages that are not those of records or cold channels.
func (f *Prefetch) LoadPages(maxBytes int) error {
	store, values, loadedBytes := f.store, map[Key][]byte{}, 0
	err := store.engine.Scan(store.appendPrefix(nil, spacePage), func(key, value []byte) error {
		if loadedBytes += len(key) + len(value); loadedBytes > maxBytes {
			return errPrefetchLimit
		}
		values[Key(key)] = slices.Clone(value)
		return nil
	})
	if err != nil && !errors.Is(err, errPrefetchLimit) {
		return fmt.Errorf("prefetch pages of partition %d: %w", store.partition, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.values = values
	return nil
}

// takeValue removes and returns the value of key, or returns nil. f may be nil.
func (f *Prefetch) takeValue(key Key) []byte {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	value := f.values[key]
	delete(f.values, key)
	return value
}
