package v4

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

func openMemoryStore(t *testing.T) *durable.Store {
	options := storage.DefaultOptions()
	options.StoreEngine = storage.NewMemoryEngine(nil)
	directory, err := storage.OpenDirectory(vfs.NewMem(), "/", storage.Identity{}, options, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	pages, err := directory.Store.OpenPartition(0)
	require.NoError(t, err)
	store, err := durable.Open(pages)
	require.NoError(t, err)
	return store
}

// An outdated leaf would make the whole piece invalid, and so the savepoint.
func TestChainWithUnreadableRecordsIsUnsavedWithItsLatestLeaf(t *testing.T) {
	const id protocol.ChainID = 1
	store := openMemoryStore(t)
	s := &saver{state: &chainState{store: store}, current: newPendingSavepoint(), omitted: map[protocol.ChainID]bool{}}
	s.pendingRecords = map[protocol.ChainID]*pendingSavepoint{}
	s.stored.getKnownRoot = func(protocol.ChainID) merkle.Ref { return merkle.Ref{} }
	absentRoot := merkle.Ref{Hash: merkle.Hash{1}, Count: 1, Bytes: 100}
	records := merkle.OpenMap(v4.RecordsLayout, absentRoot, store.OpenRecordPages(id))
	snapshot := &v4.Snapshot{Row: v4.Row{Chain: id}, Extension: &v4.Extension{Records: absentRoot}}
	snapshot.Kind, snapshot.ExtensionHash = protocol.ChainAccount, snapshot.Extension.ComputeHash()
	latest := manifest.Leaf{Chain: id, Hash: merkle.Hash{2}}

	s.SaveChain(snapshot, new(snapshot.ComputeCheckpoint()).ComputeLeaf(), records)
	s.OmitChain(latest, 2)
	root := manifest.Build([]manifest.Leaf{latest}).Root()
	s.current.certificate = &protocol.Certificate{Header: protocol.Header{Height: 2, ManifestRoot: root}}
	s.current.description = savepoint.Description{Height: 2, ManifestRoot: root}
	write := savepointWrite{store: store, pendingSavepoint: s.current}
	write.mapChanges = []durable.MapChange{{ID: durable.RecordsOf(id), Current: records}}
	require.NoError(t, write.writeSavepoint())

	require.Len(t, write.unreadable, 1)
	lease := store.AcquireLease(&write.certificate.Header)
	defer lease.Release()
	_, err := lease.ScrubPiece(0)
	require.NoError(t, err)
	require.Equal(t, latest, lease.Unsaved[0].Leaf)
}
