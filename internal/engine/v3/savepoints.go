package v3

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ListSavepoints returns the certificates of the savepoints in store, in ascending order.
func ListSavepoints(store *storage.PartitionStore) (certificates []*protocol.Certificate) {
	for _, savepoint := range store.ListSavepoints() {
		certificates = append(certificates, savepoint.Certificate)
	}
	return certificates
}

// RemoveSavepointsFrom returns store to its latest savepoint below height, or empties it if there is none.
// It does nothing unless a savepoint is at or above height.
func RemoveSavepointsFrom(store *storage.PartitionStore, height protocol.BatchHeight) error {
	savepoints := store.ListSavepoints()
	switch index := slices.IndexFunc(savepoints, func(savepoint *storage.Savepoint) bool { return savepoint.Height() >= height }); {
	case index < 0:
		return nil
	case index == 0:
		return store.DeleteAll()
	default:
		return store.CommitRestore(savepoints[index-1], nil)
	}
}
