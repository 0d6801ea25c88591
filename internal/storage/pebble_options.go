package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// journal/store-write-volume.md has the measurements behind these sizes.
const (
	memTableBytes   = 32 << 20
	blockCacheBytes = 32 << 20
	tableBlockBytes = 8 << 10
	tableFileBytes  = 8 << 20
	maxOpenTables   = 2048
	bloomBitsPerKey = 10

	minBlobValueBytes = 256
	maxBlobsPerTable  = 1000
	// A blob file is rewritten without its deleted values once it is blobRewriteAge
	// old, if they are more than blobGarbageRatio of all blob bytes. By that age,
	// two checkpoint intervals, it holds only chains that have become idle.
	blobRewriteAge   = time.Minute
	blobGarbageRatio = 0.3
)

// newPebbleOptions returns the options that affect only performance.
func newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		MemTableSize:       memTableBytes,
		CacheSize:          blockCacheBytes,
		MaxOpenFiles:       maxOpenTables,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               1 << 30,
		MemTableStopWritesThreshold: 4,
	}
	options.TargetFileSizes[0] = tableFileBytes
	options.Levels[0].BlockSize = tableBlockBytes
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Experimental.ValueSeparationPolicy = getValueSeparationPolicy
	options.Experimental.SpanPolicyFunc = splitTablesAtRecordPages
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// getValueSeparationPolicy stores values in blob files, so that compactions copy only keys.
func getValueSeparationPolicy() pebble.ValueSeparationPolicy {
	return pebble.ValueSeparationPolicy{
		Enabled: true, MinimumSize: minBlobValueBytes, MaxBlobReferenceDepth: maxBlobsPerTable,
		RewriteMinimumAge: blobRewriteAge, TargetGarbageRatio: blobGarbageRatio,
	}
}

// splitTablesAtRecordPages keeps record pages out of the tables of frequently
// written keys, whose compactions would otherwise rewrite them.
func splitTablesAtRecordPages(firstKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if boundary := []byte{byte(spaceRecordPage)}; bytes.Compare(firstKey, boundary) < 0 {
		endKey = boundary
	}
	return policy, endKey, nil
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
