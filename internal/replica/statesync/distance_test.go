package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
)

// startDistantJoiner uses the production chunk size, and a round trip of 200 ms.
func startDistantJoiner(t *testing.T, partitionCount, chainCount int) *testNode {
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), partitionCount, chainCount, 16<<20), 1)
	network.options.ChunkBytes, network.extraLatency = DefaultOptions().ChunkBytes, 100*time.Millisecond
	network.addSources(6)
	return network.addJoiner()
}

func TestDistantJoinerSplitsLargeChainsOverItsWindow(t *testing.T) {
	joiner := startDistantJoiner(t, 1, 10)
	joiner.network.scheduler.RunUntil(time.Minute, func() bool {
		for _, request := range joiner.services[0].requests {
			require.Less(t, request.estimatedBytes, joiner.budget.flow.GetWindowBytes()/3)
		}
		return joiner.isDone()
	})
	joiner.requireExactCopy()
}

func TestDistantJoinerPlansLaterPartitionsDuringTheFirstDownload(t *testing.T) {
	joiner := startDistantJoiner(t, 2, 200)
	first, second, scheduler := joiner.services[0], joiner.services[1], joiner.network.scheduler
	callbacks := second.restore.callbacks
	second.CancelRestore()
	require.True(t, scheduler.RunUntil(time.Minute, func() bool { return first.progress.DownloadedBytes > 1<<20 }))

	second.Restore(callbacks)

	require.True(t, scheduler.RunUntil(time.Minute, func() bool { return second.progress.TotalBytes > 0 }))
	require.Less(t, first.Progress().DoneBytes, first.Progress().TotalBytes*3/4)
	joiner.requireExactCopy()
}
