// Package ledger owns the chains of one partition on one node: their fail-stop
// workers, the manifest, the queue of changes that no checkpoint covers, saves,
// savepoints, and the repair of single chains.
//
// A Ledger is confined to its event loop, except for PeekChain. Build and Execute
// are speculative; only Commit changes what readers see. The package checks no
// signatures and no delivery proofs.
//
// It may import codec, cpucache, eventloop, merkle, protocol, chain and storage.
package ledger
