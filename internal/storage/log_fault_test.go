package storage

import (
	"bytes"
	"fmt"
	"io/fs"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var firstSegmentPath = testLogPath + "/" + fmt.Sprintf(segmentNameFormat, 0, 1)

// failEachCall runs scenario once for each of its file system calls, with that call
// returning EIO. It then passes check the disk after a power loss that keeps none
// or half of the unsynced data, and after a process crash, which keeps all.
func failEachCall(t *testing.T, scenario, check func(files vfs.FS)) {
	for failedCall := uint64(1); ; failedCall++ {
		files := vfs.NewCrashableMem()
		var callCount atomic.Uint64
		scenario(errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
			if callCount.Add(1) == failedCall {
				return &fs.PathError{Op: "injected", Path: call.Path, Err: syscall.EIO}
			}
			return nil
		})))
		check(cloneAfterCrash(files, 0, failedCall))
		check(cloneAfterCrash(files, 50, failedCall))
		check(files)
		if callCount.Load() < failedCall {
			t.Logf("failed each of %d calls", failedCall-1)
			return
		}
	}
}

func TestLogRecoversFromFailureOfEachCall(t *testing.T) {
	const resetHeight = 100
	var acknowledged protocol.BatchHeight
	failEachCall(t, func(files vfs.FS) {
		acknowledged = 0
		for _, heights := range [][]protocol.BatchHeight{{1, 2, 3, 4, 5, 6, 7}, {8, resetHeight, resetHeight + 1}} {
			log, _, err := OpenLog(files, testLogPath, testSegmentBytes, nil)
			if err != nil || log.Prune(7) != nil {
				return
			}
			for _, height := range heights {
				if (height == resetHeight && log.Reset(height) != nil) || log.Append(newBatchEntries(height)) != nil {
					require.ErrorIs(t, log.Append(nil), syscall.EIO, "a failed log must refuse later writes")
					return
				}
				acknowledged = height
			}
		}
	}, func(files vfs.FS) {
		log, recovered := openTestLog(t, files)
		require.False(t, recovered.Damaged)
		first, last := requireReadableExcept(t, log, protocol.NewBatchRanges(9, resetHeight-1))
		require.GreaterOrEqual(t, last, acknowledged)
		if acknowledged > 0 {
			require.Contains(t, []protocol.BatchHeight{1, 6}, first)
			var votedHeight uint64
			_, err := fmt.Sscanf(string(recovered.VotingState), "vote at height %d.", &votedHeight)
			require.NoError(t, err)
			require.GreaterOrEqual(t, votedHeight, uint64(acknowledged))
		}
		appendBatches(t, log, 1)
	})
}

func TestReleaseOfSegmentsRecoversFromFailureOfEachCall(t *testing.T) {
	const batchCount = 24
	// The second release replaces the record of the first, and rotates the active segment.
	releases := []protocol.BatchRanges{protocol.NewBatchRanges(3, 12), protocol.NewBatchRanges(15, batchCount)}
	var acknowledgedHeight protocol.BatchHeight
	var requested, acknowledged protocol.BatchRanges
	failEachCall(t, func(files vfs.FS) {
		acknowledgedHeight, requested, acknowledged = 0, nil, nil
		log, _, err := OpenLog(files, testLogPath, testSegmentBytes, nil)
		for err == nil && acknowledgedHeight < batchCount {
			if err = log.Append(newBatchEntries(acknowledgedHeight + 1)); err == nil {
				acknowledgedHeight++
			}
		}
		for _, heights := range releases {
			if err != nil {
				return
			}
			requested = requested.Union(heights)
			if err = log.ReleaseSegments(heights); err == nil {
				require.NotEmpty(t, log.ListReleasedRanges().Subtract(acknowledged), "release of %s", heights)
				acknowledged = log.ListReleasedRanges()
			}
		}
	}, func(files vfs.FS) {
		log, recovered := openTestLog(t, files)
		require.False(t, recovered.Damaged)
		integrity, err := log.ScrubUnverified()
		require.NoError(t, err)
		released := log.ListReleasedRanges()
		require.Empty(t, integrity.Missing.Subtract(released), "a deleted batch must not count as lost")
		require.Empty(t, released.Subtract(requested))
		require.Empty(t, acknowledged.Subtract(released))
		first, last := requireReadableExcept(t, log, integrity.Missing)
		require.EqualValues(t, 1, first)
		require.GreaterOrEqual(t, last, acknowledgedHeight)
		if acknowledgedHeight == batchCount {
			require.Equal(t, formatData("vote", batchCount), recovered.VotingState)
			requireBatch(t, log, batchCount)
		}

		// A repetition deletes the segments that the crash has left.
		require.NoError(t, log.ReleaseSegments(requested))
		require.Empty(t, log.ListReleasedRanges().Subtract(log.GetIntegrity().Missing))
		appendBatches(t, log, 1)
	})
}

// buildSegment returns a segment of three appends and the offset of the last.
func buildSegment(t require.TestingT) (segment []byte, lastWriteOffset int) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	appendBatches(t, log, 2)
	lastWriteOffset = log.active.size
	appendBatches(t, log, 1)
	segment, err := readFile(files, firstSegmentPath)
	require.NoError(t, err)
	return segment, lastWriteOffset
}

func openSegment(t require.TestingT, segment []byte) (*vfs.MemFS, *Log, Recovered) {
	files := vfs.NewCrashableMem()
	writeTestFile(t, files, firstSegmentPath, segment)
	log, recovered := openTestLog(t, files)
	return files, log, recovered
}

func flipBit(data []byte, offset int) []byte {
	data = bytes.Clone(data)
	data[offset] ^= 1
	return data
}

func TestTornTailIsTruncated(t *testing.T) {
	segment, lastWriteOffset := buildSegment(t)
	for offset := lastWriteOffset; offset < len(segment); offset++ {
		for _, torn := range [][]byte{segment[:offset], flipBit(segment, offset)} {
			_, log, recovered := openSegment(t, torn)
			require.False(t, recovered.Damaged, "offset %d", offset)
			require.Contains(t, [][]byte{formatData("vote", 2), formatData("vote", 3)}, recovered.VotingState)
			appendBatches(t, log, 1)
			_, last := requireReadable(t, log)
			require.EqualValues(t, 3, last)
		}
	}
}

func TestDamageBeforeLastWriteDurablyDropsVotingState(t *testing.T) {
	segment, lastWriteOffset := buildSegment(t)
	for offset := range lastWriteOffset {
		files, log, recovered := openSegment(t, flipBit(segment, offset))
		require.True(t, recovered.Damaged, "offset %d", offset)
		require.Nil(t, recovered.VotingState)
		missing := log.GetIntegrity().Missing
		require.False(t, missing.Contains(1) && missing.Contains(2), "offset %d", offset)
		requireReadableExcept(t, log, missing)
		requireBatch(t, log, 3)
		_, recovered = openTestLog(t, cloneAfterCrash(files, 0, 0))
		require.Nil(t, recovered.VotingState)
	}
}

func TestCorruptBodyInClosedSegmentAffectsOnlyItsBatch(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	appendBatches(t, log, 12)
	segment, err := readFile(files, firstSegmentPath)
	require.NoError(t, err)
	writeTestFile(t, files, firstSegmentPath, flipBit(segment, bytes.Index(segment, formatData("body", 1))))
	log, _ = openTestLog(t, files)
	_, _, err = log.ReadBatch(1)
	require.ErrorIs(t, err, ErrCorrupt)
	for height := protocol.BatchHeight(2); height <= 12; height++ {
		requireBatch(t, log, height)
	}
}

func TestReadBatchesEndsAtALimitOrBeforeACorruptBatch(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	appendBatches(t, log, 12)
	requireCount := func(expected, maxCount, maxBytes int) {
		batches, err := log.ReadBatches(1, maxCount, maxBytes)
		require.NoError(t, err)
		require.Len(t, batches, expected)
		for index, batch := range batches {
			height := protocol.BatchHeight(1 + index)
			require.Equal(t, LoggedBatch{formatData("certificate", height), formatData("body", height)}, batch)
		}
	}
	requireCount(int(log.view.Load().firsts[1]-1), 100, 1<<20)
	requireCount(3, 3, 1<<20)
	requireCount(2, 100, 500)
	requireCount(1, 100, 0)

	segment, err := readFile(files, firstSegmentPath)
	require.NoError(t, err)
	writeTestFile(t, files, firstSegmentPath, flipBit(segment, bytes.Index(segment, formatData("body", 3))))
	requireCount(2, 100, 1<<20)
	_, err = log.ReadBatches(3, 100, 1<<20)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestAppendLargerThanItsBufferSurvivesReopening(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	votingState := bytes.Repeat([]byte{1}, appendBufferBytes)
	entries := append(newBatchEntries(1), Entry{Kind: EntryVotingState, Data: votingState})
	require.NoError(t, log.Append(append(entries, newBatchEntries(2)...)))
	log, _ = openTestLog(t, files)
	requireBatch(t, log, 1)
	requireBatch(t, log, 2)
}

func TestCorruptReadIsDetectedAndNotCached(t *testing.T) {
	faults := fault.NewInjector(1)
	log, _ := openTestLog(t, InjectFaults(vfs.NewMem(), faults))
	appendBatches(t, log, 7)
	for range 200 {
		log.indexes.Purge()
		faults.Set(fault.Settings{FileSystem: fault.FileSystemSettings{CorruptRead: 1}})
		_, _, err := log.ReadBatch(3)
		require.ErrorIs(t, err, ErrCorrupt)
		faults.Set(fault.Settings{})
		requireReadable(t, log)
	}
}

func TestInjectedWriteFailureStopsLogUntilReopened(t *testing.T) {
	for name, test := range map[string]struct {
		settings     fault.Settings
		expectedErr  error
		expectedLast protocol.BatchHeight
	}{
		"disk full":          {fault.Settings{DiskFull: true}, syscall.ENOSPC, 1},
		"write error":        {fault.Settings{FileSystem: fault.FileSystemSettings{WriteError: 1}}, syscall.EIO, 1},
		"short write":        {fault.Settings{FileSystem: fault.FileSystemSettings{ShortWrite: 1}}, syscall.ENOSPC, 1},
		"sync error":         {fault.Settings{FileSystem: fault.FileSystemSettings{SyncError: 1}}, syscall.EIO, 2},
		"lost":               {fault.Settings{FailWrites: fault.Rule{Probability: 1}}, ErrInjected, 1},
		"applied but failed": {fault.Settings{FailWrites: fault.Rule{Probability: 1}, AppliedFraction: 1}, ErrInjected, 2},
	} {
		t.Run(name, func(t *testing.T) {
			files, faults := vfs.NewCrashableMem(), fault.NewInjector(1)
			log, _, err := OpenLog(InjectFaults(files, faults), testLogPath, testSegmentBytes, faults)
			require.NoError(t, err)
			appendBatches(t, log, 1)
			faults.Set(test.settings)
			require.ErrorIs(t, log.Append(newBatchEntries(2)), test.expectedErr)
			faults.Set(fault.Settings{})
			require.ErrorIs(t, log.Append(newBatchEntries(2)), test.expectedErr)
			_, last := requireReadable(t, log)
			synced, _ := openTestLog(t, cloneAfterCrash(files, 0, 0))
			_, lastSynced := synced.Bounds()
			require.Equal(t, lastSynced, last, "a batch must not be readable before it is durable")

			// What a restart recovers from the page cache must survive a later power loss.
			openTestLog(t, files)
			log, _ = openTestLog(t, cloneAfterCrash(files, 0, 0))
			_, last = requireReadable(t, log)
			require.Equal(t, test.expectedLast, last)
		})
	}
}

func FuzzOpenLog(f *testing.F) {
	segment, _ := buildSegment(f)
	f.Add(segment)
	f.Add(flipBit(segment, 300))
	f.Fuzz(func(t *testing.T, segment []byte) {
		files, log, recovered := openSegment(t, segment)
		_, last := log.Bounds()
		for height := range last {
			_, _, err := log.ReadBatch(height + 1)
			require.Equal(t, log.GetIntegrity().Missing.Contains(height+1), err != nil)
			require.True(t, err == nil || recovered.Damaged, "batch %d of an undamaged log: %v", height+1, err)
		}
		located, err := locateBatches(1, bytes.NewReader(segment), len(segment))
		require.NoError(t, err)
		require.True(t, recovered.Damaged || len(located) >= int(last))
		_, recoveredAgain := openTestLog(t, files)
		recovered.Damaged = false
		require.Equal(t, recovered, recoveredAgain)
	})
}

func TestCorruptRecordLengthCausesNoLargeAllocation(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	appendBatches(t, log, 12)
	segment, err := readFile(files, firstSegmentPath)
	require.NoError(t, err)
	segment[bytes.Index(segment, formatData("certificate", 2))-recordHeaderBytes+checksumBytes] ^= 0x10 // adds 256 MiB
	writeTestFile(t, files, firstSegmentPath, segment)
	log, _ = openTestLog(t, files)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err = log.ReadBatch(2)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(128<<20))
	requireBatch(t, log, 1)
}
