package history

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// damagePart alters, truncates, deletes or renames a stored part.
func damagePart(t *rapid.T, parts map[string][]byte) {
	if len(parts) == 0 {
		return
	}
	name := rapid.SampledFrom(slices.Sorted(maps.Keys(parts))).Draw(t, "part")
	content := bytes.Clone(parts[name])
	offset := len(content) * rapid.IntRange(0, 99).Draw(t, "percent") / 100
	delete(parts, name)
	switch file := parseFileName(name); rapid.IntRange(0, 4).Draw(t, "damage") {
	case 0:
		parts[name] = append(content[:offset:offset], append([]byte{0xa5}, content[min(offset+1, len(content)):]...)...)
	case 1:
		parts[name] = content[:offset]
	case 2:
		file.firstTimestamp, file.lastTimestamp = 0, 0
		parts[file.formatName()] = content
	case 3:
		file.Last, file.lastTimestamp = file.Last+partBatches, file.lastTimestamp+partBatches
		parts[file.formatName()] = content
	}
}

func TestReaderAgreesWithAFullScan(t *testing.T) {
	t.Parallel()
	const batchCount, chainCount = 7*partBatches + 2*windowBatches + 5, absentChain
	batches := generateBatches(batchCount, chainCount)
	nearBoundary := rapid.Custom(func(t *rapid.T) int {
		return min(batchCount, max(1, rapid.IntRange(0, batchCount/windowBatches).Draw(t, "window")*windowBatches+rapid.IntRange(-4, 4).Draw(t, "offset")))
	})
	heights := rapid.OneOf(nearBoundary, rapid.IntRange(1, batchCount))
	rapid.Check(t, func(t *rapid.T) {
		a := newTestArchive(t, batches)
		all := a.readable
		if rapid.Bool().Draw(t, "gap") {
			a.readable = all.Subtract(protocol.NewBatchRanges(protocol.BatchHeight(heights.Draw(t, "gap first")), protocol.BatchHeight(heights.Draw(t, "gap last"))))
		}
		a.advanceIndex(rapid.SampledFrom([]int{0, 30, allSteps}).Draw(t, "steps"))
		a.readable = all
		for range 4 {
			switch rapid.IntRange(0, 4).Draw(t, "event") {
			case 0:
				a.wipeDisk()
				a.advanceIndex(1)
			case 1:
				a.restartIndex()
				a.advanceIndex(1)
			case 2, 3:
				damagePart(t, a.store.parts)
			}
			reader := a.newReader(protocol.BatchHeight(heights.Draw(t, "last")))
			if rapid.Bool().Draw(t, "builds during the read") {
				reader.ReportProgress = func() error { a.advanceIndex(1); return nil }
			}
			id := protocol.ChainID(rapid.IntRange(0, chainCount).Draw(t, "chain"))
			a.requireCorrectPeriod(reader, id, protocol.Timestamp(heights.Draw(t, "from")/3), protocol.Timestamp(heights.Draw(t, "to")/3))
		}
	})
}

func TestReaderWithoutAnIndexScansTheLog(t *testing.T) {
	a := newTestArchive(t, generateBatches(100, 1))
	a.index = nil
	a.requireCorrectPeriod(a.newReader(100), 0, 5, 20)
}

func TestWipedArchiveReadsStoredPartsInsteadOfBatches(t *testing.T) {
	const batchCount = 10*partBatches + 5
	a := newTestArchive(t, generateBatches(batchCount, 1))
	a.advanceIndex(allSteps)
	require.Empty(t, a.listLocalFiles(t))
	require.Len(t, a.store.parts, 10)

	writer := a.config.Signer.PublicKey()
	a.config.Signer = protocoltest.NewSigner("replacement")
	for _, isWriterKnown := range []bool{true, false} {
		a.config.IsArchive, a.batchReadCount = func(key protocol.PublicKey) bool { return isWriterKnown && key == writer }, 0
		a.wipeDisk()
		a.advanceIndex(allSteps)
		a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
		require.Equal(t, isWriterKnown, a.batchReadCount == 5, "only the open window needs batches")
	}
}

func TestReadsAreCorrectWhileTheIndexGrows(t *testing.T) {
	const batchCount = 4*partBatches + 5
	a := newTestArchive(t, generateBatches(batchCount, 1))
	a.config.Stores = nil
	a.restartIndex()
	done := make(chan error)
	go func() {
		var err error
		readBatch := func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			time.Sleep(100 * time.Microsecond)
			return a.batches[height-1], nil
		}
		for hasAdvanced := true; hasAdvanced && err == nil; {
			hasAdvanced, err = a.index.Advance(t.Context(), Source{a.readable, readBatch})
		}
		done <- err
	}()
	for {
		a.requireCorrectPeriod(a.newReader(batchCount), 0, 7, batchCount)
		select {
		case err := <-done:
			require.NoError(t, err)
			return
		default:
		}
	}
}

func TestPartOfAnotherHistoryIsNotRead(t *testing.T) {
	const batchCount, cutHeight = 4 * partBatches, partBatches + 3
	for _, hasStatement := range []bool{true, false} {
		a := newTestArchive(t, generateBatches(batchCount, 1))
		a.advanceIndex(allSteps)
		a.batches = generateBatches(batchCount-partBatches/2, 1)
		for _, batch := range a.batches[cutHeight:] {
			batch.Certificate.Header.Timestamp += batchCount
		}
		last := protocol.BatchHeight(len(a.batches))
		a.readable = protocol.NewBatchRanges(1, last)
		if hasStatement {
			a.config.Verifier.AcceptResumeStatement(&protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: cutHeight}}, NotBefore: batchCount})
		} else {
			a.config.ReadHeader = func(_ context.Context, height protocol.BatchHeight) (*protocol.Header, error) {
				if height > last {
					return nil, storage.ErrNotFound
				}
				return &a.batches[height-1].Certificate.Header, nil
			}
		}
		a.wipeDisk()
		a.advanceIndex(allSteps)
		a.requireCorrectPeriod(a.newReader(last), 0, 0, 2*batchCount)
	}
}

func TestDamagedPartIsRebuilt(t *testing.T) {
	const batchCount = 4 * partBatches
	a := newTestArchive(t, generateBatches(batchCount, 1))
	a.advanceIndex(allSteps)
	expected := maps.Clone(a.store.parts)
	name := slices.Sorted(maps.Keys(expected))[1]
	a.store.parts[name] = append([]byte{0xff}, expected[name][1:]...)
	a.requireCorrectPeriod(a.newReader(batchCount), 0, 0, batchCount)
	a.advanceIndex(allSteps)
	require.Equal(t, expected, a.store.parts)
}

func TestPartStaysOnDiskUntilItsBatchesAndItselfAreStored(t *testing.T) {
	a := newTestArchive(t, generateBatches(2*partBatches, 1))
	storedHeight := protocol.BatchHeight(2*partBatches - 1)
	a.index.config.GetStoredHeight = func() protocol.BatchHeight { return storedHeight }
	a.advanceIndex(allSteps)
	require.Len(t, a.store.parts, 1)

	a.store.isFailing, storedHeight = true, 2*partBatches
	require.ErrorIs(t, a.index.UploadParts(t.Context()), errOutage)
	require.Len(t, a.listLocalFiles(t), 1)
	require.ErrorIs(t, a.newReader(storedHeight).VisitEntries(0, 0, 5, func(*Entry) bool { return true }), storage.ErrCorrupt)
	require.EqualValues(t, 2*partBatches, a.index.ListIndexedRanges().CountBatches(), "an outage must not discard a part")
}

func TestOldStatementReadsNoMoreWithLongerHistory(t *testing.T) {
	countReads := func(partCount int) int {
		a := newTestArchive(t, generateBatches(partCount*partBatches+windowBatches, 1))
		a.advanceIndex(allSteps)
		a.restartIndex()
		a.advanceIndex(1)
		a.store.readCount = 0
		a.requireCorrectPeriod(a.newReader(protocol.BatchHeight(len(a.batches))), 0, 10, 10+partBatches)
		return a.store.readCount
	}
	require.Equal(t, countReads(6), countReads(60))
}

func TestShortPeriodOfABusyChainReadsOnlyItsPages(t *testing.T) {
	a := newTestArchive(t, generateBatches(partBatches, 2))
	a.advanceIndex(allSteps)
	loaded, err := a.index.loadFooter(t.Context(), a.index.listFiles()[0])
	require.NoError(t, err)
	require.Greater(t, len(loaded.pages), 4)
	for from := range protocol.Timestamp(partBatches / 3) {
		a.store.readCount = 0
		require.NoError(t, a.newReader(partBatches).VisitEntries(1, from, from+1, func(*Entry) bool { return true }))
		require.LessOrEqual(t, a.store.readCount, 2)
	}
}

func TestPrunedRangeIsReported(t *testing.T) {
	a := newTestArchive(t, generateBatches(100, 1))
	a.index, a.readable = nil, protocol.NewBatchRanges(31, 100) // Batches 30 to 32 have timestamp 11.
	reader := a.newReader(100)
	_, err := reader.OpenStatement(0, findLatestBatch(0, 100), 11)
	require.ErrorIs(t, err, storage.ErrPruned)
	require.ErrorIs(t, reader.VisitEntries(0, 11, 20, func(*Entry) bool { return true }), storage.ErrPruned)
	a.requireCorrectPeriod(reader, 0, 12, math.MaxInt64)
}

func TestGapIsNamedAndLaterIndexed(t *testing.T) {
	const batchCount = 5 * partBatches
	for _, hasIndex := range []bool{false, true} {
		a := newTestArchive(t, generateBatches(batchCount, 1))
		all := a.readable
		a.readable = all.Subtract(protocol.NewBatchRanges(91, 120)) // Batches 120 to 122 have timestamp 41.
		if hasIndex {
			a.advanceIndex(allSteps)
		}
		reader := a.newReader(batchCount)
		for _, from := range []protocol.Timestamp{32, 41} {
			_, err := reader.OpenStatement(0, findLatestBatch(0, batchCount), from)
			require.ErrorIs(t, err, storage.ErrPruned)
			require.ErrorContains(t, err, "needs batches 91-120")
		}
		_, err := reader.OpenStatement(0, findLatestBatch(0, batchCount), 10)
		require.Error(t, err)
		require.Error(t, reader.VisitEntries(0, 10, 50, func(*Entry) bool { return true }))
		require.NoError(t, reader.VisitEntries(0, 10, 30, func(*Entry) bool { return true }))
		a.requireCorrectPeriod(reader, 0, 42, math.MaxInt64)

		a.readable = all
		a.advanceIndex(allSteps)
		require.Len(t, a.index.ListIndexedRanges(), 1)
		a.requireCorrectPeriod(a.newReader(batchCount), 0, 10, math.MaxInt64)
	}
}

func FuzzEntry(f *testing.F) {
	f.Add(codec.Encode(&Entry{Message: protocol.Message{Kind: protocol.MessageCredit}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := codec.Decode[Entry](encoded); err == nil {
			require.Equal(t, encoded, codec.Encode(entry))
		}
	})
}

// BenchmarkHistoryLength reads the same early period of a quiet chain from stored parts, after a start on an empty disk.
func BenchmarkHistoryLength(b *testing.B) {
	const periodParts = 30
	for _, factor := range []int{1, 10} {
		a := newTestArchive(b, generateBatches(factor*(periodParts+2)*partBatches+windowBatches, 12))
		a.advanceIndex(allSteps)
		a.wipeDisk()
		a.advanceIndex(allSteps)
		reader := a.newReader(protocol.BatchHeight(len(a.batches)))
		b.Run(fmt.Sprintf("statement/%dx", factor), func(b *testing.B) {
			for b.Loop() {
				a.index.footers.Purge()
				statement, err := reader.OpenStatement(7, findLatestBatch(7, reader.LastHeight), 10)
				require.NoError(b, err)
				require.NoError(b, statement.VisitMatches(10+periodParts*partBatches/3, nil, func(*Entry, protocol.Amount) bool { return true }))
			}
		})
		b.Run(fmt.Sprintf("lookup/%dx", factor), func(b *testing.B) {
			for b.Loop() {
				a.index.footers.Purge()
				require.NoError(b, reader.VisitEntries(7, 50, 52, func(*Entry) bool { return true }))
			}
		})
	}
}
