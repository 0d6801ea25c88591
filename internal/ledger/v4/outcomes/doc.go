// Package outcomes is the outcome log of one partition in protocol version 4: one segment
// for each batch, an accumulator over them, and an index by key. Its size depends on the
// retention and the rate, never on the number of chains or the length of history.
//
// The package does no I/O and reads no clock. It may import accumulator, codec, cpucache, merkle,
// multihash, protocol and v4.
package outcomes
