package v4

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// storedRoots holds the versions that the next save of each map is compared with.
type storedRoots struct {
	// records has the roots that differ from those of getKnownRoot, which are the partition's.
	records      map[protocol.ChainID]merkle.Ref
	getKnownRoot func(protocol.ChainID) merkle.Ref
	// partitionMaps has the maps that belong to no chain.
	partitionMaps map[durable.MapID]merkle.Ref
}

// newStoredRoots frees loaded.RecordRoots.
func newStoredRoots(loaded *durable.State) storedRoots {
	s := storedRoots{
		records: map[protocol.ChainID]merkle.Ref{}, getKnownRoot: loaded.Restorer.GetRootLookup(), partitionMaps: map[durable.MapID]merkle.Ref{},
	}
	for chain, root := range loaded.RecordRoots {
		s.setRoot(durable.RecordsOf(chain), root)
	}
	for _, missing := range loaded.Missing {
		s.setRoot(durable.RecordsOf(missing.Chain), loaded.RecordRoots[missing.Chain])
	}
	loaded.RecordRoots = nil
	for _, root := range durable.ListPartitionMaps(new(loaded.Restorer.State())) {
		s.partitionMaps[root.ID] = root.Ref
	}
	return s
}

func (s *storedRoots) getRoot(id durable.MapID) merkle.Ref {
	chain, isOfChain := id.FindChain()
	if !isOfChain {
		return s.partitionMaps[id]
	}
	if root, differs := s.records[chain]; differs {
		return root
	}
	return s.getKnownRoot(chain)
}

func (s *storedRoots) setRoot(id durable.MapID, root merkle.Ref) {
	switch chain, isOfChain := id.FindChain(); {
	case isOfChain && root == s.getKnownRoot(chain):
		delete(s.records, chain)
	case isOfChain:
		s.records[chain] = root
	default:
		s.partitionMaps[id] = root
	}
}

// savepointWrite is the offloaded part of a save.
type savepointWrite struct {
	*pendingSavepoint
	store      *durable.Store
	mapChanges []durable.MapChange
	// unreadable holds the records that could not be saved, and unsaved the chains that the savepoint lacks.
	unreadable map[durable.MapID]error
	unsaved    []savepoint.Unsaved
}

func (w *savepointWrite) writeSavepoint() error {
	var obsolete []storage.Key
	w.unreadable = map[durable.MapID]error{}
	for _, change := range w.mapChanges {
		replaced, err := w.store.SaveMap(w.description.Height, change)
		if isUnreadable(err) && !change.Previous.IsZero() {
			change.Previous = merkle.Ref{} // The damage may be only in the previous version, whose pages then stay.
			replaced, err = w.store.SaveMap(w.description.Height, change)
		}
		if _, isOfChain := change.ID.FindChain(); isOfChain && isUnreadable(err) {
			w.unreadable[change.ID] = err
			w.changes.OmitChain(w.maps[change.ID].leaf, 0)
		} else if err != nil {
			return fmt.Errorf("save batch %d: %w", w.description.Height, err)
		}
		obsolete = append(obsolete, replaced...)
	}
	if err := w.store.SaveSavepoint(w.certificate, w.description, &w.changes, obsolete); err != nil {
		return err
	}
	w.unsaved = w.store.Rows.FindLatest().Unsaved
	return nil
}

func isUnreadable(err error) bool {
	_, isMapError := errors.AsType[*durable.MapError](err)
	return isMapError
}
