package durable

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// importBytes is the size of the pages that are imported together.
const importBytes = 8 << 20

// ImportGenesis durably stores the state of a partition at height 0 as the only savepoint of pages.
// It commits nothing unless accounts match document.
func ImportGenesis(document *protocol.Genesis, id protocol.PartitionID, accounts genesis.Accounts, pages *storage.PartitionStore) error {
	writer, err := newRowWriter(pages)
	if err != nil {
		return err
	}
	defer writer.restore.Abort()
	built, err := genesis.WriteRows(document, id, accounts, writer)
	if err != nil {
		return err
	}
	description := savepoint.Description{
		ManifestRoot: built.Manifest.Root(), OutlineProof: built.Manifest.ProveOutline(), Record: built.Record,
	}
	return writer.commitSavepoint(document.Certificate(id), description)
}

// rowWriter implements genesis.RowWriter in memory that does not depend on the number of chains.
type rowWriter struct {
	store         *Store
	restore       *savepoint.Restore
	pages         []storage.Item
	pageBytes     int
	snapshots     *savepoint.Changes
	snapshotCount int
}

func newRowWriter(pages *storage.PartitionStore) (*rowWriter, error) {
	store, err := Open(pages)
	if err != nil {
		return nil, err
	}
	return &rowWriter{store: store, restore: store.Rows.StartRestore(), snapshots: new(savepoint.Changes)}, nil
}

func (w *rowWriter) commitSavepoint(certificate *protocol.Certificate, description savepoint.Description) error {
	defer w.restore.Abort()
	if err := errors.Join(w.flushPages(), w.flushSnapshots()); err != nil {
		return err
	}
	return w.store.CommitRestore(w.restore, certificate, description, nil)
}

func (w *rowWriter) WriteRecordPage(id protocol.ChainID, page merkle.Page) error {
	return w.writePage(RecordsOf(id), page)
}

func (w *rowWriter) writePage(id MapID, page merkle.Page) error {
	w.pages = append(w.pages, storage.Item{Key: w.store.LocatePage(id, page.Ref), Data: page.Data})
	w.pageBytes += len(page.Data)
	if w.pageBytes < importBytes {
		return nil
	}
	return w.flushPages()
}

func (w *rowWriter) flushPages() error {
	pages := w.pages
	w.pages, w.pageBytes = nil, 0
	if len(pages) == 0 {
		return nil
	}
	return w.store.Pages.Import(pages)
}

func (w *rowWriter) WriteSnapshot(snapshot *v4.Snapshot, leaf v4.Hash) error {
	w.snapshots.AddSnapshot(snapshot, leaf)
	w.snapshotCount++
	if w.snapshotCount%manifest.MaxPieceChains != 0 {
		return nil
	}
	return w.flushSnapshots()
}

func (w *rowWriter) flushSnapshots() error {
	snapshots := w.snapshots
	w.snapshots = new(savepoint.Changes)
	return w.restore.AddSnapshots(snapshots)
}

func (w *rowWriter) WriteSegment(index uint64, segment []byte) error {
	return w.restore.AddSegment(index, segment)
}
