package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
)

func TestRestoreSlotIsHeldOnlyWhileTheReplayProgresses(t *testing.T) {
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 5, 50, 50<<10), 1)
	network.addSources(3)
	joiner, slotCount := network.addJoiner(), newTestBudget().restores.free
	for joiner.unreplayedCount = 100; joiner.unreplayedCount > 80; joiner.unreplayedCount-- {
		network.scheduler.RunFor(minChunkTimeout)
	}
	require.Len(t, joiner.results, slotCount)
	require.Len(t, joiner.pivots, slotCount, "a waiting partition must not choose its pivot yet")
	for _, service := range joiner.services {
		require.Positive(t, service.Progress().TotalBytes)
	}

	joiner.requireExactCopy() // The replays have stalled.
	network.scheduler.RunFor(time.Minute)
	require.Equal(t, slotCount, joiner.budget.restores.free)
}

func TestCancelledRestoreReleasesItsSlot(t *testing.T) {
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 5, 50, 50<<10), 1)
	joiner := network.addJoiner()
	network.scheduler.RunFor(offerInterval)
	require.Zero(t, joiner.budget.restores.free)
	for _, service := range joiner.services {
		service.CancelRestore()
	}
	network.scheduler.RunFor(offerInterval)
	require.Equal(t, newTestBudget().restores.free, joiner.budget.restores.free)
}
