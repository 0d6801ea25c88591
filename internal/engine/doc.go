// Package engine defines what a node needs from the implementation of a protocol version: execution,
// reads, delivery and snapshots. Voting, the log, catch-up, the mempool and the API use only these
// interfaces. Package v3 implements versions 1 to 3, and package versions selects the implementation.
//
// The parts have three lifetimes. An Engine lasts as long as its replica. It opens an Executor for
// each savepoint from which the replica continues, and that starts a StreamProvider once it is current.
//
// Unless a method says otherwise, calls to all of them and the tasks of the partition's event loop must
// not overlap. An implementation receives only the Body, Selection and Execution values that it has
// created, except where a method says that it returns an error for another Body.
//
// The package holds no state and does no I/O. It may import protocol and the packages below it.
package engine
