package rejoin

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// fetchChain runs a repair to its end.
func (n *testNode) fetchChain(leaf manifest.Leaf) (fetched *FetchedChain, err error) {
	isDone := false
	n.services[0].FetchChain(leaf, func(result *FetchedChain, fetchErr error) { fetched, err, isDone = result, fetchErr, true })
	require.True(n.network.t, n.network.scheduler.RunUntil(time.Minute, func() bool { return isDone }))
	return fetched, err
}

// saveRecords saves the version with root of the records of a fetched chain, and deletes the pages that this makes obsolete.
func (n *testNode) saveRecords(chain protocol.ChainID, fetched *FetchedChain, root merkle.Ref) {
	t, store, id, height := n.network.t, n.stores[0], durable.RecordsOf(chain), fetched.Snapshot.BatchHeight
	obsolete, err := store.SaveMap(height, durable.MapChange{
		ID: id, Previous: fetched.Snapshot.Extension.Records, SurplusPages: fetched.SurplusPages,
		Current: merkle.OpenMap(id.Layout(), root, store.OpenPages(id)),
	})
	require.NoError(t, err)
	require.NoError(t, store.Pages.MarkObsolete(height, obsolete))
	require.NoError(t, store.Pages.CollectGarbage(height))
}

func TestRepairFetchesANewerCheckpointAndLeavesNoReplacedPage(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	network.addBatch(false, network.newRecordUpdate(payrollChain))
	network.addSavepoint()
	network.addSources(3)[0].corruptItems(nil)
	leaf := network.findLeaf(payrollChain)
	fetched, err := node.fetchChain(leaf)
	require.NoError(t, err)
	snapshot := fetched.Snapshot
	require.Len(t, snapshot.Unfinished, 1500)
	require.Equal(t, leaf.Hash, new(snapshot.ComputeCheckpoint()).ComputeLeaf())
	node.saveRecords(payrollChain, fetched, snapshot.Extension.Records)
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
	fetched, err := node.fetchChain(network.findLeaf(0))
	require.NoError(t, err)
	require.Equal(t, network.savedRoots[durable.RecordsOf(0)], fetched.Snapshot.Extension.Records)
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
	node.services[0].FetchChain(network.findLeaf(9), func(*FetchedChain, error) { require.Fail(t, "the repair has ended") })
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

// After a crash, the node executes again from its savepoint, and may next save records that have the same pages.
func TestRepairDeletesNoPageBeforeASavepointHasTheChain(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	savedPages, savedRoot := network.hashPages(node.stores[0]), network.savedRoots[durable.RecordsOf(9)]
	network.addBatch(false, network.newRecordUpdate(9))
	network.addSavepoint()
	network.addSources(3)
	fetched, err := node.fetchChain(network.findLeaf(9))
	require.NoError(t, err)
	node.killProcess(1)
	node.startProcess()
	require.NoError(t, node.stores[0].Pages.CollectGarbage(fetched.Snapshot.BatchHeight))
	remainingPages := network.hashPages(node.stores[0])
	for key := range savedPages {
		require.True(t, remainingPages[key] == savedPages[key], "page %x is deleted", key)
	}

	fetched, err = node.fetchChain(network.findLeaf(9))
	require.NoError(t, err)
	require.NotEmpty(t, fetched.SurplusPages)
	node.saveRecords(9, fetched, savedRoot)
	require.True(t, maps.Equal(savedPages, network.hashPages(node.stores[0])))
}

func TestRepairReplacesOnlyTheDamagedPagesOfTheInbox(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(3)[0]
	keys, err := node.services[0].listMapKeys(protocol.AdminChain, durable.Inbox)
	require.NoError(t, err)
	require.Greater(t, len(keys), 4)
	require.NoError(t, node.disk.engine.Write([]storage.Mutation{{Key: keys[1][:], Value: []byte("damaged")}, {Key: keys[len(keys)-1][:]}}))

	isDone := false
	node.services[0].FetchPartitionMap(durable.MapRoot{ID: durable.Inbox, Ref: network.executor.State().Inbox}, func(err error) {
		require.NoError(t, err)
		isDone = true
	})

	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return isDone }))
	require.True(t, maps.Equal(network.hashPages(network.stores[0]), network.hashPages(node.stores[0])))
	require.Less(t, node.readBytes, 100<<10)
	node.requireIdleBudget()
}
