//go:build unix

package storage

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	chunkBytes        = 4 << 20
	importConcurrency = 8
	recordPageBytes   = 6000
)

type importChunk struct {
	store *PartitionStore
	items []Item
}

func (s *storeBenchmark) generateChunks(totalBytes, itemBytes int, locateItem func(*PartitionStore, protocol.ChainID) Key) (chunks []importChunk) {
	for _, store := range s.partitions {
		items := make([]Item, totalBytes/itemBytes/len(s.partitions))
		for index := range items {
			items[index] = Item{locateItem(store, protocol.ChainID(index)), s.drawBytes(itemBytes)}
		}
		for group := range slices.Chunk(items, chunkBytes/itemBytes) {
			chunks = append(chunks, importChunk{store, group})
		}
	}
	return chunks
}

func (s *storeBenchmark) drawRecordKey(store *PartitionStore, id protocol.ChainID) Key {
	return store.LocatePage(id, chain.MapRecords, s.drawRef(0))
}

func (s *storeBenchmark) generateRecordChunks(totalBytes int) []importChunk {
	return s.generateChunks(totalBytes, recordPageBytes, s.drawRecordKey)
}

func (s *storeBenchmark) importChunks(chunks []importChunk, importItems func(*PartitionStore, []Item) error) {
	var group errgroup.Group
	group.SetLimit(importConcurrency)
	for _, chunk := range chunks {
		group.Go(func() error { return importItems(chunk.store, chunk.items) })
	}
	require.NoError(s, group.Wait())
	require.NoError(s, s.engine.Sync())
}

func writeAsBatch(store *PartitionStore, items []Item) error {
	slices.SortFunc(items, func(a, b Item) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	mutations := make([]Mutation, len(items))
	for index := range items {
		mutations[index] = Mutation{items[index].Key[:], items[index].Data}
	}
	return store.engine.Write(mutations)
}

// BenchmarkRestore imports 0.5 GB of heads and 1.5 GB of record pages.
func BenchmarkRestore(b *testing.B) {
	for _, variant := range []struct {
		name          string
		importItems   func(*PartitionStore, []Item) error
		adjustOptions func(*pebble.Options)
		// headHeightCount above 1 makes the key ranges of the head chunks overlap.
		headHeightCount uint64
	}{
		{"ingestion", (*PartitionStore).Import, keepOptions, 1},
		{"ingestion_overlapping", (*PartitionStore).Import, keepOptions, 300},
		{"batches", writeAsBatch, keepOptions, 1},
		{"batches_wal", writeAsBatch, enableWAL, 1},
	} {
		b.Run(variant.name, func(b *testing.B) {
			s := newStoreBenchmark(b, vfs.Default, variant.adjustOptions)
			chunks := s.generateChunks(benchmarkChains*benchmarkHeadBytes, benchmarkHeadBytes, func(store *PartitionStore, id protocol.ChainID) Key {
				return store.LocateHead(id, protocol.BatchHeight(s.random.Uint64N(variant.headHeightCount)))
			})
			chunks = append(chunks, s.generateRecordChunks(1500*megabyte)...)
			s.resetCounters()
			b.ResetTimer()
			s.importChunks(chunks, variant.importItems)
			s.reportUsage(1, "op")
		})
	}
}

func enableWAL(options *pebble.Options) { options.DisableWAL = false }
