package v3

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ListSavepoints returns the savepoints in store, in ascending order.
func ListSavepoints(store *storage.PartitionStore) (savepoints []engine.Savepoint) {
	for _, stored := range store.ListSavepoints() {
		savepoint := engine.Savepoint{Certificate: stored.Certificate}
		for _, unsaved := range stored.Unsaved {
			savepoint.Unsaved = append(savepoint.Unsaved, engine.UnsavedChain{Chain: unsaved.Chain, ReplayFrom: unsaved.ReplayFrom})
		}
		savepoints = append(savepoints, savepoint)
	}
	return savepoints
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
