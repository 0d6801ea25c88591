package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const testStorePath = "/store"

var discardLogger = slog.New(slog.DiscardHandler)

func openTestEngine(t require.TestingT, files vfs.FS) Engine {
	engine, err := OpenPebbleEngine(files, testStorePath, discardLogger)
	require.NoError(t, err)
	return engine
}

func newMutation(key, value string) Mutation { return Mutation{[]byte(key), []byte(value)} }

func listEntries(engine Engine, prefix string) (entries []string, err error) {
	err = engine.Scan([]byte(prefix), func(key, value []byte) error {
		entries = append(entries, string(key)+"="+string(value))
		return nil
	})
	return entries, err
}

func TestEnginesFollowTheSameContract(t *testing.T) {
	for name, engine := range map[string]Engine{"memory": NewMemoryEngine(nil), "pebble": openTestEngine(t, vfs.NewMem())} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, engine.Write([]Mutation{
				newMutation("a", "1"), newMutation("b1", "2"), newMutation("b2", "3"), {Key: []byte("b1")}, {Key: []byte("b3")}, newMutation("c", "4"),
			}))
			require.NoError(t, engine.Ingest([]Mutation{newMutation("b2", "5"), newMutation("b3", "6"), newMutation("b\xff\xff", "7")}))
			for prefix, expected := range map[string][]string{"b": {"b2=5", "b3=6", "b\xff\xff=7"}, "b\xff": {"b\xff\xff=7"}, "\xff": nil} {
				entries, err := listEntries(engine, prefix)
				require.NoError(t, err)
				require.Equal(t, expected, entries)
			}
			_, err := engine.Get([]byte("b1"))
			require.ErrorIs(t, err, ErrNotFound)

			require.NoError(t, engine.DeleteRanges([]KeyRange{{[]byte("a"), []byte("b3")}, computePrefixRange([]byte("b\xff"))}))
			require.NoError(t, engine.Ingest([]Mutation{newMutation("b1", "8")}))
			entries, err := listEntries(engine, "")
			require.NoError(t, err)
			require.Equal(t, []string{"b1=8", "b3=6", "c=4"}, entries)
			require.NoError(t, engine.Close())
		})
	}
}

func requireEveryCallFails(t *testing.T, engine Engine, expected error) {
	mutations := []Mutation{newMutation("key", "value")}
	_, getErr := engine.Get([]byte("key"))
	_, scanErr := listEntries(engine, "")
	for _, err := range []error{engine.Err(), getErr, scanErr, engine.Write(mutations), engine.Ingest(mutations), engine.DeleteRanges(nil), engine.Sync()} {
		require.ErrorIs(t, err, expected)
	}
	require.NoError(t, engine.Close())
}

func TestPebbleWriteFailureIsPermanentAndBlocksNoCaller(t *testing.T) {
	for name, test := range map[string]struct {
		settings fault.Settings
		expected error
	}{
		"disk full":   {fault.Settings{DiskFull: true}, syscall.ENOSPC},
		"write error": {fault.Settings{FileSystem: fault.FileSystemSettings{WriteError: 1}}, syscall.EIO},
		"short write": {fault.Settings{FileSystem: fault.FileSystemSettings{ShortWrite: 1}}, syscall.ENOSPC},
		"sync error":  {fault.Settings{FileSystem: fault.FileSystemSettings{SyncError: 1}}, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			files, faults := vfs.NewMem(), fault.NewInjector(1)
			engine := openTestEngine(t, InjectFaults(files, faults))
			require.NoError(t, errors.Join(engine.Write([]Mutation{newMutation("key", "durable")}), engine.Sync()))
			faults.Set(test.settings)
			require.ErrorIs(t, errors.Join(engine.Write([]Mutation{newMutation("key", "lost")}), engine.Sync()), test.expected)
			faults.Set(fault.Settings{})
			requireEveryCallFails(t, engine, test.expected)

			engine = openTestEngine(t, files)
			entries, err := listEntries(engine, "")
			require.NoError(t, err)
			require.Equal(t, []string{"key=durable"}, entries)
			require.NoError(t, engine.Close())
			requireEveryCallFails(t, engine, fs.ErrClosed)
		})
	}
}

func TestPebbleStoreRecoversFromFailureOfEachCall(t *testing.T) {
	history := []testCheckpoint{{}, {1, 0b0011}, {2, 0b0110}, {3, 0b1001}}
	var durable protocol.BatchHeight
	restore := func(store *PartitionStore) error {
		var mutations []Mutation
		for key, value := range history[1].listValues(store) {
			mutations = append(mutations, Mutation{key[:], value})
		}
		slices.SortFunc(mutations, func(a, b Mutation) int { return bytes.Compare(a.Key, b.Key) })
		return errors.Join(store.engine.Ingest(mutations), store.CommitRestore(newSavepoint(1), nil))
	}
	saveNext := func(store *PartitionStore) error {
		return errors.Join(history[durable+1].saveTo(store, history[durable]), store.CollectGarbage(durable), store.Sync())
	}
	failEachCall(t, func(files vfs.FS) {
		durable = 0
		for _, runStep := range []func(*PartitionStore) error{restore, saveNext, saveNext} {
			engine, err := OpenPebbleEngine(files, testStorePath, discardLogger)
			if err != nil {
				return
			}
			store, err := NewStore(engine, nil).OpenPartition(0)
			if err == nil {
				err = runStep(store)
			}
			if errors.Join(err, engine.Close()) != nil {
				return
			}
			durable++
		}
	}, func(files vfs.FS) {
		engine := openTestEngine(t, files)
		require.GreaterOrEqual(t, requireCompleteSavepoints(t, openTestPartition(t, engine, nil), history), durable)
		require.NoError(t, engine.Close())
	})
}

func TestLargeImportRecoversFromFailureOfEachCall(t *testing.T) {
	value := bytes.Repeat([]byte{1}, minIngestBytes)
	var isAcknowledged bool
	failEachCall(t, func(files vfs.FS) {
		isAcknowledged = false
		engine, err := OpenPebbleEngine(files, testStorePath, discardLogger)
		if err != nil {
			return
		}
		store, err := NewStore(engine, nil).OpenPartition(0)
		isAcknowledged = err == nil && store.Import([]Item{{store.LocateHead(testChain, 1), value}}) == nil &&
			store.CommitRestore(newSavepoint(1), nil) == nil
		_ = engine.Close() // The failed call can be one of Close.
	}, func(files vfs.FS) {
		engine := openTestEngine(t, files)
		if store := openTestPartition(t, engine, nil); isAcknowledged || len(store.ListSavepoints()) > 0 {
			require.Len(t, store.ListSavepoints(), 1)
			stored, err := store.Read(store.LocateHead(testChain, 1))
			require.NoError(t, err)
			require.Equal(t, value, stored)
		}
		require.NoError(t, engine.Close())
	})
}

func TestPowerLossDuringOpenKeepsStore(t *testing.T) {
	files := vfs.NewCrashableMem()
	engine := openTestEngine(t, files)
	require.NoError(t, errors.Join(engine.Write([]Mutation{newMutation("key", "durable")}), engine.Sync(), engine.Close()))
	var crashedDisks []vfs.FS
	engine = openTestEngine(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		for seed := uint64(0); call.Kind == errorfs.OpFileSync && seed < 24; seed++ {
			crashedDisks = append(crashedDisks, cloneAfterCrash(files, 50, seed))
		}
		return nil
	})))
	require.NoError(t, engine.Close())
	for _, crashed := range crashedDisks {
		engine := openTestEngine(t, crashed)
		_, err := engine.Get([]byte("key"))
		require.NoError(t, errors.Join(err, engine.Close()))
	}
}

func TestDamagedPebbleFileNeverYieldsWrongDataOrPreventsOpening(t *testing.T) {
	original := vfs.NewCrashableMem()
	engine := openTestEngine(t, original)
	value := string(make([]byte, 4000))
	require.NoError(t, errors.Join(engine.Write([]Mutation{newMutation("key", value)}), engine.Sync(), engine.Close()))
	names, err := original.List(testStorePath)
	require.NoError(t, err)
	detectedCount := 0
	for _, name := range names {
		path := original.PathJoin(testStorePath, name)
		content, err := readFile(original, path)
		if err != nil || len(content) == 0 {
			continue
		}
		variants := [][]byte{nil, content[:len(content)/2]}
		for offset := len(content) - 1; offset >= 0; offset -= 1 + len(content)/40 {
			variants = append(variants, flipBit(content, offset))
		}
		for index, damaged := range variants {
			files := cloneAfterCrash(original, 0, 0)
			writeTestFile(t, files, path, damaged)
			if damaged == nil {
				require.NoError(t, files.Remove(path))
			}
			engine := openTestEngine(t, files)
			entries, err := listEntries(engine, "")
			if err != nil {
				detectedCount++
				require.ErrorIs(t, err, ErrCorrupt, "variant %d of %s", index, name)
				engine = openTestEngine(t, cloneAfterCrash(files, 0, 0))
				entries, err = listEntries(engine, "")
				require.NoError(t, err)
			}
			require.Subset(t, []string{"key=" + value}, entries)
			require.NoError(t, engine.Close())
		}
	}
	require.Positive(t, detectedCount)
}
