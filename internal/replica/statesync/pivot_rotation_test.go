package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// addMassWipePeers returns the only holders of two pivots. Two more peers have none.
func (n *testNetwork) addMassWipePeers() (earlierHolder, laterHolder *testNode) {
	earlierHolder = n.addSources(1)[0]
	n.addSavepoint(10, 1)
	n.dropOldSavepoints()
	laterHolder = n.addSources(1)[0]
	n.addNode(storage.NewMemoryEngine(nil))
	n.addNode(storage.NewMemoryEngine(nil))
	return earlierHolder, laterHolder
}

func TestSoleCorrectHolderDisplacesThePivotOfAFaultyPeer(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"slow chunks": func(faulty *testNode) { faulty.bytesPerSecond /= 100 },
		"no chunks":   func(faulty *testNode) { faulty.filterPayload = dropChunks },
	} {
		t.Run(name, func(t *testing.T) {
			network := newSmallNetwork(t)
			correct, faulty := network.addMassWipePeers()
			injectFault(faulty)
			joiner := network.addJoiner()

			require.Less(t, joiner.waitForRestore(), time.Minute)
			require.Equal(t, getLatestSavepoint(faulty.stores[0]).Height(), joiner.pivots[0])
			require.Equal(t, getLatestSavepoint(correct.stores[0]).Height(), getLatestSavepoint(joiner.stores[0]).Height())
			require.Empty(t, joiner.listRefusedChains())
		})
	}
}

func TestFaultyHolderOfAnEarlierPivotOnlyDelaysALongDownload(t *testing.T) {
	for _, refusesChain := range []bool{false, true} {
		t.Run(fmt.Sprintf("refusesChain=%t", refusesChain), func(t *testing.T) {
			network := newSmallNetwork(t)
			faulty, correct := network.addMassWipePeers()
			correct.bytesPerSecond /= 30
			if refusesChain {
				faulty.services[0].SetUnavailableChains([]protocol.ChainID{1})
			} else {
				faulty.filterPayload = dropChunks
			}
			joiner := network.addJoiner()

			require.Less(t, joiner.requireExactCopy(), 3*time.Minute)
			require.Contains(t, joiner.pivots, getLatestSavepoint(faulty.stores[0]).Height())
		})
	}
}

func TestSoleHolderThatLacksAChainDisplacesAFaultyPeer(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"slow chunks": func(faulty *testNode) { faulty.bytesPerSecond /= 100 },
		"no chunks":   func(faulty *testNode) { faulty.filterPayload = dropChunks },
	} {
		t.Run(name, func(t *testing.T) {
			network := newSmallNetwork(t)
			correct, faulty := network.addMassWipePeers()
			correct.services[0].SetUnavailableChains([]protocol.ChainID{1})
			injectFault(faulty)
			joiner := network.addJoiner()

			require.Less(t, joiner.waitForRestore(), 5*time.Minute)
			require.Equal(t, getLatestSavepoint(correct.stores[0]).Height(), getLatestSavepoint(joiner.stores[0]).Height())
			require.Equal(t, []protocol.ChainID{1}, joiner.listRefusedChains())
		})
	}
}

func TestSilentSourceOnlyDelaysARestoreFromAHolderThatLacksAChain(t *testing.T) {
	network := newSmallNetwork(t)
	holders := network.addSources(2)
	network.addNode(storage.NewMemoryEngine(nil))
	network.addNode(storage.NewMemoryEngine(nil))
	holders[0].services[0].SetUnavailableChains([]protocol.ChainID{1})
	holders[1].filterPayload = dropChunks
	joiner := network.addJoiner()

	require.Less(t, joiner.waitForRestore(), 5*time.Minute)
	require.Equal(t, []protocol.ChainID{1}, joiner.listRefusedChains())
}

func TestChainThatAFaultyPeerWithholdsIsRepairedFromAVerySlowHolder(t *testing.T) {
	network := newSmallNetwork(t)
	faulty, correct := network.addMassWipePeers()
	correct.bytesPerSecond /= 100
	faulty.services[0].SetUnavailableChains([]protocol.ChainID{1})
	joiner := network.addJoiner()

	require.Greater(t, joiner.waitForRestore(), 7*minPivotTimeout, "the correct holder gets three turns")
	require.Equal(t, []protocol.ChainID{1}, joiner.listRefusedChains())
	// The first attempts can wait behind the chunks of the abandoned pivot. The ledger repeats them too.
	for deadline := network.scheduler.Now().Add(time.Minute); joiner.repairChain(1) != nil; network.scheduler.RunFor(time.Second) {
		require.True(t, network.scheduler.Now().Before(deadline), "chain 1 was not repaired")
	}
}
