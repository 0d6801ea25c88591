//go:build unix

package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// The save workload writes 7,000 heads and 10,500 pages, 24.5 MB, per simulated second.
const (
	batchesPerSecond = 10
	savesPerBatch    = 7000 / batchesPerSecond / benchmarkPartitions
	smallPageBytes   = 1000
	savepointBatches = 5 * batchesPerSecond
	warmupSeconds    = 50
	measuredSeconds  = 70
)

func setLevel0Depth(sublevelCount int) func(*pebble.Options) {
	return func(options *pebble.Options) { options.L0CompactionThreshold = 2 * sublevelCount }
}

// separateValues writes the least, but Pebble 2.1.7 panics on a corrupt blob file.
func separateValues(options *pebble.Options) {
	setLevel0Depth(4)(options)
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: 2 * time.Minute, TargetGarbageRatio: 0.3,
		}
	}
}

// BenchmarkSaves compares Pebble options under steady checkpoints beside 2 GB of records.
// Its file system is in memory, so its CPU time excludes the kernel.
func BenchmarkSaves(b *testing.B) {
	for _, variant := range []struct {
		name          string
		adjustOptions func(*pebble.Options)
	}{
		{"default", keepOptions},
		{"depth_4", setLevel0Depth(4)},
		{"depth_16", setLevel0Depth(16)},
		{"small_cache", func(options *pebble.Options) { options.CacheSize = memTableBytes }},
		{"unsplit_tables", func(options *pebble.Options) { options.Experimental.SpanPolicyFunc = nil }},
		{"value_separation", separateValues},
		{"wal", enableWAL},
	} {
		b.Run(variant.name, func(b *testing.B) {
			workload := saveWorkload{storeBenchmark: newStoreBenchmark(b, vfs.NewMem(), variant.adjustOptions), chains: make([]savedChain, benchmarkChains)}
			workload.importChunks(workload.generateRecordChunks(2000*megabyte), (*PartitionStore).Import)
			workload.runSeconds(warmupSeconds)
			workload.resetCounters()
			b.ResetTimer()
			workload.runSeconds(measuredSeconds)
			workload.reportUsage(measuredSeconds, "s")
			b.ReportMetric(float64(workload.peakDiskBytes)/megabyte, "peak-disk-MB")
			workload.reportReadCost("head-read", func() Key {
				id := workload.random.IntN(benchmarkChains)
				return workload.partitions[id%benchmarkPartitions].LocateHead(protocol.ChainID(id), workload.chains[id].entry.BatchHeight)
			})
			workload.reportReadCost("page-read", func() Key {
				id := workload.random.IntN(benchmarkChains)
				return workload.partitions[id%benchmarkPartitions].LocatePage(protocol.ChainID(id), chain.MapRecentChannels, workload.chains[id].pages[0])
			})
		})
	}
}

type savedChain struct {
	entry *protocol.ManifestEntry
	pages [2]merkle.Ref
}

type saveWorkload struct {
	*storeBenchmark
	chains []savedChain
	// dueOrder holds the indexes, within a partition, of the next chains to save.
	dueOrder      []int
	height        protocol.BatchHeight
	peakDiskBytes uint64
}

func (w *saveWorkload) runSeconds(seconds int) {
	for range seconds {
		for range batchesPerSecond {
			w.saveBatch()
		}
		w.peakDiskBytes = max(w.peakDiskBytes, w.engine.database.Metrics().DiskSpaceUsage())
		w.waitForCompactions()
	}
}

func (w *saveWorkload) saveBatch() {
	w.height++
	if len(w.dueOrder) < savesPerBatch {
		w.dueOrder = append(w.dueOrder, w.random.Perm(benchmarkChains/benchmarkPartitions)...)
	}
	for partition, store := range w.partitions {
		saves := make([]ChainSave, savesPerBatch)
		for index := range saves {
			saves[index] = w.generateSave(w.dueOrder[index]*benchmarkPartitions + partition)
		}
		_, err := store.SaveChains(saves)
		require.NoError(w, err)
		if int(w.height)%savepointBatches == partition*savepointBatches/benchmarkPartitions {
			require.NoError(w, store.SaveSavepoint(newSavepoint(w.height), nil, nil))
			require.NoError(w, store.Sync())
			require.NoError(w, store.CollectGarbage(max(w.height, savepointBatches)-savepointBatches))
		}
	}
	w.dueOrder = w.dueOrder[savesPerBatch:]
}

func (w *saveWorkload) generateSave(id int) ChainSave {
	saved := &w.chains[id]
	save := ChainSave{Chain: protocol.ChainID(id), BatchHeight: w.height, Previous: saved.entry}
	save.Snapshot.Head, saved.entry = w.drawBytes(benchmarkHeadBytes), &protocol.ManifestEntry{BatchHeight: w.height}
	for index, previous := range saved.pages[:1+id/benchmarkPartitions%2] {
		if !previous.IsZero() {
			save.Snapshot.Removed = append(save.Snapshot.Removed, chain.PageRef{Ref: previous})
		}
		saved.pages[index] = w.drawRef(index)
		save.Snapshot.Added = append(save.Snapshot.Added, chain.Page{Ref: saved.pages[index], Data: w.drawBytes(smallPageBytes)})
	}
	return save
}
