package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/storage"
)

// loseChainSave stops chain 0 on each of nodes with a failed save that leaves nothing in the store.
func (c *testCluster) loseChainSave(nodes ...*testNode) {
	for _, n := range nodes {
		n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	}
	require.NoError(c.t, nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	for _, n := range nodes {
		c.waitUntil("stopped chain", func() bool { return len(n.Status().UnavailableChains) > 0 })
		n.faults.Set(fault.Settings{})
	}
}

// payOtherChains makes one payment per second that involves neither chain 0 nor chain 1.
func (n *testNode) payOtherChains(duration time.Duration) {
	for range duration / time.Second {
		n.cluster.RunFor(time.Second)
		require.NoError(n.cluster.t, n.submitOperation(n.cluster.newTransfer(2, 3, 0)).Err)
	}
}

// restartAndPay restarts every node, and requires that chain 0 then runs on all of them.
func (c *testCluster) restartAndPay() { c.restartNodesAndPay(c.nodes) }

// restartNodesAndPay is restartAndPay with a restart of only nodes.
func (c *testCluster) restartNodesAndPay(nodes []*testNode) {
	for _, n := range nodes {
		n.restartProcess()
	}
	c.RunFor(time.Second)
	c.waitUntilReady()
	require.NoError(c.t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func (n *testNode) eraseLogAndStore() {
	n.files, n.engine = vfs.NewMem(), storage.NewMemoryEngine(n.faults)
}

func TestStoppedChainPinsTheLogOnlyWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for name, stoppedCount := range map[string]int{"one validator": 1, "two validators": 2, "all validators": 4} {
		t.Run(name, func(t *testing.T) {
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
			})
			archives = []protocol.PublicKey{{1}}
			c.loseChainSave(c.nodes[:stoppedCount]...)
			n := c.nodes[0]
			stopHeight := n.Status().AppliedHeight
			for end := c.Now().Add(stoppedChainRetention + 30*time.Second); c.Now().Before(end); {
				n.reportArchivedHeight(archives[0], n.Status().AppliedHeight)
				require.NoError(t, c.nodes[3].submitOperation(c.newTransfer(2, 3, 0)).Err)
			}

			require.Equal(t, stoppedCount == 1, n.Status().FirstLogHeight > stopHeight)
			archives = nil
			c.restartNodesAndPay(c.nodes[:stoppedCount])
		})
	}
}

func (n *testNode) countLoggedBatches() uint64 { return n.ListReadableRanges().CountBatches() }

func TestLogKeepsOnlyTheBatchesThatChangeAStoppedChain(t *testing.T) {
	t.Parallel()
	for name, stoppedCount := range map[string]int{"one validator": 1, "all validators": 4} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
			c.loseChainSave(c.nodes[:stoppedCount]...)
			n := c.nodes[0]
			c.nodes[1].payOtherChains(30 * time.Second)
			if stoppedCount == 1 {
				require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(0, 1, 0)).Err)
			}
			c.nodes[1].payOtherChains(30 * time.Second)
			batchCount, height := n.countLoggedBatches(), n.Status().AppliedHeight
			c.nodes[1].payOtherChains(30 * time.Second)
			require.Less(t, n.countLoggedBatches(), batchCount+uint64(n.Status().AppliedHeight-height)/4)
			require.Empty(t, n.Status().MissingRanges)
			_, err := n.readChainBlocks(height, 2)
			require.ErrorIs(t, err, storage.ErrReleased)

			for _, other := range c.nodes[stoppedCount:] {
				other.eraseLogAndStore()
			}
			c.restartAndPay()
			c.waitUntil("complete log", func() bool { return len(n.Status().MissingRanges) == 0 })
		})
	}
}

func TestReleasedBatchesAreNotMissingAfterARestart(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	n := c.nodes[0]
	c.loseChainSave(n)
	c.nodes[1].payOtherChains(30 * time.Second)
	require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.nodes[1].payOtherChains(60 * time.Second)
	require.NotEmpty(t, n.config.Log.ListReleasedRanges())

	n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	n.restartProcess()
	for range 300 {
		c.RunFor(100 * time.Millisecond)
		if n.ledger != nil {
			require.Empty(t, n.Status().MissingRanges)
		}
	}
	require.Len(t, n.Status().UnavailableChains, 1)
	require.ErrorIs(t, n.CheckChain(0), ledger.ErrChainStopped)

	n.faults.Set(fault.Settings{})
	c.restartNodesAndPay(c.nodes[:1])
}

// This test is expected to fail: it passes while the bug shows. See journal/bugs/stopped-chain-pins-log.md.
func TestKnownBugBusyStoppedChainPinsTheLogUntilARestart(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	c.loseChainSave(c.nodes[0])
	var heights []protocol.BatchHeight
	for end := c.Now().Add(stoppedChainRetention + 30*time.Second); c.Now().Before(end); c.RunFor(time.Second) {
		// A transfer can expire while the first node leads.
		if result := c.nodes[1].submitOperation(c.newTransfer(0, 1, 0)); result.Err == nil {
			heights = append(heights, result.Outcome.BatchHeight)
		}
	}
	require.Greater(t, len(heights), 50)
	require.Greater(t, c.nodes[1].Status().FirstLogHeight, heights[0])
	for _, height := range heights {
		require.True(t, c.nodes[0].ListReadableRanges().Contains(height), "the bug is fixed: require the pruning instead")
	}
}

func TestSurvivorOfMassWipeRebuildsItsStoppedChain(t *testing.T) {
	t.Parallel()
	for name, prunes := range map[string]bool{"complete log": false, "pruning without an archive": true} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = prunes })
			c.loseChainSave(c.nodes[0])
			require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(0, 1, 0)).Err)
			c.nodes[1].payOtherChains(stoppedChainRetention + 10*time.Second)
			for _, n := range c.nodes[1:] {
				n.eraseLogAndStore()
			}
			c.restartAndPay()
		})
	}
}

func TestStoppedChainPinsTheLogAgainOnceItsQuorumIsSilent(t *testing.T) {
	c := launchCluster(t, nil)
	c.loseChainSave(c.nodes[0])
	c.RunFor(stoppedChainRetention + 10*time.Second)
	require.True(t, c.nodes[0].mayDropLog(0))
	c.nodes[1].loop.Stop()
	c.waitUntil("pinned log", func() bool { return !c.nodes[0].mayDropLog(0) })
}

func TestRestoreKeepsChainThatNoPeerServes(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	c.loseChainSave(c.nodes...)
	c.restoreEachNode()
	c.restartAndPay()
}

// restoreEachNode makes one node after the other lag and restore from its peers. Its stopped chains stay stopped.
func (c *testCluster) restoreEachNode() {
	for index, n := range c.nodes {
		n.loop.Stop()
		c.RunFor(5 * time.Second)
		other := c.nodes[(index+1)%len(c.nodes)]
		other.payOtherChains(2 * maxLagIntervals * n.network.CheckpointInterval)
		stopped, stopHeight := n.unavailableChains, n.Status().AppliedHeight
		for _, source := range c.nodes {
			source.dropsBatches = true // Otherwise catching up ends before the restore starts.
		}
		n.restartProcess()
		n.unavailableChains = stopped // As after a pause of the process.
		c.waitUntil("restore", func() bool { return n.ledger != nil && n.startup.pivot.Header.Height > stopHeight })
		for _, source := range c.nodes {
			source.dropsBatches = false
		}
		c.waitUntil("ready node", func() bool { return n.Status().Phase == PhaseReady })
		other.payOtherChains(5 * time.Second)
	}
}
