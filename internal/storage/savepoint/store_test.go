package savepoint

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func requireOnlyNeededFiles(t *testing.T, store *Store) {
	require.NoError(t, store.Prune(store.FindLatest().Height))
	latest := store.FindLatest()
	expected := []string{latest.number.formatName(savepointSuffix)}
	for _, needed := range slices.Concat(latest.listTables(), store.chainTables) {
		expected = append(expected, needed.number.formatName(tableSuffix))
	}
	names, err := store.files.ListNames()
	require.NoError(t, err)
	slices.Sort(expected)
	require.ElementsMatch(t, slices.Compact(expected), slices.DeleteFunc(names, func(name string) bool { return name == "temporary" }))
}

func TestSavepointsMatchTheModel(t *testing.T) {
	for seed := range uint64(8) {
		p := newPartition(seed, 20<<seed)
		p.omissionOdds = int(seed%2) * 30
		files := vfs.NewMem()
		store := openStore(t, files)
		var leases []*Lease
		require.NoError(t, p.saveCheckpoints(store, p.chainLimit))
		for range 40 {
			require.NoError(t, p.saveCheckpoints(store, p.random.IntN(p.chainLimit/20+3)))
			if p.random.IntN(3) > 0 {
				require.NoError(t, store.Merge(nil))
			}
			require.NoError(t, store.Prune(p.latest.Height-protocol.BatchHeight(10*p.random.IntN(2))))
			switch p.random.IntN(12) {
			case 0:
				for _, lease := range leases {
					p.requireVersion(t, lease)
				}
				leases = nil
				store = openStore(t, files)
			case 1, 2:
				leases = append(leases, store.AcquireLease(store.ListSavepoints()[0].Height))
			}
		}
		for _, lease := range append(leases, leaseLatest(store)) {
			p.requireVersion(t, lease)
		}
		require.Less(t, len(store.chainTables), 15, "seed %d", seed)
		require.Less(t, len(store.FindLatest().segmentTables), 6)
		requireOnlyNeededFiles(t, store)
	}
}

func TestSavesMergesAndReadsRunConcurrently(t *testing.T) {
	p := newPartition(1, 300)
	store := openStore(t, vfs.NewMem())
	require.NoError(t, p.saveCheckpoints(store, 300))
	var group sync.WaitGroup
	for range 30 {
		lease := leaseLatest(store)
		expected := p.versions[lease.Height].chains
		group.Go(func() { assert.NoError(t, errors.Join(store.Merge(nil), store.Prune(lease.Height+100))) })
		group.Go(func() {
			defer lease.Release()
			loaded, _, err := loadChains(lease)
			assert.NoError(t, err)
			assert.Empty(t, loaded.ListDifferences(expected))
		})
		require.NoError(t, p.saveCheckpoints(store, 40))
	}
	group.Wait()
	p.requireVersion(t, leaseLatest(store))
	requireOnlyNeededFiles(t, store)
}

// newMergeableStore returns a store whose next merge writes more than paceBytes.
func newMergeableStore(t *testing.T, p *partition) *Store {
	store := openStore(t, vfs.NewMem())
	require.NoError(t, p.saveCheckpoints(store, 4000))
	require.NoError(t, p.saveCheckpoints(store, 4000))
	require.True(t, store.IsMergeDue())
	return store
}

func TestSaveDuringAMergeIsKept(t *testing.T) {
	p := newPartition(1, 1<<20)
	store := newMergeableStore(t, p)
	errStopped := errors.New("stopped")
	require.ErrorIs(t, store.Merge(func(int) error { return errStopped }), errStopped)
	saveCount := 0
	require.NoError(t, store.Merge(func(int) error {
		saveCount++
		return errors.Join(p.saveCheckpoints(store, 10), store.Prune(p.latest.Height))
	}))
	require.Positive(t, saveCount)
	require.NoError(t, p.saveCheckpoints(store, 10))
	require.Len(t, store.FindLatest().chainTables, 2+saveCount)
	requireOnlyNeededFiles(t, store)
	p.requireVersion(t, leaseLatest(store))
}

func TestRestoreAtALowerHeightReplacesSavepointsAndAMergeInProgress(t *testing.T) {
	p, other := newPartition(1, 1<<20), newPartition(2, 100)
	store, source := newMergeableStore(t, p), openStore(t, vfs.NewMem())
	require.NoError(t, other.saveCheckpoints(source, 50))
	oldLease := leaseLatest(store)
	require.NoError(t, store.Merge(func(int) error {
		return copySavepoint(leaseLatest(source), store, len(other.latest.segments))
	}))
	require.Len(t, openStore(t, store.files.FS).ListSavepoints(), 1)
	require.NoError(t, other.saveCheckpoints(store, 5))
	require.NoError(t, store.Prune(0))
	p.requireVersion(t, oldLease)
	require.Len(t, store.ListSavepoints(), 2)
	for _, retained := range store.ListSavepoints() {
		other.requireVersion(t, store.AcquireLease(retained.Height))
	}
	requireOnlyNeededFiles(t, store)
	require.ErrorContains(t, store.Save(other.versions[10].Description, new(Changes)), "the latest savepoint is at batch 20")
}

// This test uses the real file system, and so direct I/O.
func TestJoinerServesEachPieceAtOnceAndKeepsTheSavepoint(t *testing.T) {
	p := newPartition(1, 1<<20)
	source := openStore(t, vfs.NewMem())
	require.NoError(t, p.saveCheckpoints(source, manifest.MaxPieceChains+1000))
	require.NoError(t, p.saveCheckpoints(source, 1000))
	lease := leaseLatest(source)
	directory, err := storage.OpenDirectory(vfs.Default, t.TempDir(), storage.Identity{}, storage.DefaultOptions(), nil, slog.Default())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	partitionStore, err := directory.Store.OpenPartition(3)
	require.NoError(t, err)
	files, err := partitionStore.PrepareSavepoints()
	require.NoError(t, err)
	joiner, err := Open(files, nil)
	require.NoError(t, err)

	restore := joiner.StartRestore()
	loader, secondLoader := piecestest.NewLoader(lease.Outline), piecestest.NewLoader(lease.Outline)
	require.Greater(t, len(lease.Outline.Pieces), 1)
	for index := range lease.Outline.Pieces {
		_, err := restore.ReadPiece(nil, &lease.Outline.Pieces[index])
		require.ErrorIs(t, err, storage.ErrNotFound)
		data, err := lease.ReadPiece(nil, index, nil)
		require.NoError(t, err)
		require.NoError(t, loader.AddPiece(index, data, restore))
		served, err := restore.ReadPiece(nil, &lease.Outline.Pieces[index])
		require.NoError(t, err)
		require.NoError(t, secondLoader.AddPiece(index, served, nil))
	}
	require.Len(t, secondLoader.ListMissing(manifest.AllChains), len(loader.ListMissing(manifest.AllChains)))
	restore.Abort()
	require.ErrorIs(t, restore.AddPiece(nil), errClosed)
	require.ErrorIs(t, restore.Finish(lease.Description), errClosed)

	require.NoError(t, copySavepoint(lease, joiner, len(p.latest.segments)))
	require.NoError(t, joiner.Prune(0))
	require.FileExists(t, files.GetPath("LABEL"))
	joiner, err = Open(files, nil)
	require.NoError(t, err)
	p.requireVersion(t, leaseLatest(joiner))
}

func TestGenesisIsWrittenInRuns(t *testing.T) {
	p := newPartition(1, 0)
	store := openStore(t, vfs.NewMem())
	restore, overlapping := store.StartRestore(), store.StartRestore()
	for _, first := range []protocol.ChainID{200, 0, 100} {
		for chain := first; chain < first+100; chain++ {
			p.addCheckpoint(piecestest.DrawSnapshot(p.random, chain), false)
		}
		require.NoError(t, errors.Join(restore.AddSnapshots(p.changes), overlapping.AddSnapshots(p.changes), overlapping.AddSnapshots(p.changes)))
		p.changes = new(Changes)
	}
	description, changes := p.finishVersion()
	for _, pending := range changes.segments {
		require.NoError(t, restore.AddSegment(pending.number, pending.data))
	}
	require.ErrorContains(t, overlapping.Finish(description), "two blocks cover chain")
	require.NoError(t, restore.Finish(description))
	p.requireVersion(t, leaseLatest(store))
}

func TestPieceAboveFullBytesIsCompletedByChain(t *testing.T) {
	p := newPartition(1, 0)
	store := openStore(t, vfs.NewMem())
	for chain := range protocol.ChainID(30) {
		snapshot := piecestest.DrawAccount(p.random, chain, 250)
		for index := range snapshot.Unfinished {
			snapshot.Unfinished[index].Data = make([]byte, protocol.MaxEventBytes)
		}
		p.addCheckpoint(snapshot, false)
	}
	require.NoError(t, store.Save(p.finishVersion()))
	lease := leaseLatest(store)
	data, err := lease.ReadPiece(nil, 0, nil)
	require.NoError(t, err)
	require.LessOrEqual(t, len(data), pieces.MaxBytes)
	data, coveredCount, err := lease.ReadChains(nil, p.latest.chains.ListChains(manifest.AllChains))
	require.NoError(t, err)
	require.LessOrEqual(t, len(data), pieces.MaxBytes)
	require.Equal(t, 8, coveredCount)
	p.requireVersion(t, lease)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	p := newPartition(1, 100)
	store := openStore(t, vfs.NewMem())
	require.Nil(t, store.FindLatest())
	require.NoError(t, p.saveCheckpoints(store, 50))
	require.Nil(t, store.AcquireLease(11))
	lease := leaseLatest(store)
	for _, index := range []int{-1, 1} {
		_, err := lease.ReadPiece(nil, index, nil)
		require.ErrorIs(t, err, storage.ErrNotFound)
		_, err = lease.ReadPart(manifest.Leaf{}, index)
		require.ErrorIs(t, err, storage.ErrNotFound)
	}
	_, _, err := lease.ReadChains(nil, []protocol.ChainID{2, 1})
	require.ErrorContains(t, err, "ascending order")
	description := lease.Description
	description.ManifestRoot.Count += manifest.MaxPieceChains
	require.ErrorContains(t, store.Save(description, new(Changes)), "invalid Merkle proof")
}

func TestPieceThatLacksAChainIsNotServed(t *testing.T) {
	p := newPartition(1, 100)
	store := openStore(t, vfs.NewMem())
	p.addCheckpoint(piecestest.DrawAccount(p.random, 200, 0), false)
	p.changes = new(Changes)
	require.NoError(t, p.saveCheckpoints(store, 50))
	_, err := leaseLatest(store).ReadPiece(nil, 0, nil)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestEntriesLeavesAndIndexOfASmallTableShareNoSector(t *testing.T) {
	p := newPartition(1, 100)
	store := openStore(t, vfs.NewMem())
	require.NoError(t, p.saveCheckpoints(store, 2))
	written := store.chainTables[0]
	offsets := []uint64{written.blocks[0].entries.offset, written.blocks[0].leaves.offset, written.index.offset}
	require.Equal(t, []uint64{0, sectorBytes, 2 * sectorBytes}, offsets)
}
