// Package statesync copies certified snapshots between nodes. It owns the choice
// of a pivot, leases, the chunked and verified download, and its server.
//
// A pivot is a savepoint that peers still hold. Its certificate authenticates the
// manifest, each manifest entry authenticates a head, and each head or page
// authenticates the pages below it, so any item can come from any peer. The
// local store is only a cache of such items. That is how an old disk, an
// interrupted download and an expired pivot all fetch only what is missing.
//
// An empty partition of a busy network downloads in two passes, and opens a late
// pivot, for which it asks its peers to expedite checkpoints and savepoints.
//
// A Service is confined to its partition's event loop and needs no ledger. The
// package may import storage, peer and every package below them.
package statesync
