package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberWhoseVotesAreLostReportsItsInactivity(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	silent := c.listFollowers()[0]
	c.filter = func(from, _ *node, _ message) bool { return from != silent }
	c.runFor(15 * time.Second)
	for _, n := range c.nodes {
		status := n.machine.Status()
		require.True(t, status.Voting)
		if n == silent {
			require.Greater(t, status.Inactivity, 10*time.Second)
		} else {
			require.Zero(t, status.Inactivity)
		}
	}
	c.filter = nil
	require.True(t, c.runUntil(2*time.Second, func() bool { return silent.machine.Status().Inactivity == 0 }))
}
