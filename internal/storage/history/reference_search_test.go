package history

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const busyChain = 1

// generateOrderBatches gives a reference of its own to each of the busy chain's credits that has none, in all but the second part.
func generateOrderBatches(batchCount int) (batches []*protocol.CertifiedBatch, references [][]byte) {
	batches = generateBatches(batchCount, absentChain)
	for index, batch := range batches {
		block := findBlock(batch.Body.Blocks, busyChain)
		for position := 0; block != nil && position < len(block.Consumed); position++ {
			if message := &block.Consumed[position]; index/partBatches == 1 {
				message.Data = nil
			} else if message.Data == nil {
				message.Data = fmt.Appendf(nil, "order-%d", len(references))
				references = append(references, message.Data)
			}
		}
	}
	return batches, references
}

// match identifies an entry, and the change of the balance up to it.
type match struct {
	height protocol.BatchHeight
	id     protocol.OperationID
	change protocol.Amount
}

func (a *testArchive) findMatches(reader *Reader, id protocol.ChainID, from, to protocol.Timestamp, reference []byte) (matches []match) {
	statement, err := reader.OpenStatement(id, findLatestBatch(id, reader.LastHeight), from)
	require.NoError(a.t, err)
	a.store.readCount = 0
	require.NoError(a.t, statement.VisitMatches(to, reference, func(entry *Entry, change protocol.Amount) bool {
		matches = append(matches, match{entry.BatchHeight, entry.Message.OperationID, change})
		return true
	}))
	return matches
}

func TestSearchByReferenceAgreesWithAFullScan(t *testing.T) {
	t.Parallel()
	const batchCount = 4*partBatches + 2*windowBatches + 5
	batches, references := generateOrderBatches(batchCount)
	heights := rapid.OneOf(rapid.IntRange(1, batchCount), rapid.SampledFrom([]int{1, partBatches + 1, batchCount}))
	original := newTestArchive(t, batches)
	original.advanceIndex(allSteps)
	rapid.Check(t, func(t *rapid.T) {
		a := newTestArchive(t, batches)
		a.store.parts = maps.Clone(original.store.parts)
		a.advanceIndex(allSteps)
		for range 4 {
			if rapid.Bool().Draw(t, "damages") {
				damagePart(t, a.store.parts)
			}
			reader := a.newReader(protocol.BatchHeight(heights.Draw(t, "last")))
			if rapid.Bool().Draw(t, "builds during the read") {
				reader.ReportProgress = func() error { a.advanceIndex(1); return nil }
			}
			id := rapid.SampledFrom([]protocol.ChainID{busyChain, 0}).Draw(t, "chain")
			from, to := protocol.Timestamp(heights.Draw(t, "from")/3), protocol.Timestamp(2+heights.Draw(t, "to")/3)
			reference := rapid.OneOf(rapid.SampledFrom(references), rapid.SampledFrom([][]byte{[]byte("invoice"), []byte("order")})).Draw(t, "reference")
			var expected []match
			var change protocol.Amount
			for _, batch := range batches[:reader.LastHeight] {
				if header, block := &batch.Certificate.Header, findBlock(batch.Body.Blocks, id); block != nil && from <= header.Timestamp && header.Timestamp < to {
					visitBlockEntries(header, block, &Entry{}, func(entry *Entry) bool {
						if change += entry.ComputeBalanceChange(); bytes.Equal(entry.Message.Data, reference) {
							expected = append(expected, match{entry.BatchHeight, entry.Message.OperationID, change})
						}
						return true
					})
				}
			}
			require.Equal(t, expected, a.findMatches(reader, id, from, to, reference))
		}
	})
}

func TestSearchByReferenceReadsABucketOfEachPartAndThePageOfTheMatch(t *testing.T) {
	const partCount, sampleCount = 4, 50
	batches, references := generateOrderBatches(partCount * partBatches)
	a := newTestArchive(t, batches)
	a.advanceIndex(allSteps)
	reader := a.newReader(partCount * partBatches)
	a.findMatches(reader, busyChain, 0, math.MaxInt64, nil)
	require.Greater(t, a.store.readCount, 5*partCount, "the pages of a scan")
	readCount := 0
	for index := range sampleCount {
		require.Len(t, a.findMatches(reader, busyChain, 0, math.MaxInt64, references[index*len(references)/sampleCount]), 1)
		readCount += a.store.readCount
	}
	require.Less(t, readCount, sampleCount*(partCount+2))
}

func TestSearchOverlapsItsRequestsForManyParts(t *testing.T) {
	const partCount, latency = 40, 30 * time.Millisecond
	batches := generateBatches(partCount*partBatches, 1)
	synctest.Test(t, func(t *testing.T) {
		a := newTestArchive(t, batches)
		a.advanceIndex(allSteps)
		a.wipeDisk()
		a.advanceIndex(allSteps)
		a.store.readLatency = latency
		start := time.Now()
		require.NotEmpty(t, a.findMatches(a.newReader(partCount*partBatches), 0, 0, math.MaxInt64, []byte("invoice")))
		require.Less(t, time.Since(start), partCount*latency/3, "virtual time")
		require.LessOrEqual(t, a.store.readCount, 2*partCount)
	})
}

// BenchmarkSearchByReference finds one order of a chain with about 340,000 rows in each part.
func BenchmarkSearchByReference(b *testing.B) {
	const batchCount = 4 * 2048
	batches, references := generateOrderBatches(batchCount)
	a := newTestArchive(b, batches)
	a.config.Options = Options{WindowBytes: 8 << 20, WindowBatches: 64, PartWindows: 32}
	a.restartIndex()
	a.advanceIndex(allSteps)
	statement, err := a.newReader(batchCount).OpenStatement(busyChain, findLatestBatch(busyChain, batchCount), 0)
	require.NoError(b, err)
	for name, reference := range map[string][]byte{"scan": nil, "index": references[len(references)/2]} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, statement.VisitMatches(math.MaxInt64, reference, func(*Entry, protocol.Amount) bool { return true }))
			}
		})
	}
}
