// Package partition executes the batches of one partition in protocol version 4. It joins the
// rows, the manifest, the streams, the inbox, the outcome log and the idempotency keys. docs/internals/version-4.md has the rules.
//
// A leader calls Build, and every other node Execute. Both write only to a reusable Execution,
// so a proposal that loses needs no rollback. Only Commit changes a Partition. A Restorer
// opens one from a savepoint and its log tail, and a Repair replaces one chain.
//
// Calls must not overlap, except that ReadChain and the methods that find outcomes and
// deliveries may overlap each other, Build and Execute.
//
// The package checks no signature and no evidence, reads no clock, and does no I/O except
// through Pages. It may import engine, the formats and the other packages of ledger/v4.
package partition
