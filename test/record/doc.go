// Package record runs check_promises.py, which records what JSON clients send and receive
// while nodes fail, and checks the record against docs/guarantees.md with its own model of
// the ledger. The checker shares no code with the product, and covers the account rules.
//
// The test runs a short schedule. `make record` runs every fault with a new seed, and
// `check_promises.py --help` lists the options.
package record
