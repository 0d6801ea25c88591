package statesync

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// commitSavepoint makes pivot the store's only savepoint. No peer serves the chains in refused, which is
// sorted, so this node may have their last copy. Each keeps its stored checkpoint and the height to replay from.
func (p *planner) commitSavepoint(pivot *protocol.Certificate, refused []protocol.ChainID) error {
	savepoint := &storage.Savepoint{Certificate: pivot, Unsaved: listLocalCopies(p.store, refused)}
	obsolete := slices.DeleteFunc(p.listUnreferenced(), func(key storage.Key) bool { return p.store.IsKeyOfUnsavedChain(savepoint, key) })
	return p.store.CommitRestore(savepoint, obsolete)
}

// listLocalCopies returns how the latest savepoint of store, if any, recovers each of ids.
func listLocalCopies(store *storage.PartitionStore, ids []protocol.ChainID) (copies []storage.UnsavedChain) {
	savepoints := store.ListSavepoints()
	for _, id := range ids {
		local := storage.UnsavedChain{Chain: id}
		if len(savepoints) > 0 {
			local = findLocalCopy(store, savepoints[len(savepoints)-1], id)
		}
		copies = append(copies, local)
	}
	return copies
}

func findLocalCopy(store *storage.PartitionStore, savepoint *storage.Savepoint, id protocol.ChainID) storage.UnsavedChain {
	if unsaved := savepoint.FindUnsaved(id); unsaved != nil {
		return *unsaved
	}
	header := &savepoint.Certificate.Header
	local := storage.UnsavedChain{Chain: id, ReplayFrom: header.ReplayFrom}
	value, found, err := merkle.OpenMap(protocol.ManifestLayout, header.ManifestRoot, store.ManifestPages()).Get(protocol.EncodeManifestKey(id))
	if found {
		local.Stored, err = codec.Decode[protocol.ManifestEntry](value)
	}
	if err != nil {
		return storage.UnsavedChain{Chain: id} // A corrupt manifest authenticates no checkpoint.
	}
	return local
}
