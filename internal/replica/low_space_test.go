package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestStartOnAFullDiskAppendsNothingUntilSpaceIsFreed(t *testing.T) {
	for _, remedy := range []string{"archive report", "larger disk"} {
		t.Run(remedy, func(t *testing.T) {
			archive, isLow := protocol.PublicKey{1}, true
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				config.CountRequiredArchives, config.ListArchives = func(int) int { return 1 }, func() []protocol.PublicKey { return archives }
				config.Store.IsLowOnSpace = func() bool { return isLow }
			})
			archives = []protocol.PublicKey{archive}
			c.RunFor(30 * time.Second)
			n := c.nodes[0]
			n.restartProcess()
			expectedHeight := n.log.NextHeight()
			c.RunFor(10 * time.Second)
			require.Equal(t, expectedHeight, n.log.NextHeight())

			if isLow = remedy == "archive report"; isLow {
				n.reportArchivedHeight(archive, expectedHeight)
				require.Greater(t, n.log.FirstHeight(), protocol.BatchHeight(1))
			}
			c.waitUntilReady()
			require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
		})
	}
}

func TestWaitForArchivesEndsIfTheQuorumNeedsTheReplica(t *testing.T) {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
		config.Store.IsLowOnSpace = func() bool { return true }
	})
	archives = []protocol.PublicKey{{1}}
	c.RunFor(30 * time.Second)
	for _, n := range c.nodes[:2] {
		n.restartProcess()
		c.RunFor(2 * time.Second)
	}
	c.RunFor(10 * time.Second)
	require.NoError(t, c.nodes[2].submitOperation(c.newTransfer(0, 1, 0)).Err)
}
