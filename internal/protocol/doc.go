// Package protocol defines what Cairn hashes, signs and certifies: operations,
// messages, blocks, batches, certificates, committees and their proofs, each
// with one canonical encoding. docs/internals/encoding.md gives the formats.
//
// The package does no I/O and reads no clock. It may import codec, cpucache, merkle and multihash.
package protocol
