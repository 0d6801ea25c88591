// Package promises records what clients send and receive while random faults hit a
// network of real processes, and checks the record against docs/guarantees.md. It uses
// only the client API, the documented file formats and the audit.
//
// It also calls the plain API of every node, and checks that an operation that was answered
// NOT_APPLIED never executes, that a validator's reads are monotonic across its nodes and
// across methods, and that streams are complete, whether or not they are forwarded.
//
// By default it runs a short schedule with a fixed seed. For a long run with a new seed:
//
//	go test ./test/promises -v -timeout 0 -promises.seed $RANDOM -promises.faults 100
//
// The seed determines the network, the payments and the faults, but not their interleaving.
// -promises.broadcast runs the vote routing of distant committees, and -promises.previous
// checks an upgrade of a network that an older executable has created and loaded.
// -promises.extended adds forwarded reads, stale nodes, a clock step and damaged files.
// -promises.stores keeps history only in history stores, and adds their faults and concurrent maintenance jobs.
// -promises.version 3 runs the previous protocol version, in which
// -promises.customers keeps moving the channels of a merchant whose cold map has many pages.
package promises
