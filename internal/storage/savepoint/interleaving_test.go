package savepoint

import (
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
)

// hookedFS runs a function in the middle of a call of a store.
type hookedFS struct {
	vfs.FS
	kind errorfs.OpKind
	hook func() error
}

func newHookedFS(files vfs.FS) *hookedFS {
	hooked := new(hookedFS)
	hooked.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		hook := hooked.hook
		if hook == nil || call.Kind != hooked.kind {
			return nil
		}
		hooked.hook = nil
		return hook()
	}))
	return hooked
}

// runBeforeNext makes hook run once, before the next call of a kind.
func (f *hookedFS) runBeforeNext(t *testing.T, kind errorfs.OpKind, hook func() error) {
	f.kind, f.hook = kind, hook
	t.Cleanup(func() { require.Nil(t, f.hook) })
}

func TestMergeDuringASaveIsKept(t *testing.T) {
	p, store := newLayeredStore(t)
	files := newHookedFS(store.files.FS)
	store = openStore(t, files)
	files.runBeforeNext(t, errorfs.OpCreate, func() error { return store.Merge(nil) })
	require.NoError(t, p.saveCheckpoints(store, 10))
	requireOnlyNeededFiles(t, store)
	p.requireVersion(t, leaseLatest(store))
	require.NoError(t, store.Save(p.finishVersion()))
	require.Len(t, store.FindLatest().chainTables, 2)
	requireOnlyNeededFiles(t, store)
	p.requireVersion(t, leaseLatest(store))
}

func TestRestoreAtAHigherHeightReplacesSavepointsAndKeepsTheInputsOfAMerge(t *testing.T) {
	p, source := newLayeredStore(t)
	_, store := newLayeredStore(t)
	require.NoError(t, p.saveCheckpoints(source, 10))
	files := newHookedFS(store.files.FS)
	store = openStore(t, files)
	files.runBeforeNext(t, errorfs.OpCreate, func() error {
		require.NoError(t, copySavepoint(leaseLatest(source), store, len(p.latest.segments)))
		require.Len(t, openStore(t, files).ListSavepoints(), 1)
		return store.Prune(0)
	})
	require.NoError(t, store.Merge(nil))
	require.Len(t, store.ListSavepoints(), 1)
	requireOnlyNeededFiles(t, store)
	p.requireVersion(t, leaseLatest(store))
}

func TestReadOfARestoreOutlastsItsAbort(t *testing.T) {
	_, source := newLayeredStore(t)
	lease := leaseLatest(source)
	files := newHookedFS(vfs.NewMem())
	store := openStore(t, files)
	restore := store.StartRestore()
	data, err := lease.ReadLeaves(nil, 0)
	require.NoError(t, err)
	require.NoError(t, piecestest.NewLoader(lease.Outline).AddPiece(0, data, restore))
	files.runBeforeNext(t, errorfs.OpOpen, func() error {
		restore.Abort()
		return store.Prune(0)
	})
	served, err := restore.ReadPiece(nil, &lease.Outline.Pieces[0])
	require.NoError(t, err)
	require.Equal(t, data, served)
}

// The simulated power loss never keeps an unsynced removal, so this test checks the order of the calls.
func TestPruneSyncsTheRemovalOfASavepointBeforeThatOfItsTables(t *testing.T) {
	p, store := newLayeredStore(t)
	var calls []string
	store = openStore(t, errorfs.Wrap(store.files.FS, errorfs.InjectorFunc(func(call errorfs.Op) error {
		switch call.Kind {
		case errorfs.OpRemoveAll:
			calls = append(calls, path.Ext(call.Path))
		case errorfs.OpFileSync:
			calls = append(calls, "sync")
		default:
		}
		return nil
	})))
	require.NoError(t, errors.Join(store.Merge(nil), store.Save(p.finishVersion())))
	calls = nil
	require.NoError(t, store.Prune(p.latest.Height))
	require.Equal(t, []string{"sync", savepointSuffix, "sync", tableSuffix}, slices.Compact(calls))
}
