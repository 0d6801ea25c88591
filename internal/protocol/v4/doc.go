// Package v4 owns the certified formats of protocol version 4: the batch body, messages,
// a chain's state and checkpoint, the streams' prefixes, the partition's state and its
// outcome log. docs/internals/version-4.md specifies them.
//
// Headers, certificates, operations, epoch records and receipts are those of package protocol.
//
// The package reads no clock and does no I/O. It may import codec, merkle, multihash and protocol.
package v4
