// Package history finds a chain's payments and operations by time, for payment
// lookups and statements.
//
// A Reader works on the batch log alone. An Index, which archives keep, spares it
// the batches of other chains: it regroups each window of consecutive batches by
// chain, and stores one value per chain and window, or several for a busy chain. Keys
// ascend with the window, so a window is one ingested table that is never rewritten.
// The index is derived data: it can be deleted, and the batches after its end are
// read from the log.
//
// The package may import storage and everything below it.
package history
