// Package chain owns the ledger rules of a single chain: execution of messages
// and operations, the outbox, checkpoints, and the snapshot format.
//
// A *Chain is an immutable version. A Draft derives the next ones. A leader uses
// BuildBlock and BuildCheckpoint. Every other node uses VerifyBlock, which
// runs the same rules on the block's inputs and compares the result. ApplyAcks
// shortens the outbox without a block. Export, DecodeHead and Restore move a
// checkpointed version through a store or a peer. A ledger keeps the committed version
// as a Resident, which an Update overwrites, and other versions as Packed.
//
// The package checks no signatures and no delivery proofs. Callers must verify
// that each consumed message and ack is certified, and that each operation is
// signed by the key in its Request.
//
// Bad input is skipped or reported as ErrBlockMismatch. Any other error from a
// Chain method means that a local page is unreadable or corrupt.
//
// The package reads no clock and does no I/O except through a caller's
// PageSource. It may import codec, cpucache, merkle and protocol.
package chain
