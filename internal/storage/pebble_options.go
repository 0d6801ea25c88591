package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// See docs/internals/storage.md#checkpoint-store.
const (
	// A larger write than half of this becomes a memtable of its own.
	memTableBytes = 8 << 20
	// Pebble subtracts its memtables from the cache.
	blockCacheBytes = 144 << 20
	tableBlockBytes = 4 << 10
	tableFileBytes  = 8 << 20
	maxOpenTables   = 2048
	bloomBitsPerKey = 10

	// Level 0 is compacted at a depth in this range, in savepoints, or at this file count. Most heads and
	// pages are deleted within a minute, so many are dropped before they are ever copied. Each process
	// draws its depth: all nodes save the same data, and would otherwise compact in the same second.
	minLevel0Sublevels = 7
	maxLevel0Sublevels = 11
	maxLevel0Files     = 1000
	// Up to this size, the store has only one level below level 0.
	maxSingleLevelBytes      = 768 << 20
	maxConcurrentCompactions = 2
)

// newPebbleOptions returns the options that affect only performance.
func newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatValueSeparation,
		DisableWAL:                  true,
		MemTableSize:                memTableBytes,
		CacheSize:                   blockCacheBytes,
		MaxOpenFiles:                maxOpenTables,
		L0CompactionThreshold:       2 * (minLevel0Sublevels + rand.IntN(maxLevel0Sublevels-minLevel0Sublevels+1)),
		L0CompactionFileThreshold:   maxLevel0Files,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               maxSingleLevelBytes,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, maxConcurrentCompactions },
		MemTableStopWritesThreshold: 4,
	}
	options.TargetFileSizes[0] = tableFileBytes
	options.Levels[0].BlockSize = tableBlockBytes
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Experimental.SpanPolicyFunc = func(firstKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, findTableEnd(firstKey), nil
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A columnar table has its size in a string property, and Pebble 2.1.7 interns those
	// strings in a map without a limit.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.ReadSamplingMultiplier = -1
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// findTableEnd ends each table with its key space, and a table of heads
// with its partition. New heads then overlap no older table, and nothing that is
// written often overlaps the record pages.
func findTableEnd(firstKey []byte) (endKey []byte) {
	prefixBytes := 1
	if bytes.HasPrefix(firstKey, []byte{byte(spaceHead)}) {
		prefixBytes = keyPrefixBytes
	}
	return computeUpperBound(firstKey[:min(len(firstKey), prefixBytes)])
}

// computeUpperBound returns the lowest key above all that start with prefix, or nil if there is none.
func computeUpperBound(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(bytes.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}
