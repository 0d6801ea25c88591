// Package replica drives one partition on one node. It owns the order
// of log writes and sends (persist, then send), catching up from peers,
// the single start-up path and log retention, and it connects the consensus
// machine, the mempool, the ledger, delivery and state sync.
//
// A certified batch passes three heights in order: it is queued for the log
// (tip), it becomes durable, and it is applied to the ledger. Reads and results
// show only applied batches.
//
// All state is confined to the partition's event loop. Exported methods are
// safe to call from any goroutine; their callbacks run on the loop and must not
// block. The package may import every package below internal/node/api.
package replica
