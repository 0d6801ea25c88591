// Package replica drives one partition on one node. It connects the consensus machine,
// the batch log, the mempool and the engine, which executes, delivers and restores. It owns the execution
// and the signature checks of proposals, the single start-up path, when to catch up from
// peers, and the retention, scrub and refill of the log.
//
// A certified batch passes three heights in order: it is queued for the log
// (tip), it becomes durable, and it is applied to the ledger. Reads and results
// show only applied batches.
//
// All state is confined to the partition's event loop, as loop.go describes. Exported methods
// are safe to call from any goroutine; their callbacks run on the loop and must not
// block. The package may import every package below internal/node/api, except the implementations of package engine.
package replica
