package durable

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/convert"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// No certificate covers a converted state, so nothing commits it, and the savepoint of version 3 stays the durable one.
// The first save of version 4 is a delta on the converted chains, and commits both. A start before that converts again.

// isConvertible reports whether the savepoint at header has the format of an earlier version.
func isConvertible(header *protocol.Header) bool { return !header.HasVersion(protocol.Version4) }

// IsConversionPending reports whether the latest savepoint is still that of version 3. It does not block.
func (s *Store) IsConversionPending() bool {
	savepoints := s.Pages.ListSavepoints()
	return len(savepoints) > 0 && isConvertible(&savepoints[len(savepoints)-1].Certificate.Header)
}

// conversionSource implements convert.Source.
type conversionSource struct {
	chain.PageSource
	store *storage.PartitionStore
}

func (c conversionSource) ManifestPages() merkle.PageSource { return c.store.ManifestPages() }

func (c conversionSource) ReadHeads(chains []convert.ListedChain) (heads [][]byte, err error) {
	cursorErr := c.store.UseCursor(func(cursor storage.Cursor) {
		for _, listed := range chains {
			head, readErr := cursor(new(c.store.LocateHead(listed.ID, listed.Entry.BatchHeight))[:])
			if readErr != nil {
				err = fmt.Errorf("read the checkpoint of chain %d: %w", listed.ID, readErr)
				return
			}
			heads = append(heads, slices.Clone(head))
		}
	})
	return heads, cmp.Or(cursorErr, err)
}

// convertSavepoint writes the chains of the converted state as the base of s.Rows, and loads that state.
func (s *Store) convertSavepoint(
	config partition.Config, stored *storage.Savepoint, cache convert.ChainCache, runParallel func(int, func(int)),
) (*State, error) {
	last := &stored.Certificate.Header
	if !last.Converts {
		return nil, fmt.Errorf("%w: batch %d has protocol version %d and is not the last of that version", convert.ErrNotDrained, last.Height, last.GetVersion())
	}
	if len(stored.Unsaved) > 0 {
		return nil, fmt.Errorf("convert chain %d: its checkpoint is %w", stored.Unsaved[0].Chain, storage.ErrNotFound)
	}
	converted, err := convert.DeriveState(&config.Network.Parameters, last, conversionSource{s.Pages.UncachedPages(), s.Pages}, cache, runParallel)
	if err != nil {
		return nil, err
	}
	s.isEarlierStateDeleted.Store(false) // A recovery can undo a conversion.
	if err := s.writeBase(converted); err != nil {
		return nil, err
	}
	lease := s.AcquireLease(&converted.Header)
	defer lease.Release()
	readSegments := func(piece outcomes.Piece) ([][]byte, error) { return converted.Segments[piece.Start:piece.End], nil }
	state, err := loadLease(config, &protocol.Certificate{Header: converted.Header}, lease, readSegments, runParallel)
	if err != nil {
		return nil, err
	}
	state.Certificate, state.UnsavedSegments = stored.Certificate, converted.Segments
	return state, nil
}

// writeBase leaves the outcomes to the first save, which payments do not wait for.
func (s *Store) writeBase(converted *convert.State) (err error) {
	writer := &rowWriter{store: s, restore: s.Rows.StartRestore(), snapshots: new(savepoint.Changes)}
	defer writer.restore.Abort()
	for index := 0; err == nil && index < len(converted.Snapshots); index++ {
		err = writer.WriteSnapshot(&converted.Snapshots[index], converted.Leaves[index].Hash)
	}
	if err = cmp.Or(err, writer.flushSnapshots()); err != nil {
		return err
	}
	err = writer.restore.Finish(savepoint.Description{
		Height: converted.Header.Height, ManifestRoot: converted.Header.ManifestRoot,
		OutlineProof: converted.Manifest.ProveOutline(), Record: converted.Record,
	})
	if err != nil {
		return err
	}
	return s.Rows.Prune(0) // It deletes the files of an interrupted conversion.
}

// deleteEarlierState deletes what only the savepoints of version 3 have needed, once none of them is left.
func (s *Store) deleteEarlierState() error {
	savepoints := s.Pages.ListSavepoints()
	if s.isEarlierStateDeleted.Load() || len(savepoints) == 0 || isConvertible(&savepoints[0].Certificate.Header) {
		return nil
	}
	err := s.Pages.DeleteChannelState()
	s.isEarlierStateDeleted.Store(err == nil)
	return err
}
