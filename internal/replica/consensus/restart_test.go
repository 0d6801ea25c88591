package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPowerLossAfterEachOfTheFirstBatchesNeedsNoStatement(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 4, 0)
	for range 4 {
		height := c.certifiedHeight + 1
		c.startStoppedNodes()
		require.True(t, c.runUntil(10*time.Second, func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.disk.getHeight() < height })
		}), "batch %d", height)
		require.False(t, slices.ContainsFunc(c.nodes, func(n *node) bool { return n.machine.fence.intact }))
		c.killAllNodes()
	}
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(10*time.Second))
}

func TestMassWipeEndsOnceAQuorumHasRestored(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	restoring := c.nodes[3]
	c.afterInput = func(n *node) {
		if n == restoring {
			n.machine.SetReady(n.getTime(), false)
		}
	}
	c.filter = func(from, _ *node, sent message) bool { return from != restoring || sent.getKind() != kindTimeout }
	wipeNodes(c.nodes[1:])
	require.True(t, c.runBatches(10, 10*time.Second))

	c.afterInput, c.filter = nil, nil
	restoring.machine.SetReady(c.now, true)
	require.NoError(t, c.runUntilVoting(5*time.Second))
}
