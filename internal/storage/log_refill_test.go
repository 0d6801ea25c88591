package storage

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func newRefillEntries(first, last protocol.BatchHeight) (entries []Entry) {
	for height := first; height <= last; height++ {
		batch := newBatchEntries(height)
		entries = append(entries, batch[0], batch[2])
	}
	return entries
}

func readLogFiles(t require.TestingT, files vfs.FS) map[string][]byte {
	names, err := files.List(testLogPath)
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		path := files.PathJoin(testLogPath, name)
		contents[path], err = readFile(files, path)
		require.NoError(t, err)
	}
	return contents
}

func requireBytesKept(t require.TestingT, files vfs.FS, expected []byte) {
	for _, content := range readLogFiles(t, files) {
		if bytes.Contains(content, expected) {
			return
		}
	}
	require.Failf(t, "bytes were discarded", "no file of the log contains %q", expected)
}

func TestRecoveryFromOneFlippedBitLosesAtMostOneBatchAndDiscardsNoBytes(t *testing.T) {
	segment, lastWriteOffset := buildSegment(t)
	for offset := range segment {
		damaged := flipBit(segment, offset)
		files, log, _ := openSegment(t, damaged)
		for height := protocol.BatchHeight(1); height <= 3; height++ {
			for _, data := range [][]byte{formatData("body", height), formatData("certificate", height)} {
				requireBytesKept(t, files, damaged[bytes.Index(segment, data):][:len(data)])
			}
		}
		if offset < lastWriteOffset {
			missing := log.GetIntegrity().Missing
			require.LessOrEqual(t, missing.CountBatches(), uint64(1), "offset %d", offset)
			appendBatches(t, log, 1)
			log, _ = openTestLog(t, cloneAfterCrash(files, 0, 0))
			_, last := requireReadableExcept(t, log, missing)
			require.EqualValues(t, 4, last)
		}
	}
}

func TestClosedSegmentsAreNotIntactUntilScrubbed(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	appendBatches(t, log, 12)
	log, _ = openTestLog(t, files)
	require.Equal(t, Integrity{Intact: protocol.NewBatchRanges(11, 12), Unverified: protocol.NewBatchRanges(1, 10)}, log.GetIntegrity())
	requireReadable(t, log)
}

func TestScrubFindsAndRefillRepairsAnyDamage(t *testing.T) {
	const batchCount = 23
	rapid.Check(t, func(t *rapid.T) {
		files := vfs.NewCrashableMem()
		log, _ := openTestLog(t, files)
		appendBatches(t, log, batchCount)
		for _, first := range log.view.Load().firsts {
			path := log.getPath(segmentID{0, first})
			content := readLogFiles(t, files)[path]
			offsets := rapid.SliceOfN(rapid.IntRange(0, len(content)-1), 1, 4).Draw(t, "offsets")
			switch rapid.SampledFrom([]string{"flip", "none", "truncate", "remove"}).Draw(t, "damage") {
			case "flip":
				for _, offset := range offsets {
					content = flipBit(content, offset)
				}
				writeTestFile(t, files, path, content)
			case "truncate":
				writeTestFile(t, files, path, content[:offsets[0]])
			case "remove":
				require.NoError(t, files.Remove(path))
			}
			_, _, err := log.ScrubSegment(first)
			require.NoError(t, err)
		}
		// An index in memory still locates the batches that follow a damaged record length.
		require.NoError(t, log.runWrite(log.rotateSegment))
		log.indexes.Purge()
		missing := log.GetIntegrity().Missing
		for requireReadableExcept(t, log, missing); len(missing) > 0; requireReadableExcept(t, log, missing) {
			gap := rapid.SampledFrom(missing).Draw(t, "gap")
			gap.First = protocol.BatchHeight(rapid.IntRange(int(gap.First), int(gap.Last)).Draw(t, "first"))
			require.NoError(t, log.Refill(newRefillEntries(gap.First, gap.Last)))
			missing = missing.Subtract(protocol.BatchRanges{gap})
		}
		log, recovered := openTestLog(t, cloneAfterCrash(files, 0, 0))
		require.Equal(t, formatData("vote", batchCount), recovered.VotingState)
		require.Equal(t, protocol.NewBatchRanges(1, batchCount), protocol.NewBatchRanges(requireReadable(t, log)))
	})
}

func TestRefillExtendsTheLogOnlyDirectlyBelowItsFirstBatch(t *testing.T) {
	log, _ := openTestLog(t, vfs.NewMem())
	require.NoError(t, log.Reset(10))
	appendBatches(t, log, 1)
	require.ErrorIs(t, log.Refill(newRefillEntries(1, 8)), ErrPruned)
	require.ErrorIs(t, log.Refill(newRefillEntries(11, 11)), ErrNotFound)
	require.NoError(t, log.Refill(newRefillEntries(4, 9)))
	require.Equal(t, protocol.NewBatchRanges(4, 10), protocol.NewBatchRanges(requireReadable(t, log)))
}

func TestInterruptedRefillLosesNoIntactBatchAndNoDamagedBytes(t *testing.T) {
	source := vfs.NewMem()
	log, _ := openTestLog(t, source)
	appendBatches(t, log, 5)
	segment := readLogFiles(t, source)[firstSegmentPath]
	for _, height := range []protocol.BatchHeight{1, 3} {
		segment = flipBit(segment, bytes.Index(segment, formatData("body", height)))
	}
	var isPrepared bool
	failEachCall(t, func(files vfs.FS) {
		isPrepared = false
		if createDirectory(files, testLogPath) != nil {
			return
		}
		if _, err := replaceFile(files, firstSegmentPath, slices.Clone(segment)); err != nil {
			return
		}
		isPrepared = true
		if log, _, err := OpenLog(files, testLogPath, testSegmentBytes, nil); err == nil {
			_ = log.Refill(newRefillEntries(1, 1))
		}
	}, func(files vfs.FS) {
		if !isPrepared {
			return
		}
		log, _ := openTestLog(t, files)
		for _, height := range []protocol.BatchHeight{2, 4, 5} {
			requireBatch(t, log, height)
		}
		requireBytesKept(t, files, flipBit(formatData("body", 3), 0))
	})
}

// badBlockReader fails each read that overlaps the block at badOffset.
type badBlockReader struct {
	io.ReaderAt
	badOffset int64
}

func (r badBlockReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset < r.badOffset+blockBytes && r.badOffset < offset+int64(len(data)) {
		return 0, syscall.EIO
	}
	return r.ReaderAt.ReadAt(data, offset)
}

func TestUnreadableBlockAffectsOnlyItsBatch(t *testing.T) {
	index := segmentIndex{first: 1}
	entries := newRefillEntries(1, 3)
	for bodyIndex := 0; bodyIndex < len(entries); bodyIndex += 2 {
		entries[bodyIndex].Data = bytes.Repeat([]byte{7}, directBufferBytes+100)
	}
	segment, err := index.encodeEntries(nil, entries)
	require.NoError(t, err)
	scan, err := scanSegment(1, badBlockReader{bytes.NewReader(segment), directBufferBytes + 2*blockBytes}, len(segment))
	require.NoError(t, err)
	require.Equal(t, "1, 3", scan.listIntactRanges().String())
}

func TestRemnantIsDeletedOnlyWithItsBatches(t *testing.T) {
	segment, _ := buildSegment(t)
	files, log, _ := openSegment(t, segment[:len(segment)-1])
	path := testLogPath + "/" + fmt.Sprintf(remnantNameFormat, 4, 0)
	require.NoError(t, log.Prune(2))
	appendBatches(t, log, 10)
	require.NoError(t, log.Prune(3))
	require.Contains(t, readLogFiles(t, files), path)
	require.NoError(t, log.Prune(8))
	require.NotContains(t, readLogFiles(t, files), path)
}
