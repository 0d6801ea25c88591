package storage

import (
	"bytes"
	"slices"
)

// Mutation sets Key to Value, or deletes Key if Value is nil.
type Mutation struct{ Key, Value []byte }

// KeyRange is the keys from Start to before End.
type KeyRange struct{ Start, End []byte }

// computePrefixRange returns the keys that start with prefix, which must have a byte below 0xff.
func computePrefixRange(prefix []byte) KeyRange { return KeyRange{prefix, computeUpperBound(prefix)} }

func containsKey(ranges []KeyRange, key []byte) bool {
	return slices.ContainsFunc(ranges, func(r KeyRange) bool { return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0 })
}

// Engine is an ordered key-value store. After a crash it holds a prefix of its
// writes and ingestions that includes every write before the last successful Sync.
type Engine interface {
	// Get returns a value that the caller may retain but not modify, or ErrNotFound.
	Get(key []byte) ([]byte, error)
	// UseCursor calls use with a Cursor, unless the engine is unusable.
	UseCursor(use func(Cursor)) error
	// Scan visits the keys that start with prefix, in order. The arguments of
	// visit are valid only during the call.
	Scan(prefix []byte, visit func(key, value []byte) error) error
	// Write applies mutations atomically and in order.
	Write(mutations []Mutation) error
	// Ingest is Write for a large set of distinct keys in ascending order.
	Ingest(mutations []Mutation) error
	// DeleteRanges is one write that deletes every key in ranges. It does not read them.
	DeleteRanges(ranges []KeyRange) error
	Sync() error
	// Err returns the error that made the engine unusable, if any.
	Err() error
	Close() error
}
