package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	testLogPath      = "/log"
	testSegmentBytes = 1200
)

func formatData(label string, height protocol.BatchHeight) []byte {
	return fmt.Appendf(nil, "%s at height %d.", label, height)
}

// newBatchEntries returns a body, a voting state and a certificate.
func newBatchEntries(height protocol.BatchHeight) []Entry {
	hash := merkle.ComputeHash(formatData("header", height))
	return []Entry{
		{EntryBody, height, hash, formatData("body", height)},
		{Kind: EntryVotingState, Data: formatData("vote", height)},
		{EntryCertificate, height, hash, formatData("certificate", height)},
	}
}

func openTestLog(t require.TestingT, files vfs.FS) (*Log, Recovered) {
	log, recovered, err := OpenLog(files, testLogPath, testSegmentBytes, nil)
	require.NoError(t, err)
	return log, recovered
}

func appendBatches(t require.TestingT, log *Log, count int) {
	for range count {
		_, last := log.Bounds()
		require.NoError(t, log.Append(newBatchEntries(last+1)))
	}
}

func requireBatch(t require.TestingT, log *Log, height protocol.BatchHeight) {
	certificate, body, err := log.ReadBatch(height)
	require.NoError(t, err)
	require.Equal(t, formatData("certificate", height), certificate)
	require.Equal(t, formatData("body", height), body)
	require.NoError(t, log.VisitBatch(height, func(batch LoggedBatch) error {
		require.Equal(t, LoggedBatch{certificate, body}, batch)
		return nil
	}))
}

// requireReadable checks every batch within the bounds of log, and both heights outside them.
func requireReadable(t require.TestingT, log *Log) (first, last protocol.BatchHeight) {
	return requireReadableExcept(t, log, nil)
}

// requireReadableExcept also checks that a scrub reports exactly the unreadable batches.
func requireReadableExcept(t require.TestingT, log *Log, missing protocol.BatchRanges) (first, last protocol.BatchHeight) {
	first, last = log.Bounds()
	stored := protocol.NewBatchRanges(first, last)
	integrity, err := log.ScrubUnverified()
	require.NoError(t, err)
	require.Equal(t, Integrity{Intact: stored.Subtract(missing), Missing: stored.Intersect(missing)}, integrity)
	for height := first; height <= last; height++ {
		if missing.Contains(height) {
			_, _, err := log.ReadBatch(height)
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			requireBatch(t, log, height)
		}
	}
	_, _, err = log.ReadBatch(first - 1)
	require.ErrorIs(t, err, ErrPruned)
	_, _, err = log.ReadBatch(last + 1)
	require.ErrorIs(t, err, ErrNotFound)
	return first, last
}

func cloneAfterCrash(files *vfs.MemFS, keptPercent int, seed uint64) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func writeTestFile(t require.TestingT, files vfs.FS, path string, content []byte) {
	require.NoError(t, createDirectory(files, files.PathDir(path)))
	file, err := replaceFile(files, path, bytes.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestLogKeepsAcknowledgedWritesAcrossCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		files := vfs.NewCrashableMem()
		log, recovered := openTestLog(t, files)
		require.Equal(t, Recovered{Empty: true}, recovered)
		retainedFrom, next := protocol.BatchHeight(1), protocol.BatchHeight(1)
		var votingState []byte
		var skipped protocol.BatchRanges
		hasVoted := false
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 7).Draw(t, "count") {
					entries := newBatchEntries(next)
					if hasVoted = !hasVoted; hasVoted {
						entries, votingState = entries[:2], entries[1].Data
					} else {
						entries, next = entries[2:], next+1
					}
					require.NoError(t, log.Append(entries))
				}
			},
			"prune": func(t *rapid.T) {
				height := protocol.BatchHeight(rapid.IntRange(0, int(next)+1).Draw(t, "height"))
				require.NoError(t, log.Prune(height))
				retainedFrom = max(retainedFrom, min(height, next-1))
			},
			"reset": func(t *rapid.T) {
				height := protocol.BatchHeight(rapid.IntRange(1, int(next)+3).Draw(t, "height"))
				require.NoError(t, log.Reset(height))
				skipped = skipped.Union(protocol.NewBatchRanges(next, height-1)).Intersect(protocol.NewBatchRanges(1, height-1))
				if retainedFrom == next || height < retainedFrom {
					retainedFrom = height
				}
				next, hasVoted = height, hasVoted && height == next
			},
			"crash": func(t *rapid.T) {
				files = cloneAfterCrash(files, 0, 0)
				log, recovered = openTestLog(t, files)
				require.False(t, recovered.Empty || recovered.Damaged)
				require.Equal(t, votingState, recovered.VotingState)
				body := newBatchEntries(next)[0]
				if hasVoted {
					require.Equal(t, body.Data, recovered.Bodies[body.HeaderHash])
				}
			},
			"": func(t *rapid.T) {
				first, last := requireReadableExcept(t, log, skipped)
				require.LessOrEqual(t, first, retainedFrom)
				require.Equal(t, next-1, last)
			},
		})
	})
}

func TestPruneDeletesEarlierSegmentsAndResetOnlyLaterOnes(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	countFiles := func() int {
		names, err := files.List(testLogPath)
		require.NoError(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return name == skippedName }))
	}
	appendBatches(t, log, 50)
	require.Equal(t, 10, countFiles())
	require.NoError(t, log.Prune(41))
	require.Equal(t, 2, countFiles())
	require.NoError(t, log.Reset(100))
	require.Equal(t, 3, countFiles())
	requireReadableExcept(t, log, protocol.NewBatchRanges(51, 99))
	require.NoError(t, log.Reset(41))
	require.Equal(t, 1, countFiles())
}

func TestGapOfAResetIsKnownAfterACrashUntilItIsRefilled(t *testing.T) {
	files := vfs.NewCrashableMem()
	log, _ := openTestLog(t, files)
	appendBatches(t, log, 5)
	require.NoError(t, log.Reset(8))
	for _, height := range []protocol.BatchHeight{7, 6} {
		files = cloneAfterCrash(files, 0, 0)
		log, _ = openTestLog(t, files)
		require.True(t, log.ListSkippedRanges().Contains(6))
		require.NoError(t, log.Refill(newRefillEntries(height, height)))
	}
	log, _ = openTestLog(t, cloneAfterCrash(files, 0, 0))
	require.Empty(t, log.ListSkippedRanges())
}

func TestConcurrentReadReturnsBatchOrErrPruned(t *testing.T) {
	log, _ := openTestLog(t, vfs.NewMem())
	const batchCount = 300
	var reader errgroup.Group
	reader.Go(func() error {
		for first, last := log.Bounds(); last < batchCount; first, last = log.Bounds() {
			_, body, err := log.ReadBatch(first)
			if last > 0 && !errors.Is(err, ErrPruned) && !bytes.Equal(body, formatData("body", first)) {
				return fmt.Errorf("batch %d has body %q: %w", first, body, err)
			}
		}
		return nil
	})
	for height := range protocol.BatchHeight(batchCount) {
		appendBatches(t, log, 1)
		require.NoError(t, log.Prune(height))
	}
	require.NoError(t, reader.Wait())
}

func TestLogRetainsNoBufferOfALargeBatch(t *testing.T) {
	log, _ := openTestLog(t, vfs.NewMem())
	entries := newBatchEntries(1)
	entries[0].Data = bytes.Repeat([]byte{7}, 8<<20)
	require.NoError(t, log.Append(entries))
	require.LessOrEqual(t, cap(log.buffer), 2*appendBufferBytes)
	_, body, err := log.ReadBatch(1)
	require.NoError(t, err)
	require.True(t, bytes.Equal(entries[0].Data, body))
}
