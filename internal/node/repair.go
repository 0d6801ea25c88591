package node

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/storage"
)

// maxRepairs bounds the rebuilds of a corrupt store in one process. A disk that
// keeps corrupting data needs an operator, and a failed engine can retain its cache.
const maxRepairs = 3

var (
	errRepairNeeded            = errors.New("a store is corrupt")
	errWriteFailedDuringRepair = errors.New("every chain is stopped until restart: a write failed while the node was closing its corrupt store")
)

// findRepairableCorruption returns the checksum error of the checkpoint store,
// if the node may restart its services to discard that store.
// After a failed write it may not, because that would resume a stopped chain (P3).
func (n *node) findRepairableCorruption() error {
	set := n.replicas.Load()
	if set == nil || n.repairCount == maxRepairs {
		return nil
	}
	err := set.directory.Store.Err()
	if !errors.Is(err, storage.ErrCorrupt) || set.directory.HasFailedWrite() {
		return nil
	}
	return err
}
