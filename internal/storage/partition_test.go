package storage

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const testChain protocol.ChainID = 7

const testPageCount = 4

func newSavepoint(height protocol.BatchHeight, unsaved ...UnsavedChain) *Savepoint {
	return &Savepoint{&protocol.Certificate{Header: protocol.Header{Height: height, ReplayFrom: 1}, Phase: protocol.PhaseCommit}, unsaved}
}

func openTestPartition(t require.TestingT, engine Engine, faults *fault.Injector) *PartitionStore {
	store, err := NewStore(engine, faults).OpenPartition(0)
	require.NoError(t, err)
	return store
}

// testCheckpoint is a version of a chain and of the manifest. Both consist of the
// pages in the bit set pageSet, so pages often become obsolete and are needed again.
type testCheckpoint struct {
	height  protocol.BatchHeight
	pageSet int
}

func listPages(pageSet int) (pages []merkle.Page, refs []merkle.Ref) {
	for index := range byte(testPageCount) {
		ref := merkle.Ref{Hash: merkle.Hash{index}}
		if pageSet&(1<<index) != 0 {
			pages, refs = append(pages, merkle.Page{Ref: ref, Data: []byte{index}}), append(refs, ref)
		}
	}
	return pages, refs
}

func (c testCheckpoint) buildSave(id protocol.ChainID, previous testCheckpoint) ChainSave {
	save := ChainSave{id, c.height, chain.Snapshot{Head: formatData("head", c.height)}, &protocol.ManifestEntry{BatchHeight: previous.height}}
	added, _ := listPages(c.pageSet &^ previous.pageSet)
	for _, page := range added {
		save.Snapshot.Added = append(save.Snapshot.Added, chain.Page{Ref: page.Ref, Data: page.Data})
	}
	_, removed := listPages(previous.pageSet &^ c.pageSet)
	for _, ref := range removed {
		save.Snapshot.Removed = append(save.Snapshot.Removed, chain.PageRef{Ref: ref})
	}
	return save
}

func (c testCheckpoint) saveTo(store *PartitionStore, previous testCheckpoint) error {
	if _, err := store.SaveChains([]ChainSave{c.buildSave(testChain, previous)}); err != nil {
		return err
	}
	added, _ := listPages(c.pageSet &^ previous.pageSet)
	_, removed := listPages(previous.pageSet &^ c.pageSet)
	return store.SaveSavepoint(newSavepoint(c.height), added, removed)
}

func (c testCheckpoint) listValues(store *PartitionStore) map[Key][]byte {
	values := map[Key][]byte{store.LocateHead(testChain, c.height): formatData("head", c.height)}
	pages, _ := listPages(c.pageSet)
	for _, page := range pages {
		values[store.LocatePage(testChain, chain.MapRecentChannels, page.Ref)], values[store.LocateManifestPage(page.Ref)] = page.Data, page.Data
	}
	return values
}

// requireCompleteSavepoints checks each savepoint of store against history, which is indexed by height.
func requireCompleteSavepoints(t require.TestingT, store *PartitionStore, history []testCheckpoint) (latest protocol.BatchHeight) {
	for _, savepoint := range store.ListSavepoints() {
		latest = savepoint.Height()
		for key, expected := range history[latest].listValues(store) {
			value, err := store.Read(key)
			require.NoError(t, err, "savepoint %d", latest)
			require.Equal(t, expected, value)
		}
	}
	return latest
}

func TestGarbageCollectionKeepsExactlyWhatSavepointsNeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		engine := NewMemoryEngine(nil)
		store, history := openTestPartition(t, engine, nil), []testCheckpoint{{}}
		var latest, durable protocol.BatchHeight
		// After a crash, saveNext repeats the earlier checkpoints, as a replay does.
		saveNext := func(t *rapid.T) {
			if latest++; int(latest) == len(history) {
				history = append(history, testCheckpoint{latest, rapid.IntRange(0, 1<<testPageCount-1).Draw(t, "pageSet")})
			}
			require.NoError(t, history[latest].saveTo(store, history[latest-1]))
		}
		t.Repeat(map[string]func(*rapid.T){
			"save": saveNext,
			"sync": func(t *rapid.T) {
				require.NoError(t, store.Sync())
				durable = latest
			},
			"collect": func(t *rapid.T) {
				require.NoError(t, store.CollectGarbage(protocol.BatchHeight(rapid.IntRange(0, int(durable)).Draw(t, "height"))))
			},
			"crash": func(t *rapid.T) {
				engine = engine.CloneAfterCrash(float64(rapid.IntRange(0, 4).Draw(t, "keptQuarters")) / 4)
				store = openTestPartition(t, engine, nil)
			},
			"": func(t *rapid.T) {
				latest = requireCompleteSavepoints(t, store, history)
				require.GreaterOrEqual(t, latest, durable)
			},
		})
		for finalHeight := len(history); int(latest) < finalHeight; {
			saveNext(t)
		}
		require.NoError(t, store.Sync())
		require.NoError(t, store.CollectGarbage(latest))
		keys, err := store.ListKeys()
		require.NoError(t, err)
		require.ElementsMatch(t, slices.Collect(maps.Keys(history[latest].listValues(store))), keys)
		require.Len(t, engine.values, len(keys)+1, "only one savepoint record may remain")
		require.Empty(t, store.garbage.obsoletePages)
	})
}

func TestFailedSaveAffectsOneChainAndKeepsItsStoredCheckpoint(t *testing.T) {
	for _, appliedFraction := range []float64{0, 1} {
		faults := fault.NewInjector(1)
		store := openTestPartition(t, NewMemoryEngine(nil), faults)
		stored, next := testCheckpoint{1, 0b01}, testCheckpoint{2, 0b10}
		require.NoError(t, stored.saveTo(store, testCheckpoint{}))
		faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(testChain)}, AppliedFraction: appliedFraction})
		failed, err := store.SaveChains([]ChainSave{next.buildSave(testChain, stored), next.buildSave(testChain+1, stored)})
		require.NoError(t, err)
		require.Equal(t, []protocol.ChainID{testChain}, failed)
		_, err = store.Read(store.LocateHead(testChain, 2))
		require.Equal(t, appliedFraction == 1, err == nil)
		_, err = store.Read(store.LocateHead(testChain+1, 2))
		require.NoError(t, err)

		require.NoError(t, store.SaveSavepoint(newSavepoint(2, UnsavedChain{testChain, &protocol.ManifestEntry{BatchHeight: 1}, 2}), nil, nil))
		require.NoError(t, store.CollectGarbage(2))
		requireCompleteSavepoints(t, store, []testCheckpoint{2: stored})

		// Once the chain is saved, the deferred deletions take effect.
		faults.Set(fault.Settings{})
		if appliedFraction == 0 {
			_, err = store.SaveChains([]ChainSave{next.buildSave(testChain, stored)})
			require.NoError(t, err)
		}
		for _, height := range []protocol.BatchHeight{3, 4} {
			require.NoError(t, store.SaveSavepoint(newSavepoint(height), nil, nil))
			require.NoError(t, store.CollectGarbage(height))
		}
		for checkpoint, expected := range map[testCheckpoint]error{stored: ErrNotFound, next: nil} {
			_, err = store.Read(store.LocateHead(testChain, checkpoint.height))
			require.ErrorIs(t, err, expected)
			page := checkpoint.buildSave(testChain, testCheckpoint{}).Snapshot.Added[0]
			_, err = store.Read(store.LocatePage(testChain, page.Kind, page.Ref))
			require.ErrorIs(t, err, expected)
		}
	}
}

func TestRepairFromPlaceholderKeepsIntermediateCheckpoints(t *testing.T) {
	store := openTestPartition(t, NewMemoryEngine(nil), nil)
	first, second := testCheckpoint{1, 0b01}, testCheckpoint{2, 0b10}
	require.NoError(t, store.SaveSavepoint(newSavepoint(3, UnsavedChain{Chain: testChain, ReplayFrom: 1}), nil, nil))
	_, err := store.SaveChains([]ChainSave{first.buildSave(testChain, testCheckpoint{}), second.buildSave(testChain, first)})
	require.NoError(t, err)
	require.NoError(t, store.CollectGarbage(3))
	_, err = store.Read(store.LocateHead(testChain, first.height))
	require.NoError(t, err)
}

func TestImportCancelsPendingDeletion(t *testing.T) {
	engine := NewMemoryEngine(nil)
	store := openTestPartition(t, engine, nil)
	require.NoError(t, testCheckpoint{2, 0b10}.saveTo(store, testCheckpoint{1, 0b01}))
	key := store.LocatePage(testChain, chain.MapRecentChannels, merkle.Ref{})
	require.NoError(t, store.Import([]Item{{key, []byte{0}}}))
	store = openTestPartition(t, engine, nil)
	require.NoError(t, store.CollectGarbage(2))
	_, err := store.Read(key)
	require.NoError(t, err)
}

func TestRestoreMayReuseObsoletePages(t *testing.T) {
	engine := NewMemoryEngine(nil)
	store := openTestPartition(t, engine, nil)
	history := []testCheckpoint{{}, {1, 0b01}, {2, 0b10}, {3, 0b01}}
	require.NoError(t, history[1].saveTo(store, history[0]))
	require.NoError(t, history[2].saveTo(store, history[1]))
	require.NoError(t, store.Import([]Item{{store.LocateHead(testChain, 3), formatData("head", 3)}}))
	require.NoError(t, store.CommitRestore(newSavepoint(3), []Key{store.LocateHead(testChain, 2)}))

	store = openTestPartition(t, engine.CloneAfterCrash(0), nil)
	require.Len(t, store.ListSavepoints(), 1)
	require.NoError(t, store.CollectGarbage(3))
	require.EqualValues(t, 3, requireCompleteSavepoints(t, store, history))
	_, err := store.Read(store.LocateHead(testChain, 2))
	require.ErrorIs(t, err, ErrNotFound)
}

func FuzzDecodeStoreRecords(f *testing.F) {
	f.Add(codec.Encode(newSavepoint(9, UnsavedChain{testChain, &protocol.ManifestEntry{BatchHeight: 1}, 2})))
	f.Add(codec.Encode(&garbageList{3, []garbageEntry{{Key{1}, true}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if savepoint, err := decodeValue[Savepoint](nil, data); err == nil {
			require.Equal(t, data, codec.Encode(savepoint))
		}
		if list, err := decodeValue[garbageList](nil, data); err == nil {
			require.Equal(t, data, codec.Encode(list))
		}
	})
}
