// Package storage owns a node's disk: one append-only batch log per partition,
// the checkpoint store that all partitions share, and fault injection below and
// above both. docs/internals/storage.md gives the formats.
//
// Calls block and are safe for concurrent use. A failed write has an unknown
// outcome and is never retried: the log or store in which it failed returns the
// same error until it is opened again.
//
// The package may import codec, cpucache, hugepage, merkle, protocol, chain and fault.
package storage

import "errors"

var (
	// ErrNotFound reports a key that the store lacks, or a batch above the log's last.
	ErrNotFound = errors.New("not found")
	// ErrPruned reports a batch below the log's first.
	ErrPruned = errors.New("batch is pruned")
	// ErrReleased reports a batch that Log.ReleaseSegments has deleted. Such an error also wraps ErrCorrupt, like any gap in the log.
	ErrReleased = errors.New("batch is pruned, although earlier ones are kept")
	// ErrCorrupt reports stored bytes that fail their checksum or cannot be decoded.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrIncompatible reports data of another network or of an unknown format version.
	ErrIncompatible = errors.New("incompatible data directory")
	// ErrInjected reports a write that fault injection failed.
	ErrInjected = errors.New("injected write failure")
)
