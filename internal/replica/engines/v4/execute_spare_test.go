package v4

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestMemoryOfALargeExecutionIsFreedOnlyAfterSmallBatches(t *testing.T) {
	var executor batchExecutor
	var now protocol.Timestamp
	commitBatch := func(batchBytes int, delay time.Duration) (isKept bool) {
		now = now.Add(delay)
		executor.keepSpare(new(partition.Execution), batchBytes, now)
		return executor.spare != nil
	}
	require.True(t, commitBatch(retainedBatchBytes, 0))
	require.True(t, commitBatch(1, 2*spareLifetime))
	require.True(t, commitBatch(1<<20, 0))
	require.True(t, commitBatch(1<<18, 2*spareLifetime))
	require.True(t, commitBatch(1, spareLifetime/2))
	require.False(t, commitBatch(1, spareLifetime/2))
	require.True(t, commitBatch(1, spareLifetime))
}
