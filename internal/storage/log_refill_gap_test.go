package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestRefillBelowTheFirstBatchReportsTheGapAsMissing(t *testing.T) {
	files := vfs.NewMem()
	log, _ := openTestLog(t, files)
	require.NoError(t, log.Reset(10))
	appendBatches(t, log, 1)
	require.NoError(t, log.RefillUnpruned(newRefillEntries(1, 7)))
	require.Equal(t, protocol.NewBatchRanges(8, 9), log.GetIntegrity().Missing)
	require.NoError(t, log.Close())

	log, _ = openTestLog(t, files)
	_, _, err := log.ScrubSegment(1)
	require.NoError(t, err)
	require.Equal(t, protocol.NewBatchRanges(8, 9), log.GetIntegrity().Missing)
	require.NoError(t, log.Refill(newRefillEntries(8, 9)))
	require.Empty(t, log.GetIntegrity().Missing)
	for height := range protocol.BatchHeight(10) {
		_, _, err := log.ReadBatch(height + 1)
		require.NoError(t, err)
	}
}
