package history

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// generateBatch returns a batch in which each of chainCount chains may have a block.
// Three consecutive batches share a timestamp.
func generateBatch(height protocol.BatchHeight, chainCount int) *protocol.CertifiedBatch {
	random := rand.New(rand.NewPCG(uint64(height), 0))
	header := protocol.Header{Height: height, Timestamp: protocol.Timestamp(1 + height/3)}
	batch := &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: &protocol.Body{}}
	drawMessages := func() []protocol.Message {
		messages := make([]protocol.Message, random.IntN(3))
		for index := range messages {
			messages[index] = protocol.Message{Kind: protocol.MessageCredit, Amount: protocol.Amount(random.IntN(1000)), Data: []byte("invoice")}
			binary.BigEndian.PutUint64(messages[index].OperationID[8:], random.Uint64())
		}
		return messages
	}
	for id := range protocol.ChainID(chainCount) {
		block := protocol.Block{Chain: id, PreviousBatch: findLatestBatch(id, height-1)}
		switch {
		case findLatestBatch(id, height) != height:
		case random.IntN(8) == 0:
			batch.Body.Checkpoints = append(batch.Body.Checkpoints, block)
		default:
			block.Consumed, block.Outgoing, block.Operations = drawMessages(), drawMessages(), make([]protocol.ExecutedOperation, random.IntN(8)/7)
			batch.Body.Blocks = append(batch.Body.Blocks, block)
		}
	}
	return batch
}

// findLatestBatch returns the last generated batch up to height with a block of chain id, or 0.
func findLatestBatch(id protocol.ChainID, height protocol.BatchHeight) protocol.BatchHeight {
	for height > 0 && rand.NewPCG(uint64(height), uint64(id)).Uint64()%4 == 0 {
		height--
	}
	return height
}

func newTestReader(index *Index, lastHeight protocol.BatchHeight, chainCount int) *Reader {
	return &Reader{
		Index: index, Readable: protocol.NewBatchRanges(1, lastHeight), LastHeight: lastHeight, ReportProgress: func() error { return nil },
		ReadTimestamp: func(height protocol.BatchHeight) (protocol.Timestamp, error) {
			return generateBatch(height, 0).Certificate.Header.Timestamp, nil
		},
		ReadBatch: func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			return generateBatch(height, chainCount), nil
		},
	}
}

// extendIndex opens the index in engine and adds the batches up to lastHeight.
func extendIndex(t testing.TB, engine storage.Engine, lastHeight protocol.BatchHeight, chainCount int) *Index {
	index, err := OpenIndex(engine, 0)
	require.NoError(t, err)
	for index.NextHeight() <= lastHeight {
		require.NoError(t, index.AddBatch(generateBatch(index.NextHeight(), chainCount)))
	}
	return index
}

func TestReaderAgreesWithAFullScan(t *testing.T) {
	const batchCount, chainCount = 3*maxWindowBatches + 100, 2
	engine := storage.NewMemoryEngine(nil)
	extendIndex(t, engine, batchCount/2, chainCount) // A restart loses the open window.
	index := extendIndex(t, engine, batchCount, chainCount)
	var entries []Entry
	for height := protocol.BatchHeight(1); height <= batchCount; height++ {
		if batch := generateBatch(height, chainCount); len(batch.Body.Blocks) > 0 && batch.Body.Blocks[0].Chain == 0 {
			visitBlockEntries(&batch.Certificate.Header, &batch.Body.Blocks[0], &Entry{}, func(entry *Entry) bool { entries = append(entries, *entry); return true })
		}
	}
	nearBoundary := rapid.Custom(func(t *rapid.T) int {
		return max(1, rapid.IntRange(0, 3).Draw(t, "window")*maxWindowBatches+rapid.IntRange(-6, 6).Draw(t, "offset"))
	})
	heights := rapid.OneOf(nearBoundary, rapid.IntRange(1, batchCount))
	rapid.Check(t, func(t *rapid.T) {
		reader := newTestReader(nil, protocol.BatchHeight(heights.Draw(t, "last")), chainCount)
		if rapid.Bool().Draw(t, "indexed") {
			reader.Index = index
		}
		from, to := protocol.Timestamp(heights.Draw(t, "from")/3), protocol.Timestamp(heights.Draw(t, "to")/3)
		var expected, actual []Entry
		var expectedSum protocol.Amount
		for _, entry := range entries {
			if entry.Timestamp >= from && entry.BatchHeight <= reader.LastHeight {
				if expectedSum += entry.ComputeBalanceChange(); entry.Timestamp < to {
					expected = append(expected, entry)
				}
			}
		}
		require.NoError(t, reader.VisitEntries(0, from, to, func(entry *Entry) bool { actual = append(actual, *entry); return true }))
		require.Equal(t, expected, actual)
		statement, err := reader.OpenStatement(0, findLatestBatch(0, reader.LastHeight), from)
		require.NoError(t, err)
		require.Equal(t, expectedSum, statement.BalanceChange)
		actual = nil
		require.NoError(t, statement.VisitEntries(to, func(entry *Entry) bool { actual = append(actual, *entry); return true }))
		require.Equal(t, expected, actual)
	})
}

func TestIndexOfFormatVersion1IsRebuilt(t *testing.T) {
	engine, windowKey := storage.NewMemoryEngine(nil), []byte{1, 0, 0, 0, 0, 0, 0}
	require.NoError(t, engine.Ingest([]storage.Mutation{
		{Key: windowKey, Value: codec.Encode(&window{maxWindowBatches, 1 + maxWindowBatches/3})},
		{Key: binary.BigEndian.AppendUint64(windowKey, 0), Value: (&Entry{Timestamp: 1, Direction: Executed}).AppendTo(make([]byte, 8))},
	}))
	require.EqualValues(t, 1, extendIndex(t, engine, 0, 1).NextHeight())
	listEntries := func(index *Index) (entries []Entry) {
		addEntry := func(entry *Entry) bool { entries = append(entries, *entry); return true }
		require.NoError(t, newTestReader(index, maxWindowBatches, 1).VisitEntries(0, 0, maxWindowBatches, addEntry))
		return entries
	}
	require.Equal(t, listEntries(nil), listEntries(extendIndex(t, engine, maxWindowBatches, 1)))
}

type countingEngine struct {
	storage.Engine
	readBytes int
}

func (e *countingEngine) Get(key []byte) ([]byte, error) {
	value, err := e.Engine.Get(key)
	e.readBytes += len(value)
	return value, err
}

func TestShortPeriodOfABusyChainReadsOnlyItsParts(t *testing.T) {
	const creditsPerBatch = 50
	engine := &countingEngine{Engine: storage.NewMemoryEngine(nil)}
	index := extendIndex(t, engine, 0, 0)
	body := &protocol.Body{Blocks: []protocol.Block{{Consumed: slices.Repeat([]protocol.Message{{Kind: protocol.MessageCredit}}, creditsPerBatch)}}}
	for height := protocol.BatchHeight(1); height <= maxWindowBatches; height++ {
		header := protocol.Header{Height: height, Timestamp: protocol.Timestamp(height)}
		require.NoError(t, index.AddBatch(&protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body}))
	}
	reader := newTestReader(index, maxWindowBatches, 0)
	for from := protocol.Timestamp(1); from <= maxWindowBatches; from++ {
		entryCount := 0
		engine.readBytes = 0
		require.NoError(t, reader.VisitEntries(0, from, from+1, func(*Entry) bool { entryCount++; return true }))
		require.Equal(t, creditsPerBatch, entryCount)
		require.Less(t, engine.readBytes, 4*partBytes)
	}
}

func TestPrunedRangeIsReported(t *testing.T) {
	reader := newTestReader(nil, 100, 1)
	reader.Readable = protocol.NewBatchRanges(31, 100) // Batches 30 to 32 have timestamp 11.
	_, err := reader.OpenStatement(0, findLatestBatch(0, 100), 11)
	require.ErrorIs(t, err, storage.ErrPruned)
	_, err = reader.OpenStatement(0, findLatestBatch(0, 100), 12)
	require.NoError(t, err)
}

func FuzzEntry(f *testing.F) {
	f.Add(codec.Encode(&Entry{Message: protocol.Message{Kind: protocol.MessageCredit}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := codec.Decode[Entry](encoded); err == nil {
			require.Equal(t, encoded, codec.Encode(entry))
		}
	})
}

func BenchmarkIndex(b *testing.B) {
	const batchCount, chainCount = 8 * maxWindowBatches, 400
	engine, err := storage.OpenPebbleEngine(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	index := extendIndex(b, engine, batchCount, chainCount)
	b.Run("read", func(b *testing.B) {
		entryCount := 0
		for b.Loop() {
			require.NoError(b, newTestReader(index, batchCount, chainCount).VisitEntries(7, 0, batchCount/4, func(*Entry) bool { entryCount++; return true }))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(entryCount), "ns/entry")
	})
	b.Run("add", func(b *testing.B) {
		batch, blockCount := generateBatch(1, chainCount), 0
		for b.Loop() {
			batch.Certificate.Header.Height = index.NextHeight()
			for blockIndex := range batch.Body.Blocks {
				batch.Body.Blocks[blockIndex].Chain = protocol.ChainID(blockCount % 30_000)
				blockCount++
			}
			require.NoError(b, index.AddBatch(batch))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(blockCount), "ns/block")
	})
}
