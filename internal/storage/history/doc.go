// Package history finds a chain's payments and operations by time, for payment
// lookups and statements.
//
// A Reader works on the batch log alone. An Index, which archives keep, spares it the
// batches of other chains. It regroups each window of consecutive batches by chain into
// an immutable file, and merges the windows into larger parts, which it can keep in a
// history store instead of on its disk. The index is derived data: the batches that no
// valid file covers are read from the log, and indexed again in the background.
//
// The package may import storage and everything below it.
package history
