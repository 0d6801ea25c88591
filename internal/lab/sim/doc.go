// Package sim is a deterministic simulator. It runs the production replica, with
// its consensus, ledger, delivery, storage and state-sync code, on a virtual
// clock, network and disk. A run depends only on its seed.
//
// A run submits operations while it injects faults within the fault model, then
// heals the network and requires every outbox to drain. A checker that shares no
// execution code with the ledger tests P1 to P5 against the messages on the
// network and the answers that clients received.
//
// It may import node/host and the packages below it. No other package imports it.
package sim
