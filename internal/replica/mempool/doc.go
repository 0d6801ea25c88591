// Package mempool holds the operations of one partition from their admission until a certified
// batch decides them. It owns the admission rules, the shares of sources and of chains, forwarding
// to the proposer, and the overload controller.
//
// Only operations are ever refused. Messages, acks and checkpoints do not pass through a Pool (P4).
//
// A Pool is confined to its partition's event loop. It does no I/O and checks no signature: the
// caller takes a Check, runs it anywhere, and returns the results. The package may import engine and
// every package below it.
package mempool
