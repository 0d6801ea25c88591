package ledger

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ErrVersionExpired reports a read of a chain version whose pages the store has
// garbage-collected. The chain is intact, and a read of its current version succeeds.
var ErrVersionExpired = errors.New("chain version has expired")

// pageSource reads chain pages through the store's bounded cache, for versions that
// the ledger itself uses. The store must have all of their pages, so a bad one
// refuses the chain, whichever goroutine reads it.
type pageSource struct{ ledger *Ledger }

func (s *pageSource) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	data, err := s.ledger.config.Store.ReadPage(id, kind, ref, buffer)
	if err != nil {
		s.ledger.postRefusal(id, err)
	}
	return data, err
}

// viewSource is pageSource for a version that a reader may keep indefinitely. Such a
// reader does not delay garbage collection, so a page may be missing once the oldest
// savepoint is above height. See journal/reads-outside-the-loop.md.
type viewSource struct {
	ledger *Ledger
	// height is a batch at which the version was current, or listed in the manifest.
	height protocol.BatchHeight
}

func (s *viewSource) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	data, err := s.ledger.config.Store.ReadPage(id, kind, ref, buffer)
	if err != nil {
		return nil, s.handleReadError(id, err)
	}
	return data, nil
}

// handleReadError refuses chain id unless garbage collection explains cause. It
// returns the error for the reader.
func (s *viewSource) handleReadError(id protocol.ChainID, cause error) error {
	if errors.Is(cause, storage.ErrNotFound) && s.ledger.config.Store.HasCollectedAbove(s.height) {
		return fmt.Errorf("%w: chain %d at batch %d", ErrVersionExpired, id, s.height)
	}
	s.ledger.postRefusal(id, cause)
	return fmt.Errorf("%w: chain %d: %w", ErrChainRefused, id, cause)
}

// newViewSource returns the source for readers of the committed versions. During
// replay, those have the stored pages of the pivot.
func (l *Ledger) newViewSource() *viewSource { return &viewSource{l, max(l.height, l.pivot.Height)} }

// postRefusal refuses a chain from any goroutine.
func (l *Ledger) postRefusal(id protocol.ChainID, cause error) {
	l.config.Loop.Post(func() {
		if l.isActive() {
			l.refuseChain(l.registerWorker(l.findWorker(id)), cause)
		}
	})
}
