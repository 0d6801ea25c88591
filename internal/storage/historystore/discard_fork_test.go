package historystore

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestForkIsMovedAsideAndTheRealHistoryOfASharedStoreStays(t *testing.T) {
	const forkHeight = 7
	runOnEachBackend(t, func(t *testing.T, address string) {
		t.Helper()
		current, forged := newTestHistory(t, 0, forkHeight), newTestHistory(t, 0, forkHeight)
		forged.random.Uint64()
		forged.addBatches(14)
		current.addBatches(19)
		other := "file://" + t.TempDir()
		forged.uploadAll(address, other)
		stores := forged.openStores(address, other)
		realSegments := []protocol.BatchRange{{First: 8, Last: 12}, {First: 21, Last: 25}}
		for _, heights := range realSegments {
			current.writeSegment(address, heights, encodeBatches(t, current.batches[heights.First-1:heights.Last]))
		}
		realSnapshot := Snapshot{stores[0], protocol.KnownBatch{Height: forged.tip.Height, Timestamp: forged.tip.Timestamp + 1}}
		for _, snapshot := range []Snapshot{realSnapshot, {stores[0], protocol.NewKnownBatch(&forged.tip)}} {
			require.NoError(t, stores[0].writeObject(t.Context(), snapshot.getName(), []byte("state")))
		}
		for _, name := range []string{"1-5", "6-10"} {
			require.NoError(t, stores[0].WriteIndexPart(t.Context(), 0, name, strings.NewReader("rows"), 4))
		}
		log := forged.createLog(21) // Only the stores link its one batch to the fork.

		unwritable := new(*stores[1])
		unwritable.bucket = unwritableBucket{unwritable.bucket}
		require.Error(t, DiscardForkedBatches(t.Context(), []*Store{stores[0], unwritable}, 0, log, forkHeight, "discarded"))
		require.NoError(t, DiscardForkedBatches(t.Context(), stores, 0, log, forkHeight, "discarded"))

		shared := []protocol.BatchRange{{First: 1, Last: 5}, {First: 6, Last: forkHeight}}
		for index, expected := range [][]protocol.BatchRange{slices.Concat(shared, realSegments), shared} {
			listed, err := stores[index].listGroupSegments(t.Context(), 0, 1)
			require.NoError(t, err)
			require.Equal(t, expected, listed)
			_, err = stores[index].readObject(t.Context(), "discarded/"+FormatSegmentName(0, getSegmentHeights(1)))
			require.NoError(t, err)
		}
		snapshots, err := stores[0].ListSnapshots(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, []Snapshot{realSnapshot}, snapshots)
		parts, err := stores[0].ListIndexParts(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, []string{"1-5"}, parts)
	})
}

func TestSegmentThatContinuesTheForkedLogIsNotMoved(t *testing.T) {
	history, address := newTestHistory(t, 0, 8), "file://"+t.TempDir()
	log := history.createLog(1)
	history.addBatches(3)
	history.uploadAll(address)
	stores := history.openStores(address)

	err := DiscardForkedBatches(t.Context(), stores, 0, log, 7, "discarded")

	require.ErrorContains(t, err, "batch 10, which the log lacks")
	history.requireStoredBatches(address)
}
