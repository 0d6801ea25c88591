package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// heightsPerScan is the number of batch heights whose heads share a key prefix.
	heightsPerScan = 1 << 8
	// maxPageBytesPerHeadByte keeps the prefetch of a quiet partition small.
	maxPageBytesPerHeadByte = 4
)

var errPrefetchLimit = errors.New("the prefetch has reached its limit")

// Prefetch holds heads and pages until Read is called for them, once each. A replay
// needs most of those that were written recently, and a scan reads them for a
// fraction of the cost of one lookup each. See journal/rejoin-cpu.md.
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

// LoadValues reads the heads of about the batches from first to last for which
// isCurrent is true, and then pages other than those of records, up to maxBytes in all.
func (f *Prefetch) LoadValues(first, last protocol.BatchHeight, isCurrent func(protocol.ChainID, protocol.BatchHeight) bool, maxBytes int) error {
	store, values, loadedBytes := f.store, map[Key][]byte{}, 0
	addValue := func(key, value []byte) error {
		if loadedBytes += len(key) + len(value); loadedBytes > maxBytes {
			return errPrefetchLimit
		}
		values[Key(key)] = slices.Clone(value)
		return nil
	}
	addHead := func(key, value []byte) error {
		id, _ := Key(key).findChain()
		if !isCurrent(id, protocol.BatchHeight(binary.BigEndian.Uint64(key[keyPrefixBytes:]))) {
			return nil
		}
		return addValue(key, value)
	}
	var err error
	for end := last/heightsPerScan + 1; end > first/heightsPerScan && err == nil; end-- {
		key := store.encodeNumberedKey(spaceHead, uint64(end-1)*heightsPerScan)
		err = store.engine.Scan(key[:len(key)-1], addHead)
	}
	if err == nil {
		maxBytes = min(maxBytes, (1+maxPageBytesPerHeadByte)*loadedBytes)
		err = store.engine.Scan(store.appendPrefix(nil, spacePage), addValue)
	}
	if err != nil && !errors.Is(err, errPrefetchLimit) {
		return fmt.Errorf("prefetch batches %d to %d of partition %d: %w", first, last, store.partition, err)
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
