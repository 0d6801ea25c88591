package savepoint

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/hugepage"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The benchmarks run a partition through saveCount savepoints, and report the CPU time of each phase.
// Run them with -benchtime=1x. The larger scale needs 4 GB of disk space.
const (
	saveCount   = 40
	workerCount = 4
)

// workload draws snapshots, half of which have one message.
type workload struct {
	*testing.B
	random             *rand.Rand
	chains             []protocol.ChainID
	checkpointsPerSave int
	tree               manifest.Tree
	// phaseTimes is the CPU time of each phase.
	phaseTimes map[string]time.Duration
}

func runAtBothScales(b *testing.B, benchmark func(*workload)) {
	require.NoError(b, hugepage.AdviseHeap(8<<30))
	runScale := func(name string, drawCount int, idLimit uint64, checkpointsPerSave int) {
		b.Run(name, func(b *testing.B) {
			w := &workload{B: b, random: rand.New(rand.NewPCG(1, 0)), checkpointsPerSave: checkpointsPerSave}
			w.phaseTimes = map[string]time.Duration{}
			for range drawCount {
				w.chains = append(w.chains, protocol.ChainID(w.random.Uint64N(idLimit)))
			}
			slices.Sort(w.chains)
			w.chains = slices.Compact(w.chains)
			benchmark(w)
		})
	}
	runScale("chains=42k", 46_000, 250_000, 7_000)
	runScale("chains=8M", 8_000_000, 1<<64-1, 83_000)
}

func (w *workload) measurePhase(name string, run func() error) {
	start := cputime.MeasureProcess()
	require.NoError(w, run())
	w.phaseTimes[name] += cputime.MeasureProcess() - start
}

func (w *workload) reportPhases(unit string, unitCount int, names ...string) {
	for _, name := range names {
		w.ReportMetric(float64(w.phaseTimes[name])/float64(unitCount), name+"-ns/"+unit)
	}
}

// addSnapshots checkpoints chains, which must be in ascending order.
func (w *workload) addSnapshots(changes *Changes, chains []protocol.ChainID) {
	var snapshots []*v4.Snapshot
	var leaves []manifest.Leaf
	for _, chain := range chains {
		snapshots = append(snapshots, piecestest.DrawAccount(w.random, chain, w.random.IntN(2)))
		leaves = append(leaves, piecestest.ComputeLeaf(snapshots[len(snapshots)-1]))
	}
	var update manifest.Update
	update.Compute(&w.tree, leaves)
	w.tree.Commit(&update)
	w.measurePhase("add", func() error {
		for index, snapshot := range snapshots {
			changes.AddSnapshot(snapshot, leaves[index].Hash)
		}
		return nil
	})
}

func (w *workload) drawGenesis(addRun func(*Changes) error) {
	for chains := range slices.Chunk(w.chains, 50_000) {
		changes := new(Changes)
		w.addSnapshots(changes, chains)
		w.measurePhase("import", func() error { return addRun(changes) })
	}
	w.reportPhases("chain", len(w.chains), "import")
	clear(w.phaseTimes)
}

func (w *workload) drawChanges() *Changes {
	changes := new(Changes)
	for range w.checkpointsPerSave / 1000 {
		chains := make([]protocol.ChainID, 1000)
		for index := range chains {
			chains[index] = w.chains[w.random.IntN(len(w.chains))]
		}
		slices.Sort(chains)
		w.addSnapshots(changes, slices.Compact(chains))
	}
	return changes
}

func (w *workload) describeSavepoint(height int) Description {
	return Description{Height: protocol.BatchHeight(height), ManifestRoot: w.tree.Root(), OutlineProof: w.tree.ProveOutline()}
}

func (w *workload) openStore() *Store {
	store, err := Open(storage.Files{FS: vfs.Default, Path: w.TempDir()}, nil)
	require.NoError(w, err)
	return store
}

// forEachPiece measures a phase that runs on workerCount goroutines, each with its own buffer.
func (w *workload) forEachPiece(phase string, lease *Lease, run func(index int, buffer []byte) error) {
	start := time.Now()
	w.measurePhase(phase, func() error {
		var group errgroup.Group
		for worker := range workerCount {
			group.Go(func() (err error) {
				buffer := make([]byte, 0, pieces.MaxBytes)
				for index := worker; index < len(lease.Outline.Pieces) && err == nil; index += workerCount {
					err = run(index, buffer)
				}
				return err
			})
		}
		return group.Wait()
	})
	w.ReportMetric(time.Since(start).Seconds(), phase+"-wall-s")
	w.reportPhases("chain", len(w.chains), phase)
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first one only moves pooled objects to their victim caches.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// measureReads serves the latest savepoint, starts from it, and copies it to a joiner, which includes serving.
func (w *workload) measureReads(store *Store) {
	lease := leaseLatest(store)
	defer lease.Release()
	sizes := make([]int, len(lease.Outline.Pieces))
	w.forEachPiece("serve", lease, func(index int, buffer []byte) error {
		data, err := lease.ReadPiece(buffer, index, nil)
		sizes[index] = len(data)
		return err
	})
	totalBytes := 0
	for _, size := range sizes {
		totalBytes += size
	}
	w.ReportMetric(float64(totalBytes)/float64(len(w.chains)), "sent-B/chain")
	w.ReportMetric(float64(totalBytes/len(sizes)), "B/piece")
	w.ReportMetric(float64(len(lease.chainTables)), "tables")

	heapBytes := measureHeap()
	loader := pieces.NewLoader(lease.Outline, func(rows.Slot, *v4.Snapshot) {})
	w.forEachPiece("start", lease, func(index int, _ []byte) error { return lease.LoadPiece(loader, index) })
	w.ReportMetric((measureHeap()-heapBytes)/float64(len(w.chains)), "heap-B/chain")
	result, err := loader.Finish()
	require.NoError(w, err)
	require.Empty(w, result.Missing)
	measureHeap()

	restore := w.openStore().StartRestore()
	loader = pieces.NewLoader(lease.Outline, func(rows.Slot, *v4.Snapshot) {})
	w.forEachPiece("join", lease, func(index int, buffer []byte) error {
		data, err := lease.ReadPiece(buffer, index, nil)
		if err != nil {
			return err
		}
		return loader.AddPiece(index, data, restore)
	})
	restore.Abort()
	require.NoError(w, restore.store.Prune(0))
}

func BenchmarkSavepoints(b *testing.B) {
	runAtBothScales(b, func(w *workload) {
		store := w.openStore()
		restore := store.StartRestore()
		w.drawGenesis(restore.AddSnapshots)
		require.NoError(w, restore.Finish(w.describeSavepoint(0)))
		hasRead, writtenBytes := false, uint64(0)
		for height := 1; height <= saveCount; height++ {
			changes, description := w.drawChanges(), w.describeSavepoint(height)
			w.measurePhase("save", func() error { return store.Save(description, changes) })
			w.measurePhase("save", func() error { return store.Prune(description.Height) })
			writtenBytes += store.chainTables[len(store.chainTables)-1].index.getEnd()
			inputs := selectMerge(store.chainTables)
			if len(inputs) == len(store.chainTables) && !hasRead { // Reads cost most just before a merge of the base.
				w.measureReads(store)
				hasRead = true
			}
			if inputs != nil {
				w.measurePhase("merge", func() error { return store.Merge(nil) })
				writtenBytes += store.chainTables[len(store.chainTables)-1].index.getEnd()
			}
		}
		w.reportPhases("checkpoint", saveCount*w.checkpointsPerSave, "add", "save", "merge")
		w.ReportMetric(float64(writtenBytes)/float64(saveCount*w.checkpointsPerSave), "written-B/checkpoint")
	})
}

// BenchmarkLargeRecord saves and loads one chain with 2 million unfinished messages.
func BenchmarkLargeRecord(b *testing.B) {
	const messageCount = 2_000_000
	w := &workload{B: b, phaseTimes: map[string]time.Duration{}}
	snapshot := piecestest.DrawAccount(rand.New(rand.NewPCG(1, 0)), 1, messageCount)
	leaf := piecestest.ComputeLeaf(snapshot)
	w.tree = *manifest.Build([]manifest.Leaf{leaf})
	store, changes := w.openStore(), new(Changes)
	w.measurePhase("add", func() error {
		changes.AddSnapshot(snapshot, leaf.Hash)
		return nil
	})
	w.measurePhase("save", func() error { return store.Save(w.describeSavepoint(0), changes) })
	loadedCount := 0
	loader := pieces.NewLoader(store.FindLatest().Outline, func(_ rows.Slot, loaded *v4.Snapshot) { loadedCount = len(loaded.Unfinished) })
	w.measurePhase("start", func() error { return leaseLatest(store).LoadPiece(loader, 0) })
	require.Equal(b, messageCount, loadedCount)
	w.reportPhases("message", messageCount, "add", "save", "start")
}

// BenchmarkPebble keeps the same entries in ingested tables of the checkpoint store, without leases.
func BenchmarkPebble(b *testing.B) {
	runAtBothScales(b, func(w *workload) {
		engine, err := storage.OpenPebbleEngine(vfs.Default, w.TempDir(), slog.New(slog.DiscardHandler))
		require.NoError(w, err)
		defer func() { require.NoError(w, engine.Close()) }()
		ingestChanges := func(changes *Changes) error {
			var mutations []storage.Mutation
			memory := make([]byte, 0, len(changes.pages)*entriesPerPage*200)
			for _, entry := range changes.sortEntries() {
				start := len(memory)
				memory = binary.BigEndian.AppendUint64(append(memory, 10), uint64(entry.Chain))
				memory = append(append(memory, entry.Hash[:]...), entry.Encoded...)
				mutations = append(mutations, storage.Mutation{Key: memory[start : start+9], Value: memory[start+9:]})
			}
			return engine.Ingest(mutations)
		}
		w.drawGenesis(ingestChanges)
		var saves []*Changes
		for range saveCount {
			saves = append(saves, w.drawChanges())
		}
		w.measurePhase("save+compact", func() error {
			for _, changes := range saves {
				require.NoError(w, ingestChanges(changes))
				waitUntilIdle()
			}
			return nil
		})
		w.reportPhases("checkpoint", saveCount*w.checkpointsPerSave, "save+compact")
		w.measurePhase("serve", func() error {
			buffer := make([]byte, 0, pieces.MaxBytes)
			return engine.Scan([]byte{10}, func(_, value []byte) error {
				buffer = append(buffer[:len(buffer)%(1<<20)], value[32:]...)
				return nil
			})
		})
		w.reportPhases("chain", len(w.chains), "serve")
	})
}

// waitUntilIdle returns once background compactions use less than 1% of a core.
func waitUntilIdle() {
	const period = 200 * time.Millisecond
	for isBusy := true; isBusy; {
		start := cputime.MeasureProcess()
		time.Sleep(period)
		isBusy = cputime.MeasureProcess()-start > period/100
	}
}
