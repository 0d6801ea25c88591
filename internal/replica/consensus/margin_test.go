package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryMemberReportsTheMarginThatLateVotersCost(t *testing.T) {
	t.Parallel()
	const memberCount, promptCount, sampleCount = 40, 30, 25
	c := launchCluster(t, 1, memberCount, 0)
	countReports := func() (count int) {
		for _, n := range c.nodes {
			if n.machine.Status().MarginMissed {
				count++
			}
		}
		return count
	}
	require.Zero(t, countReports())

	c.getDelay = func(from, _ *node) time.Duration {
		if from.index < promptCount {
			return 0
		}
		return 150 * time.Millisecond
	}
	c.runFor(2 * time.Second)
	for range sampleCount {
		c.runFor(time.Second)
		require.Len(t, c.nodes[0].machine.Status().ActiveMembers, memberCount)
		require.Equal(t, memberCount, countReports())
	}

	c.getDelay = nil
	c.runFor(5 * time.Second)
	require.Zero(t, countReports())
}
