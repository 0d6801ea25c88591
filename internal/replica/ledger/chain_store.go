package ledger

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// chainStore reads and verifies stored chains. Its methods are safe from any goroutine,
// except newViewSource.
type chainStore struct {
	config    *Config
	committed *committedState
	// postRefusal refuses a chain from any goroutine.
	postRefusal func(id protocol.ChainID, cause error)
}

// ReadPage serves the versions that the ledger itself uses. The store must have all of
// their pages, so a bad one refuses the chain.
func (s *chainStore) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	data, err := s.config.Store.ReadPage(id, kind, ref, buffer)
	if err != nil {
		s.postRefusal(id, err)
	}
	return data, err
}

// viewSource is the page source of a version that a reader may keep indefinitely. Such a
// reader does not delay garbage collection, so a page may be missing once the oldest
// savepoint is above height. See docs/internals/architecture.md#concurrency.
type viewSource struct {
	pages *chainStore
	// height is a batch at which the version was current, or listed in the manifest.
	height protocol.BatchHeight
}

func (s *viewSource) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	data, err := s.pages.config.Store.ReadPage(id, kind, ref, buffer)
	if err != nil {
		return nil, s.handleReadError(id, err)
	}
	return data, nil
}

// handleReadError refuses chain id unless garbage collection explains cause. It
// returns the error for the reader.
func (s *viewSource) handleReadError(id protocol.ChainID, cause error) error {
	if errors.Is(cause, storage.ErrNotFound) && s.pages.config.Store.HasCollectedAbove(s.height) {
		return fmt.Errorf("%w: chain %d at batch %d", ErrVersionExpired, id, s.height)
	}
	s.pages.postRefusal(id, cause)
	return fmt.Errorf("%w: chain %d: %w", ErrChainRefused, id, cause)
}

// newViewSource returns the source for readers of the committed versions. During
// replay, those have the stored pages of the pivot.
func (s *chainStore) newViewSource() *viewSource {
	return &viewSource{s, max(s.committed.height, s.committed.pivot.Height)}
}

// loadSlot loads the chain of a slot that is not registered. Like
// findSlot, it does not modify the ledger.
func (s *chainStore) loadSlot(slot *chainSlot, readKey keyReader) error {
	if !slot.stored.exists() {
		slot.current = chain.NewResident(chain.NewPlaceholder(slot.id, s).Pack())
		return nil
	}
	loaded, err := s.readCheckpoint(slot.id, slot.stored.entry, readKey)
	if err == nil {
		slot.setLoaded(loaded)
	}
	return err
}

// loadSlots is loadSlot for the slots that have no version, which should be in the order of
// their heads in the store. It calls onError for each that fails.
func (s *chainStore) loadSlots(slots []*chainSlot, onError func(index int, err error)) {
	cursorErr := s.config.Store.UseCursor(func(cursor storage.Cursor) {
		readKey := func(key storage.Key) ([]byte, error) { return cursor(key[:]) }
		for index, slot := range slots {
			if !slot.current.IsZero() {
				continue
			}
			if err := s.loadSlot(slot, readKey); err != nil {
				onError(index, err)
			}
		}
	})
	for index := 0; cursorErr != nil && index < len(slots); index++ {
		onError(index, cursorErr)
	}
}

// loadCheckpoint reads a head and verifies it against entry. It is safe from any goroutine.
func (s *chainStore) loadCheckpoint(id protocol.ChainID, entry protocol.ManifestEntry) (checkpoint, error) {
	return s.readCheckpoint(id, entry, s.config.Store.Read)
}

func (s *chainStore) readCheckpoint(id protocol.ChainID, entry protocol.ManifestEntry, readKey keyReader) (checkpoint, error) {
	data, err := readKey(s.config.Store.LocateHead(id, entry.BatchHeight))
	if err != nil {
		return checkpoint{}, fmt.Errorf("read checkpoint %d of chain %d: %w", entry.Height, id, err)
	}
	head, err := chain.DecodeHead(id, entry, data)
	if err != nil {
		return checkpoint{}, err
	}
	version, err := head.Restore()
	if err != nil {
		return checkpoint{}, err
	}
	return newCheckpoint(entry, &head.Block, version), nil
}

// getExportBase returns the version of stored, a checkpoint of running chain id, or its substitute.
func (s *chainStore) getExportBase(id protocol.ChainID, stored checkpoint) *chain.Chain {
	if stored.version != nil {
		return stored.version.Unpack(s)
	}
	return stored.exportBase.Unpack(id, s)
}

// keyReader returns a stored value, which may be valid only until its next call.
type keyReader func(storage.Key) ([]byte, error)
