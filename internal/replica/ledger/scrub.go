package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// scrubbedChainsPerSavepoint is the number of chains after which a scrub moves to the latest savepoint.
const scrubbedChainsPerSavepoint = 256

// ErrDamagedManifest reports a stored manifest page that is missing or disagrees with its certificate.
var ErrDamagedManifest = errors.New("the stored manifest is damaged")

// chainScrubber is the page source of a scrub. It bypasses the page cache.
type chainScrubber struct {
	pages       *chainStore
	waitForRead func(byteCount int) error
	waitErr     error
}

// ScrubChains verifies every stored head and page against the certificate of a savepoint, and refuses each chain
// with a missing or wrong one, which starts its repair. waitForRead follows each read. It is safe from any goroutine.
func (l *Ledger) ScrubChains(waitForRead func(byteCount int) error) error {
	scrubber := &chainScrubber{pages: l.pages, waitForRead: waitForRead}
	for firstKey := []byte(nil); ; {
		var err error
		if firstKey, err = scrubber.scrubGroup(firstKey); err != nil || firstKey == nil {
			return err
		}
	}
}

// scrubGroup verifies some chains from the manifest key firstKey on. It returns the next key, or nil after the last.
func (s *chainScrubber) scrubGroup(firstKey []byte) (nextKey []byte, err error) {
	store := s.pages.config.Store
	savepoints := store.ListSavepoints()
	if len(savepoints) == 0 {
		return nil, nil
	}
	savepoint := savepoints[len(savepoints)-1]
	var entries []merkle.Entry
	err = merkle.OpenMap(protocol.ManifestLayout, savepoint.Certificate.Header.ManifestRoot, store.ManifestPages()).Iterate(firstKey, func(key, value []byte) bool {
		entries = append(entries, merkle.Entry{Key: key, Value: value})
		return len(entries) <= scrubbedChainsPerSavepoint
	})
	switch {
	case errors.Is(err, storage.ErrNotFound) && store.HasCollectedAbove(savepoint.Height()):
		return s.scrubGroup(firstKey)
	case errors.Is(err, merkle.ErrInvalidPage) || errors.Is(err, storage.ErrNotFound):
		return nil, fmt.Errorf("%w in partition %d at batch %d: %w", ErrDamagedManifest, s.pages.config.Partition, savepoint.Height(), err)
	case err != nil:
		return nil, fmt.Errorf("manifest of partition %d at batch %d: %w", s.pages.config.Partition, savepoint.Height(), err)
	case len(entries) > scrubbedChainsPerSavepoint:
		entries, nextKey = entries[:scrubbedChainsPerSavepoint], entries[scrubbedChainsPerSavepoint].Key
	}
	for _, entry := range entries {
		id := protocol.DecodeManifestKey(entry.Key)
		if slices.ContainsFunc(savepoint.Unsaved, func(unsaved storage.UnsavedChain) bool { return unsaved.Chain == id }) {
			continue
		}
		cause := s.verifyChain(id, entry.Value)
		if err := cmp.Or(s.waitErr, store.Err()); err != nil {
			return nil, err
		}
		if storage.IsTransient(cause) { // Each read of an extent opens it, so every chain with records would be refused.
			return nil, cause
		}
		if cause != nil {
			_ = (&viewSource{s.pages, savepoint.Height()}).handleReadError(id, cause) // It refuses the chain unless the savepoint has expired.
		}
	}
	return nextKey, nil
}

func (s *chainScrubber) verifyChain(id protocol.ChainID, encodedEntry []byte) error {
	entry, err := decodeManifestEntry(encodedEntry)
	if err != nil {
		return err
	}
	stored, err := s.pages.readCheckpoint(id, entry, func(key storage.Key) ([]byte, error) { return s.paceRead(s.pages.config.Store.Read(key)) })
	if err != nil {
		return err
	}
	return stored.version.Unpack(s).VerifyPages()
}

// ReadPage implements chain.PageSource.
func (s *chainScrubber) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	return s.paceRead(s.pages.config.Store.UncachedPages().ReadPage(id, kind, ref, buffer))
}

func (s *chainScrubber) paceRead(data []byte, err error) ([]byte, error) {
	s.waitErr = s.waitForRead(min(len(data), storage.ScrubReadBytes))
	return data, cmp.Or(s.waitErr, err)
}
