// Package account owns the ledger rules of one chain in protocol version 4: what a message or an
// operation does to its state. docs/internals/version-4.md and account-rules.md specify them.
//
// Each input takes two steps. A Decide method says what the input would do, and changes nothing,
// so a leader can still leave it out and a voter can compare. An Apply method then does it.
//
// The package checks no signature, no proof and no repeated operation ID. It reads no clock, and does no
// I/O except through a caller's merkle.PageSource. It may import engine, idempotency and the protocol packages.
package account
