// Package durable is the stored state of one partition under protocol version 4. The pages of its maps and the
// record that commits a savepoint are in the checkpoint store, and its chains and outcomes in savepoint files.
//
// Methods block unless they say otherwise, and are safe for concurrent use.
// The package may import engine, convert, genesis, the packages of ledger/v4, and those below them.
package durable

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// Store implements partition.Pages. A savepoint exists once Pages lists it, which follows the sync of its files.
type Store struct {
	Pages *storage.PartitionStore
	Rows  *savepoint.Store
	// isEarlierStateDeleted reports that Pages has no state of versions 1 to 3.
	isEarlierStateDeleted atomic.Bool
}

// Open returns the store of the partition of pages. Only one of its results may be written to at a time.
func Open(pages *storage.PartitionStore) (*Store, error) {
	files, err := pages.PrepareSavepoints()
	if err != nil {
		return nil, err
	}
	rows, err := savepoint.Open(files, func(description *savepoint.Description) bool {
		return slices.ContainsFunc(pages.ListSavepoints(), func(committed *storage.Savepoint) bool {
			return isDescribed(&committed.Certificate.Header, description)
		})
	})
	if err != nil {
		return nil, err
	}
	return &Store{Pages: pages, Rows: rows}, nil
}

func isDescribed(header *protocol.Header, description *savepoint.Description) bool {
	return description.Height == header.Height && description.ManifestRoot == header.ManifestRoot
}

// AcquireLease returns a lease of the files of the savepoint at header, or nil if it has none. It does not block.
func (s *Store) AcquireLease(header *protocol.Header) *savepoint.Lease {
	lease := s.Rows.AcquireLease(header.Height)
	if lease != nil && !isDescribed(header, &lease.Description) {
		lease.Release()
		return nil
	}
	return lease
}

// ReadStoredSnapshot is savepoint.Lease.ReadStoredSnapshot for the savepoint at header, or for its conversion.
func (s *Store) ReadStoredSnapshot(header *protocol.Header, chain protocol.ChainID) (snapshot *v4.Snapshot, err error) {
	err = s.VisitStoredEntry(header, chain, true, func(entry *pieces.Entry) (err error) {
		snapshot, err = pieces.DecodeEntry(entry)
		return err
	})
	return snapshot, err
}

// VisitStoredEntry is savepoint.Lease.VisitStoredEntry for the savepoint at header, or for its conversion.
func (s *Store) VisitStoredEntry(header *protocol.Header, chain protocol.ChainID, needsParts bool, visit func(*pieces.Entry) error) error {
	var lease *savepoint.Lease
	if isConvertible(header) {
		lease = s.Rows.AcquireLease(header.Height)
	} else {
		lease = s.AcquireLease(header)
	}
	if lease == nil {
		return fmt.Errorf("read the snapshot of chain %d: the savepoint at batch %d is gone", chain, header.Height)
	}
	defer lease.Release()
	return lease.VisitStoredEntry(chain, needsParts, visit)
}

// Describe returns the argument of SaveSavepoint for the latest batch of p. It does not block.
func Describe(p *partition.Partition) savepoint.Description {
	return savepoint.Description{
		Height:       p.Header().Height,
		ManifestRoot: p.Header().ManifestRoot,
		OutlineProof: p.Manifest().ProveOutline(),
		Record:       p.AppendSavepointRecord(nil),
		FirstSegment: p.State().Outcomes.ExpiredCount,
	}
}

// SaveSavepoint durably adds the savepoint of certificate, which must be above every other. changes has what the
// commits since the previous one have passed to their Saver, and SaveMap must have stored all of its pages.
//
// obsolete becomes garbage only after the savepoint exists. A restart from the previous one may save other versions, which need those pages.
func (s *Store) SaveSavepoint(
	certificate *protocol.Certificate, description savepoint.Description, changes *savepoint.Changes, obsolete []storage.Key,
) error {
	if err := s.Rows.Save(description, changes); err != nil {
		return err
	}
	if err := s.Pages.SaveSavepoint(s.buildCommitRecord(certificate), nil, nil); err != nil {
		return err
	}
	if err := s.Pages.MarkObsolete(description.Height, obsolete); err != nil {
		return err
	}
	return s.Pages.Sync()
}

// CommitRestore durably makes restore, which it ends, the only savepoint. Its pages must have been imported.
// It deletes the pages with the keys in unreferenced, and the files of the earlier savepoints.
func (s *Store) CommitRestore(
	restore *savepoint.Restore, certificate *protocol.Certificate, description savepoint.Description, unreferenced []storage.Key,
) error {
	if err := restore.Finish(description); err != nil {
		return err
	}
	if err := s.Pages.CommitRestore(s.buildCommitRecord(certificate), s.Pages.RemoveChannelKeys(unreferenced)); err != nil {
		return err
	}
	s.isEarlierStateDeleted.Store(false) // The node may have missed the conversion.
	if err := s.deleteEarlierState(); err != nil {
		return err
	}
	return s.Rows.Prune(0)
}

// buildCommitRecord describes the latest savepoint of s.Rows.
func (s *Store) buildCommitRecord(certificate *protocol.Certificate) *storage.Savepoint {
	record := &storage.Savepoint{Certificate: certificate}
	for _, unsaved := range s.Rows.FindLatest().Unsaved {
		record.Unsaved = append(record.Unsaved, storage.UnsavedChain{Chain: unsaved.Chain, ReplayFrom: unsaved.ReplayFrom})
	}
	return record
}

// CollectGarbage deletes the savepoints below height, which must be that of a durable savepoint, and the
// pages and files that only they need.
func (s *Store) CollectGarbage(height protocol.BatchHeight) error {
	if err := s.Pages.CollectGarbage(height); err != nil {
		return err
	}
	if err := s.deleteEarlierState(); err != nil {
		return err
	}
	return s.Rows.Prune(height)
}

// DrawChainSave returns the error, if any, that fault injection gives the save of a checkpoint of chain. It does not block.
func (s *Store) DrawChainSave(chain protocol.ChainID) error {
	if s.Pages.DrawChainSave(chain) != fault.WriteSucceeds {
		return fmt.Errorf("save chain %d: %w", chain, storage.ErrInjected)
	}
	return nil
}
