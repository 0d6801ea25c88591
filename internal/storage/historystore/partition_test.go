package historystore

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/test/s3server"
)

func TestTwoArchivesStoreEachSealedSegmentOnce(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, address string) {
		h := newTestHistory(t, 0, 12)
		logs := []*storage.Log{h.createLog(1), h.createLog(1)}
		partitions := []*Partition{h.startPartition(logs[0], 0, address), h.startPartition(logs[1], 0, address)}
		h.addBatches(11)
		for index, p := range partitions {
			h.extendLog(logs[index])
			h.waitUntilConfirmed(p)
			require.Equal(t, protocol.NewBatchRanges(1, 20), p.ListConfirmedRanges())
		}
		h.requireStoredBatches(address)
		listed, err := h.openStores(address)[0].listGroupSegments(t.Context(), 0, 1)
		require.NoError(t, err)
		require.Len(t, listed, 4)
		last, err := FindLastSegment(t.Context(), h.openStores(address), 0)
		require.NoError(t, err)
		require.Equal(t, getSegmentHeights(3), last.Heights)
	})
}

func TestLongLogMigratesAcrossGroups(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 0), "file://"+t.TempDir()
	h.tip.Height = groupBatchCount - 20
	h.batches = make([]storage.LoggedBatch, h.tip.Height)
	h.addBatches(41)
	p := h.startPartition(h.createLog(groupBatchCount-19), 0, address)
	h.waitUntil(func() bool { return p.ListConfirmedRanges().CountBatches() == 40 })
	h.waitUntil(func() bool { return p.ListStoredRanges().CountBatches() == 40 })
	require.ErrorContains(t, p.Err(), "no segment holds batches 1-9980")
}

func TestGapOfARestoreIsNotStoredUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 11), "file://"+t.TempDir()
	log := h.createLog(1)
	p := h.startPartition(log, 0, address)
	h.waitUntilConfirmed(p)
	h.addBatches(20)
	require.NoError(t, log.Reset(21))
	h.extendLog(log)
	h.waitUntil(func() bool { return p.ListStoredRanges().Contains(21) })
	require.False(t, p.ListStoredRanges().Contains(15))

	h.uploadAll(address) // Another archive has the batches.
	h.waitUntil(func() bool { return p.ListStoredRanges().Contains(15) })
}

func TestFailedUploadCountsAsNoCopy(t *testing.T) {
	t.Parallel()
	server, h := s3server.Start(t), newTestHistory(t, 0, 6)
	log := h.createLog(1)
	p := h.startPartition(log, 1, server.URL)
	for _, fault := range []s3server.Fault{s3server.FaultOutage, s3server.FaultDroppedWrites} {
		h.waitUntilConfirmed(p)
		stored := h.listSealedRanges()[0]
		server.SetFault(fault)
		h.addBatches(2 * batchesPerSegment)
		h.extendLog(log)
		h.waitUntil(func() bool { return p.Err() != nil })
		for writeCount := server.WriteCount.Load(); fault == s3server.FaultDroppedWrites && server.WriteCount.Load() < writeCount+2; {
			h.waitUntil(func() bool { return p.Err() != nil })
		}
		require.Empty(t, p.ListConfirmedRanges().Subtract(protocol.BatchRanges{stored}))
		require.LessOrEqual(t, p.GetReleasedHeight(), stored.Last)
		server.SetFault(s3server.FaultNone)
	}
	h.waitUntilConfirmed(p)
	// The retry finds the object, so the uploads continue although each one seems to fail.
	server.SetFault(s3server.FaultLostReplies)
	h.addBatches(2 * batchesPerSegment)
	h.extendLog(log)
	h.waitUntilConfirmed(p)
	h.requireStoredBatches(server.URL)
	require.Len(t, server.ListObjects(".segment"), 7)
}

func TestListingContinuesOverPages(t *testing.T) {
	t.Parallel()
	server, h := s3server.Start(t), newTestHistory(t, 0, 11)
	directory := h.openStores(server.URL)[0].getKey(formatGroupDirectory(0, 1))
	for index := range 1001 {
		server.WriteObject(fmt.Sprintf("%s/-unrelated-%d", directory, index), "") // These sort before every segment.
	}
	h.uploadAll(server.URL)
	h.requireStoredBatches(server.URL)
	require.Positive(t, server.LaterPageCount.Load())
}

func TestLostAndAlteredObjectsAreNamedAndRepaired(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, address string) {
		h, second := newTestHistory(t, 0, 26), "file://"+t.TempDir()
		h.uploadAll(address, second)
		for name, start := range map[string]func() *Partition{
			"from the log":         func() *Partition { return h.startPartition(h.createLog(1), 0, address) },
			"from the other store": func() *Partition { return h.startPartition(h.createLog(26), 1<<30, address, second) },
		} {
			altered := encodeBatches(t, h.batches[5:10])
			altered[len(altered)/2] ^= 1
			h.writeSegment(address, getSegmentHeights(1), altered)
			h.deleteSegment(address, getSegmentHeights(3))

			alone := h.startPartition(h.createLog(26), 1<<30, address)
			h.waitUntil(func() bool { return alone.ListConfirmedRanges().Contains(1) })
			require.ErrorContains(t, alone.Err(), FormatSegmentName(0, getSegmentHeights(1))+" is damaged")
			require.ErrorContains(t, alone.Err(), FormatSegmentName(0, getSegmentHeights(3))+" is missing")
			require.Equal(t, "1-5, 11-15, 21-25", alone.ListConfirmedRanges().String())
			require.Equal(t, alone.ListConfirmedRanges(), alone.ListStoredRanges())
			for _, height := range []protocol.BatchHeight{7, 17} {
				_, err := alone.ReadBatches(height, 1, 0)
				require.ErrorIs(t, err, storage.ErrCorrupt)
			}

			t.Log("repairing", name)
			repairer := start()
			h.waitUntilConfirmed(repairer)
			h.waitUntilConfirmed(alone)
			h.requireStoredBatches(address)
			repairer.Stop()
			alone.Stop()
		}
	})
}

func TestForgedSegmentIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 16), "file://"+t.TempDir()
	h.uploadAll(address)
	forged := encodeBatches(t, newTestHistory(t, 1, 10).batches[5:])
	h.writeSegment(address, getSegmentHeights(1), forged)
	for _, first := range []protocol.BatchHeight{1, 16} {
		p := h.startPartition(h.createLog(first), 0, address)
		h.waitUntil(func() bool { return errors.Is(p.Err(), errConflict) && p.ListConfirmedRanges().Contains(11) })
		require.False(t, p.ListConfirmedRanges().Contains(7))
		_, err := p.ReadBatches(7, 1, 0)
		require.ErrorContains(t, err, "conflicts with the certified history")
		p.Stop()
	}
	kept, err := h.openStores(address)[0].readObject(t.Context(), FormatSegmentName(0, getSegmentHeights(1)))
	require.NoError(t, err)
	require.Equal(t, forged, kept)
}

func TestLogReleasesOnlyWhatEveryStoreStillHas(t *testing.T) {
	t.Parallel()
	h, addresses := newTestHistory(t, 0, 21), []string{"file://" + t.TempDir(), "file://" + t.TempDir()}
	p := h.startPartition(h.createLog(1), 0, addresses...)
	h.waitUntilConfirmed(p)
	p.Stop()
	// No scrub runs any more, so the confirmations become outdated.
	p.ctx, p.config.CacheBytes = t.Context(), 1
	h.deleteSegment(addresses[1], getSegmentHeights(0))
	h.writeSegment(addresses[1], getSegmentHeights(2), encodeBatches(t, newTestHistory(t, 1, 15).batches[10:]))
	for range 2 {
		require.NoError(t, p.releaseExcess())
	}
	require.EqualValues(t, 10, p.GetReleasedHeight())

	h.deleteSegment(addresses[1], getSegmentHeights(2))
	_, err := p.mirrors[1].scrubRange(getSegmentHeights(2), 0)
	require.NoError(t, errors.Join(err, p.releaseExcess()))
	require.EqualValues(t, 20, p.GetReleasedHeight())
	h.requireStoredBatches(addresses[1])
}

func TestReleaseTargetNeedsNoFurtherBatch(t *testing.T) {
	t.Parallel()
	for cacheBytes, expected := range map[uint64]protocol.BatchHeight{0: 0, 1: 20, 1 << 30: 0} {
		h := newTestHistory(t, 0, 24)
		p := h.startPartition(h.createLog(1), cacheBytes, "file://"+t.TempDir(), "file://"+t.TempDir())
		require.GreaterOrEqual(t, p.GetReleaseTarget(), expected)
		h.waitUntil(func() bool { return p.GetReleaseTarget() == expected && p.GetReleasedHeight() == expected })
	}
}

func TestCommitteeChangesAreStoredAndVerified(t *testing.T) {
	t.Parallel()
	h, address := newTestHistory(t, 0, 6), "file://"+t.TempDir()
	_, change := h.committee.ProposeSuccessor()
	require.NoError(t, h.verifier.AddEpochChange(h.committee.CertifyChange(change, protocol.ResultApplied)))
	h.uploadAll(address)
	h.verifier = h.committee.NewVerifier(t)
	require.NoError(t, LoadEpochChanges(t.Context(), h.openStores(address)))
	require.EqualValues(t, 1, h.verifier.LatestEpoch().Epoch)

	require.NoError(t, h.openStores(address)[0].writeObject(t.Context(), formatEpochName(2), []byte(epochMagic)))
	require.ErrorContains(t, LoadEpochChanges(t.Context(), h.openStores(address)), formatEpochName(2)+" is damaged")
}

func TestFailedSnapshotWriteLeavesNoObject(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, address string) {
		store := newTestHistory(t, 0, 0).openStores(address)[0]
		snapshot := Snapshot{store, protocol.KnownBatch{Height: 7, Timestamp: 9}}
		for _, failure := range []error{io.ErrUnexpectedEOF, io.EOF, nil} {
			err := snapshot.WriteContent(t.Context(), func(output io.Writer) error {
				_, err := io.Copy(output, strings.NewReader("content"))
				require.NoError(t, err)
				return failure
			})
			require.Equal(t, failure == nil, err == nil, err)
			listed, err := store.ListSnapshots(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, failure == nil, len(listed) == 1)
		}
	})
}
