package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// journal/store-write-volume.md has the measurements behind these sizes.
const (
	memTableBytes   = 32 << 20
	blockCacheBytes = 32 << 20
	tableBlockBytes = 8 << 10
	tableFileBytes  = 8 << 20
	maxOpenTables   = 2048
)

// newPebbleOptions returns the options that affect only performance.
func newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		MemTableSize:       memTableBytes,
		CacheSize:          blockCacheBytes,
		MaxOpenFiles:       maxOpenTables,
		// Most heads are deleted within a minute, so a deep level 0 drops them before compaction copies them.
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               1 << 30,
		MemTableStopWritesThreshold: 4,
	}
	options.TargetFileSizes[0] = tableFileBytes
	options.Levels[0].BlockSize = tableBlockBytes
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// splitTablesByPrefix ends each table with its key space and partition, so that
// no table of frequently written keys overlaps the record pages.
func splitTablesByPrefix(firstKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	return policy, computeUpperBound(firstKey[:min(len(firstKey), keyPrefixBytes)]), nil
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
