// Package receipt derives the status of a payment from certified blocks, and
// verifies receipts offline. It does no I/O. It may import apiconv, protocol and the
// generated API code.
package receipt
