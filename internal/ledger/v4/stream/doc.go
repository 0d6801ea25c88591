// Package stream owns one partition's streams of protocol version 4: the certified prefixes, the
// unacknowledged messages, their rebuild after a restore, and the proofs with which they are delivered.
// docs/internals/streams.md describes them.
//
// A Set is the state after a certified batch. An execution writes to an Update, and only Set.Commit changes what
// readers see. Nothing is safe for concurrent use, except that several Updates may read one Set at once.
//
// The package reads no clock, and does no I/O except through a merkle.PageSource. It may import the formats and utilities.
package stream
