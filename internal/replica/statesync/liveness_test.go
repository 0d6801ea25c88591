package statesync

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// repairChain returns the result of ReplaceChain for the latest checkpoint of chain id.
func (n *testNode) repairChain(id protocol.ChainID) (err error) {
	isDone := false
	n.services[0].ReplaceChain(id, n.network.readEntry(id), nil, func(result error) { err, isDone = result, true })
	require.True(n.network.t, n.network.scheduler.RunUntil(time.Hour, func() bool { return isDone }))
	return err
}

func TestRepairReusesLocalPagesAndCancelsTheirDeletion(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSavepoint(4000, 5)
	network.dropOldSavepoints()
	node, entry := network.addSources(2)[0], network.readEntry(5)
	keys, err := node.stores[0].ListChainPages(5)
	require.NoError(t, err)
	require.NoError(t, node.stores[0].MarkObsolete(entry.BatchHeight, keys))
	head, err := node.stores[0].Read(node.stores[0].LocateHead(5, entry.BatchHeight))
	require.NoError(t, err)

	require.NoError(t, node.repairChain(5))

	require.Less(t, node.readBytes, len(head)+100)
	require.NoError(t, node.stores[0].CollectGarbage(entry.BatchHeight))
	require.Zero(t, network.countDifferences(node.stores))
}

func TestRepairLeasesASavepointAtEveryPeer(t *testing.T) {
	network := newSmallNetwork(t)
	nodes := network.addSources(4)
	network.extraLatency = 2 * network.options.leaseDuration / 5
	require.NoError(t, nodes[0].repairChain(5))
	network.scheduler.RunFor(network.extraLatency)
	for _, source := range nodes[1:] {
		require.Equal(t, getLatestSavepoint(source.stores[0]).Height(), source.services[0].FindLeasedHeight())
	}
}

func TestRepairsDoNotStarveTheRestoreOfAnotherPartition(t *testing.T) {
	const concurrentRepairCount = 32
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 2, testChainCount, 4<<20), 1)
	network.addSources(4)
	id := protocol.ChainID(1)
	for network.verifier.Network().PartitionOf(id) != 0 {
		id++
	}
	node, entry, isDone := network.addNode(storage.NewMemoryEngine(nil)), network.readEntry(id), false
	var repeatRepair func(error)
	repeatRepair = func(error) { node.services[0].ReplaceChain(id, entry, nil, repeatRepair) }
	for range concurrentRepairCount {
		repeatRepair(nil)
	}

	node.services[1].Restore(RestoreCallbacks{
		IsAcceptable: func(*protocol.Certificate) bool { return true }, OnPivot: func(_ *protocol.Certificate, proceed func()) { proceed() },
		CountUnreplayed: func() uint64 { return 0 }, OnDone: func(error) { isDone = true },
	})

	require.True(t, network.scheduler.RunUntil(20*time.Second, func() bool { return isDone }))
}

func TestCrashLosesOnlyTheLastMomentsOfASlowDownload(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(3)
	joiner := network.addJoiner()
	for crashCount := 0; !network.scheduler.RunUntil(2*time.Second, joiner.isDone); crashCount++ {
		require.Less(t, crashCount, 10)
		joiner.killProcess(0)
		joiner.startProcess()
		joiner.startRestore()
	}
	joiner.requireExactCopy()
}

// addPrivateSource returns a source with a pivot that its correctCount correct peers lack. Their first offers are lost.
func (n *testNetwork) addPrivateSource(correctCount int) *testNode {
	correctState := n.cloneState()
	n.addSavepoint(10, 1)
	n.dropOldSavepoints()
	private := n.addSources(1)[0]
	for range correctCount {
		payloadCount := 0
		n.addNode(correctState.CloneAfterCrash(1)).filterPayload = func(payload []byte) []byte {
			if payloadCount++; payloadCount == 1 {
				return nil
			}
			return payload
		}
	}
	return private
}

func TestJoinerLeavesAPivotThatOnlyASlowPeerOffers(t *testing.T) {
	network := newSmallNetwork(t)
	private := network.addPrivateSource(3)
	private.bytesPerSecond /= 100
	joiner := network.addJoiner()

	require.Less(t, joiner.waitForRestore(), 10*time.Second)
	require.Equal(t, getLatestSavepoint(private.stores[0]).Height(), joiner.pivots[0])
}

func TestSoleSourceCannotMakeAJoinerRefuseAChainBeforeAFullPoll(t *testing.T) {
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, 10, 1<<10), 1)
	private := network.addPrivateSource(2)
	private.services[0].SetUnavailableChains([]protocol.ChainID{5})
	network.addNode(storage.NewMemoryEngine(nil)) // It answers at once, with no pivot.
	joiner := network.addJoiner()

	joiner.waitForRestore()

	require.Equal(t, getLatestSavepoint(private.stores[0]).Height(), joiner.pivots[0])
	require.Empty(t, joiner.listRefusedChains())
}

func TestQueuedRequestsOfOnePeerTakeBoundedMemory(t *testing.T) {
	const partitionCount = 8
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), partitionCount, partitionCount, 1<<10), 1)
	nodes := network.addSources(2)
	request := chunkRequest{items: make([]item, maxChunkItems)}
	for index := range request.items {
		request.items[index] = item{kind: itemHead, entry: &protocol.ManifestEntry{}}
	}
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	payload, initialBytes := request.AppendTo([]byte{kindChunkRequest}), measureHeap()

	for _, service := range nodes[0].services {
		for range maxQueuedRequests {
			require.NoError(t, service.HandleMessage(nodes[1].key, payload))
		}
	}

	require.Less(t, measureHeap()-initialBytes, int64(2*maxQueuedRequestBytes))
	runtime.KeepAlive(network)
}

// The peers include the previous committee, whose machines may be gone.
func TestRetiredPeersDoNotKeepAJoinerOnAPrivatePivot(t *testing.T) {
	network := newSmallNetwork(t)
	private := network.addPrivateSource(2)
	private.bytesPerSecond /= 100
	for range 4 {
		network.addNode(storage.NewMemoryEngine(nil)).filterPayload = func([]byte) []byte { return nil }
	}
	joiner := network.addJoiner()

	require.Less(t, joiner.waitForRestore(), 10*time.Second)
	require.Equal(t, getLatestSavepoint(private.stores[0]).Height(), joiner.pivots[0])
}
