package rejoin

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// newBusyNetwork has a pivot with a long tail, so that a lone joiner fetches its records first.
func newBusyNetwork(t *testing.T) *testNetwork {
	network := newSmallNetwork(t)
	for range 70 {
		network.addBatch(false, newTransfer(busyChain, 1, 1))
	}
	network.addSavepoint()
	network.options.MinLatePivotBytes = 1 << 20
	network.scheduler.RunFor(network.executor.Header().Timestamp.Time().Sub(network.scheduler.Now()))
	return network
}

func TestJoinerFetchesRecordsOnceAndRestoresALaterPivot(t *testing.T) {
	network := newBusyNetwork(t)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return joiner.services[0].prefetched != nil }))
	firstPivot := network.executor.Header().Height
	prefetchedBytes := joiner.readBytes
	require.Greater(t, prefetchedBytes, 2<<20)

	network.addBatch(false, network.newRecordUpdate(9), network.newRecordUpdate(10))
	network.addSavepoint()
	for _, source := range sources {
		source.replaceDisk()
	}

	joiner.requireExactCopy()
	require.Equal(t, []protocol.BatchHeight{firstPivot, network.executor.Header().Height}, joiner.pivots)
	require.Less(t, joiner.readBytes-prefetchedBytes, 300<<10)
	require.True(t, joiner.getProgress().UsedLatePivot)
	require.Nil(t, joiner.services[0].prefetched)
	joiner.requireIdleBudget()
}

func TestJoinerMakesOnePassUnlessAPrefetchPays(t *testing.T) {
	for name, prepare := range map[string]func(*testNetwork){
		"few records":   func(n *testNetwork) { n.options.MinLatePivotBytes = 3 << 20 },
		"no quorum":     func(n *testNetwork) { n.scheduler.RunFor(time.Minute) },
		"other joiners": func(n *testNetwork) { n.addNode(newMemoryDisk()); n.addNode(newMemoryDisk()) },
	} {
		t.Run(name, func(t *testing.T) {
			network := newBusyNetwork(t)
			prepare(network)
			network.addSources(3)
			joiner := network.addJoiner()
			joiner.requireExactCopy()
			require.False(t, joiner.getProgress().UsedLatePivot)
			require.Len(t, slices.Compact(joiner.pivots), 1)
		})
	}
}

func TestPagesOfAnInterruptedPrefetchAreReusedOrDeleted(t *testing.T) {
	network := newBusyNetwork(t)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	joiner.waitForBytes(3 << 19)
	joiner.killProcess(1)
	var updates []protocol.Operation
	for chain := range protocol.ChainID(40) {
		updates = append(updates, network.newRecordUpdate(5*chain))
	}
	network.addBatch(false, updates...)
	network.addSavepoint()
	for _, source := range sources {
		source.replaceDisk()
	}

	joiner.startProcess()
	joiner.startRestore()

	joiner.requireExactCopy()
	require.Greater(t, joiner.getProgress().ReusedBytes, uint64(1<<20))
}

func TestChainWhosePagesThePrefetchLacksIsFetchedByTheRestore(t *testing.T) {
	network := newBusyNetwork(t)
	const damagedChain = protocol.ChainID(9)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	joiner.waitForBytes(20 << 10) // The only piece has arrived.
	for _, source := range sources {
		source.corruptItems(new(damagedChain))
	}
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return joiner.services[0].prefetched != nil }))
	require.Len(t, joiner.services[0].prefetched, len(network.loadState(0, network.stores[0]).RecordRoots)-1)
	for _, source := range sources {
		source.corruptItems(new(unopenedChain))
	}

	joiner.requireExactCopy()
}
