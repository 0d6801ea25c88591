// Package historystore keeps certified batches, committee changes and snapshot files as
// objects in directories or S3 buckets. docs/internals/history.md gives the formats.
//
// A Store is one such location. It is not trusted: every read is verified against
// certificates. A Partition connects one batch log to the stores. It uploads sealed
// segments, verifies and repairs the stored ones, and reads the batches that the log lacks.
//
// The package may import storage and everything below it.
package historystore

import "errors"

// ErrDamaged reports an object that was read completely and fails verification.
var ErrDamaged = errors.New("is damaged")
