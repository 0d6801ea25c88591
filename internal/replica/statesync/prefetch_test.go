package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// idleTransfer requests nothing.
type idleTransfer struct{ *Attempt }

func (t idleTransfer) ListSources() []protocol.PublicKey { return t.Sources }
func (idleTransfer) AddSource(protocol.PublicKey)        {}
func (idleTransfer) IsAwaitingPeers() bool               { return false }
func (idleTransfer) Abandon(error)                       {}
func (idleTransfer) Stop()                               {}

// startPrefetch returns a joiner that has been offered a prefetch, and the list of its attempts.
func startPrefetch(t *testing.T) (joiner *testNode, attempts *[]*Attempt) {
	network := newTestNetwork(newBusyState(t, 10, 1<<10).testState, 1)
	network.addSources(3)
	joiner, attempts = network.addNode(storage.NewMemoryEngine(nil)), new([]*Attempt)
	joiner.services[0].config.NewTransfer = func(attempt *Attempt) Transfer {
		*attempts = append(*attempts, attempt)
		return idleTransfer{attempt}
	}
	joiner.startRestore()
	require.True(t, network.scheduler.RunUntil(time.Second, func() bool { return len(*attempts) > 0 }))
	require.NotNil(t, (*attempts)[0].Prefetch)
	return joiner, attempts
}

func TestFinalPivotWaitsForThePrefetchesOfOtherPartitions(t *testing.T) {
	const otherPartition = 1
	joiner, attempts := startPrefetch(t)
	joiner.budget.preliminary.addPartition(otherPartition)

	(*attempts)[0].Prefetch.Finish()
	joiner.network.scheduler.RunFor(5 * time.Second)
	require.Len(t, *attempts, 1)

	joiner.budget.preliminary.removePartition(otherPartition)
	joiner.network.scheduler.RunFor(offerInterval)
	require.Len(t, *attempts, 2)
	require.Nil(t, (*attempts)[1].Prefetch)
	require.True(t, joiner.services[0].slot.isReleased, "the final pivots of all partitions download at once")
}

func TestNoPartitionWaitsForAStalledOrSkippedPrefetch(t *testing.T) {
	joiner, _ := startPrefetch(t)
	require.False(t, joiner.budget.preliminary.hasEnded())
	joiner.network.scheduler.RunFor((slotStallTimeouts + 1) * minChunkTimeout)
	require.True(t, joiner.budget.preliminary.hasEnded())

	joiner, attempts := startPrefetch(t)
	(*attempts)[0].Prefetch.Skip()
	require.True(t, joiner.budget.preliminary.hasEnded())
	require.Equal(t, (*attempts)[0].Pivot, (*attempts)[1].Pivot)
	require.Nil(t, (*attempts)[1].Prefetch)
}
