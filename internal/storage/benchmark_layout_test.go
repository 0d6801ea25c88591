//go:build unix

package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// BenchmarkLayout compares one key per page with one key per map entry, for
// restoring 2 million entries and for changing random ones. The flat layout
// overwrites in place, so it is not charged for keeping the versions of savepoints.
func BenchmarkLayout(b *testing.B) {
	const entryCount, entryBytes, updateCount, updatesPerWrite = 2_000_000, 40, 200_000, 1000
	for _, layout := range []struct {
		name          string
		entriesPerKey int
	}{{"pages", 25}, {"flat", 1}} {
		b.Run(layout.name, func(b *testing.B) {
			s, valueBytes := newStoreBenchmark(b, vfs.NewMem(), keepOptions), layout.entriesPerKey*entryBytes
			var keys []Key
			chunks := s.generateChunks(entryCount*entryBytes, valueBytes, func(store *PartitionStore, id protocol.ChainID) Key {
				keys = append(keys, store.LocatePage(id, chain.MapRecentChannels, merkle.Ref{}))
				return keys[len(keys)-1]
			})
			s.ResetTimer()
			s.resetCounters()
			s.importChunks(chunks, (*PartitionStore).Import)
			s.reportUsage(1, "restore")

			s.resetCounters()
			for range updateCount / updatesPerWrite {
				var mutations []Mutation
				for range updatesPerWrite {
					stored := &keys[s.random.IntN(len(keys))]
					oldKey, newKey := *stored, *stored
					if layout.entriesPerKey > 1 {
						copy(newKey[len(newKey)-26:], s.drawBytes(26))
						mutations, *stored = append(mutations, Mutation{Key: oldKey[:]}), newKey
					}
					mutations = append(mutations, Mutation{newKey[:], s.drawBytes(valueBytes)})
				}
				require.NoError(b, s.engine.Write(mutations))
			}
			require.NoError(b, s.engine.Sync())
			s.reportUsage(1, "updates")
		})
	}
}

// BenchmarkLog appends batches of 100 KB with fsync, and reads them with no cached index.
func BenchmarkLog(b *testing.B) {
	log, _, err := OpenLog(vfs.Default, b.TempDir(), DefaultOptions().SegmentBytes, nil)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	body := make([]byte, 100_000)
	appendBatch := func() {
		_, last := log.Bounds()
		entries := newBatchEntries(last + 1)
		entries[0].Data = body
		require.NoError(b, log.Append(entries))
	}
	const readableCount = 320
	for range readableCount + 100 {
		appendBatch()
	}
	b.Run("append", func(b *testing.B) {
		for b.Loop() {
			appendBatch()
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			log.indexes.Purge()
			_, _, err := log.ReadBatch(1 + rand.N[protocol.BatchHeight](readableCount))
			require.NoError(b, err)
		}
	})
}
