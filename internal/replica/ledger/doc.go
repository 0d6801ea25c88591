// Package ledger owns the chains of one partition on one node.
//
// A Ledger consists of the committed header and manifest (committedState), verified reads from
// the store (chainStore), the loaded chains (chainCache), their fail-stop states (failStop), the
// changes that no checkpoint covers (checkpointSchedule), saves and savepoints (saver), the
// repair of single chains (repairer), and execution (batchExecutor).
//
// Except for PeekChain, calls to a Ledger and the tasks of its loop must not overlap.
// Build and Execute are speculative; only Commit changes what readers see. The package
// checks no signatures and no delivery proofs.
//
// The package runs protocol versions 1 to 3, and is frozen. Callers use it through package engine.
// It may import codec, cpucache, engine, eventloop, merkle, protocol, chain and storage.
package ledger
