package savepoint

import (
	"errors"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

var responsePool = sync.Pool{New: func() any { return new([]byte) }}

// LoadPiece gives loader all that the savepoint has of a piece. loader must have been made for the savepoint's
// outline. Chains that are unsaved, damaged or invalid remain missing in it. After an error that wraps
// storage.ErrCorrupt, the whole piece must come from a peer.
func (l *Lease) LoadPiece(loader *pieces.Loader, index int) error {
	buffer := responsePool.Get().(*[]byte)
	defer responsePool.Put(buffer)
	data, err := l.ReadPiece((*buffer)[:0], index, nil)
	if err != nil {
		return err
	}
	*buffer = data
	if loader.AddPiece(index, data, nil) != nil {
		leaves, err := l.ReadLeaves(nil, index)
		if err != nil {
			return err
		}
		if err := loader.AddPiece(index, leaves, nil); err != nil {
			return errors.Join(storage.ErrCorrupt, err)
		}
		_ = loader.AddChains(data, nil) // The invalid chains remain missing.
	}
	return l.loadMissingChains(loader, index)
}

// loadMissingChains loads the chains that did not fit a piece, and the parts of unfinished records.
func (l *Lease) loadMissingChains(loader *pieces.Loader, index int) error {
	pieceChains := l.Outline.Pieces[index].Chains
	var chains []protocol.ChainID
	for _, missing := range loader.ListMissing(pieceChains) {
		if missing.Parts == nil {
			chains = append(chains, missing.Chain)
		}
	}
	for len(chains) > 0 {
		data, coveredCount, err := l.ReadChains(nil, chains)
		if err != nil {
			return err
		}
		_ = loader.AddChains(data, nil) // The invalid chains remain missing.
		chains = chains[coveredCount:]
	}
	for _, missing := range loader.ListMissing(pieceChains) {
		for _, partIndex := range missing.Parts {
			data, err := l.ReadPart(missing.Leaf, partIndex)
			if err == nil {
				_ = loader.AddPart(missing.Chain, partIndex, data, nil) // An invalid part remains missing.
			} else if !errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, storage.ErrNotFound) {
				return err
			}
		}
	}
	return nil
}
