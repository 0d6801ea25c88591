package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// standbyCluster has a load of payments, and a joiner whose node pretends to download another partition.
type standbyCluster struct {
	*testCluster
	joiner      *testNode
	isRestoring bool
	// downloadBytesPerSecond is the rate of that download.
	downloadBytesPerSecond int
}

// launchStandbyCluster returns when the joiner has replayed its pivot.
func launchStandbyCluster(t *testing.T, memberCount int) *standbyCluster {
	const stepsPerSecond = 20
	c := &standbyCluster{isRestoring: true, downloadBytesPerSecond: 100 << 20}
	c.testCluster = launchCommittee(t, memberCount, func(config *Config) { config.IsRestoring = func() bool { return c.isRestoring } })
	c.joiner = c.nodes[memberCount-1]
	var runStep func()
	runStep = func() {
		c.nodes[0].startOperations(c.newTransfer(protocol.ChainID(c.operationCount%2), protocol.ChainID(1-c.operationCount%2), 0))
		c.joiner.config.RestoreBudget.RecordDownload(c.downloadBytesPerSecond/stepsPerSecond, c.Now())
		c.Schedule(time.Second/stepsPerSecond, runStep)
	}
	runStep()
	c.RunFor(3 * time.Second)
	c.joiner.loop.Stop()
	c.RunFor(3 * time.Second)
	restartWithEmptyDisks([]*testNode{c.joiner})
	c.joiner.config.RestoreBudget.RecordDownload(c.downloadBytesPerSecond, c.Now())
	c.waitUntil("replayed pivot", func() bool { return c.joiner.follower.applied != nil })
	return c
}

func TestVersion4PartitionFollowsWithoutVotingUntilItsStandbyEnds(t *testing.T) {
	t.Parallel()
	for cause, endStandby := range map[string]func(*standbyCluster){
		"finished download": func(c *standbyCluster) { c.isRestoring = false },
		"slow download":     func(c *standbyCluster) { c.downloadBytesPerSecond = 1 << 20 },
		"no spare voters":   func(c *standbyCluster) { c.nodes[1].loop.Stop() },
		"no quorum": func(c *standbyCluster) {
			c.nodes[1].loop.Stop()
			c.nodes[2].loop.Stop()
		},
	} {
		t.Run(cause, func(t *testing.T) {
			c := launchStandbyCluster(t, 7)
			c.RunFor(2 * standbyLag)
			status := c.joiner.Status()
			require.Equal(t, PhaseReplaying, status.Phase)
			require.False(t, status.Serving || status.Consensus.Voting)
			require.Less(t, c.Now().Sub(status.Applied.Header.Timestamp.Time()), standbyLag+1500*time.Millisecond)

			endStandby(c)

			require.True(t, c.RunUntil(3*time.Second, func() bool { return c.joiner.Status().Phase == PhaseReady }))
			c.nodes[1].loop.Stop()
			c.nodes[2].loop.Stop()
			height := c.nodes[0].Status().AppliedHeight
			c.waitUntil("batches that need the joiner's votes", func() bool { return c.nodes[0].Status().AppliedHeight > height+10 })
		})
	}
}

func TestVersion4PartitionHasNoStandbyIfTheMarginNeedsItsVotes(t *testing.T) {
	c := launchStandbyCluster(t, 4)
	require.False(t, c.joiner.startup.standby.isActive)
	c.waitUntilReady()
}
