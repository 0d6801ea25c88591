package rejoin

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine/v4/durable"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// fetchChain runs a repair to its end.
func (n *testNode) fetchChain(leaf manifest.Leaf) (snapshot *v4.Snapshot, err error) {
	isDone := false
	n.services[0].FetchChain(leaf, func(fetched *v4.Snapshot, fetchErr error) { snapshot, err, isDone = fetched, fetchErr, true })
	require.True(n.network.t, n.network.scheduler.RunUntil(time.Minute, func() bool { return isDone }))
	return snapshot, err
}

func TestRepairFetchesANewerCheckpointAndLeavesNoReplacedPage(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	network.addBatch(false, network.newRecordUpdate(payrollChain))
	network.addSavepoint()
	network.addSources(3)[0].corruptItems(nil)
	leaf := network.findLeaf(payrollChain)
	snapshot, err := node.fetchChain(leaf)
	require.NoError(t, err)
	require.Len(t, snapshot.Unfinished, 1500)
	require.Equal(t, leaf.Hash, new(snapshot.ComputeCheckpoint()).ComputeLeaf())
	require.NoError(t, node.stores[0].Pages.CollectGarbage(snapshot.BatchHeight))
	require.True(t, maps.Equal(network.hashPages(network.stores[0]), network.hashPages(node.stores[0])))
	node.requireIdleBudget()
}

func TestRepairReplacesADamagedPageAndCancelsTheDeletionOfTheOthers(t *testing.T) {
	network := newTestNetwork(newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 1, recordBytes: 1 << 20}), 1)
	sources := network.addSources(3)
	node := sources[0]
	keys, err := node.stores[0].Pages.ListKeys()
	require.NoError(t, err)
	require.NoError(t, node.disk.engine.Write([]storage.Mutation{{Key: keys[len(keys)/2][:], Value: []byte("damaged")}}))
	require.NoError(t, node.stores[0].Pages.MarkObsolete(0, keys))
	snapshot, err := node.fetchChain(network.findLeaf(0))
	require.NoError(t, err)
	require.Equal(t, network.savedRoots[durable.RecordsOf(0)], snapshot.Extension.Records)
	require.Less(t, node.readBytes, 100<<10)
	require.NoError(t, node.stores[0].Pages.CollectGarbage(0))
	require.True(t, maps.Equal(network.hashPages(network.stores[0]), network.hashPages(node.stores[0])))
}

func TestRepairFailsWithoutASourceAndEndsSilentlyAtARestore(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	_, err := node.fetchChain(network.findLeaf(9))
	require.ErrorIs(t, err, statesync.ErrNoSource)
	sources := network.addSources(2)
	_, err = node.fetchChain(manifest.Leaf{Chain: 9})
	require.ErrorIs(t, err, statesync.ErrNoSource)

	for _, source := range sources {
		source.filterResponses(dropPayload)
	}
	node.services[0].FetchChain(network.findLeaf(9), func(*v4.Snapshot, error) { require.Fail(t, "the repair has ended") })
	network.scheduler.RunFor(5 * time.Second)
	for _, source := range sources {
		require.Equal(t, network.executor.Header().Height, source.services[0].FindLeasedHeight())
	}
	node.startRestore()
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return len(node.pivots) > 0 }))
	for _, source := range sources {
		source.filterPayload = nil
	}
	node.requireExactCopy()
	node.requireIdleBudget()
}
