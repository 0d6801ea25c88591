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

// This test is expected to fail: it passes while its bug shows. See journal/bug-faulty-sole-holder-keeps-its-pivot.md.
func TestKnownBugSoleHolderThatLacksAChainCannotDisplaceAFaultyPeer(t *testing.T) {
	network := newSmallNetwork(t)
	correct, faulty := network.addMassWipePeers()
	correct.services[0].SetUnavailableChains([]protocol.ChainID{1})
	faulty.filterPayload = dropChunks
	joiner := network.addJoiner()

	require.False(t, network.scheduler.RunUntil(3*time.Minute, joiner.isDone), "the bug is fixed: require a restore of the other chains")

	faulty.killProcess(0)
	joiner.waitForRestore()
	require.Equal(t, []protocol.ChainID{1}, joiner.listRefusedChains())
}
