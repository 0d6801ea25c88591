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

// countMarginWaits returns how many of the next batchCount batches took a margin wait longer than the batch interval.
func (c *cluster) countMarginWaits(batchCount int) (count int) {
	for range batchCount {
		if c.measureLongestGap(1) > c.batchInterval+c.timing.MarginWait {
			count++
		}
	}
	return count
}

func TestDisconnectedVotersDelayOnlyThreeBatches(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 40} {
		c := launchCluster(t, 1, memberCount, 0)
		leader, disconnected := c.findLeader().machine, c.listFollowers()[:memberCount/4]
		for _, n := range disconnected {
			n.side = 1
		}
		require.True(t, c.runBatches(3, time.Second))
		require.Zero(t, c.countMarginWaits(20))
		require.Len(t, leader.Status().ActiveMembers, memberCount-len(disconnected))
		require.True(t, leader.Status().MarginMissed)

		disconnected[0].side = 0
		c.runFor(time.Second)
		missCount := c.sumCounters(getMarginMisses)
		require.True(t, c.runBatches(20, time.Minute))
		require.Equal(t, missCount, c.sumCounters(getMarginMisses), "a member that votes again counts towards the margin")
	}
}

func TestRoundChangeWaitsOnceForDisconnectedVoters(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 40, 0)
	c.runFor(c.batchInterval / 2)
	for _, n := range append(c.listFollowers()[:9:9], c.findLeader()) {
		n.side = 1
	}
	require.True(t, c.runBatches(1, time.Second))
	require.Equal(t, 30, c.certified[c.certifiedHeight].Header.Leadership.Active.Count())
	require.Zero(t, c.countMarginWaits(20))
}

func TestCertificateWithoutTheMarginFollowsTheReportOfItsLoss(t *testing.T) {
	t.Parallel()
	for name, stopVoter := range map[string]func(*node){"cut": func(n *node) { n.side = 1 }, "crash": (*node).killProcess} {
		c := launchCluster(t, 1, 8, 0)
		leader, followers := c.findLeader(), c.listFollowers()
		isReported, certificateCount := map[*node]bool{}, 0
		c.filter = func(_, to *node, sent message) bool {
			switch message := sent.(type) {
			case *reportMessage:
				isReported[to] = isReported[to] || message.marginMissed
			case *commitMessage:
				certificateCount++
				require.True(t, isReported[to] && leader.machine.Status().MarginMissed, name)
			}
			return true
		}
		for _, n := range followers[:2] {
			stopVoter(n)
		}
		require.True(t, c.runBatches(5, time.Second), name)
		require.Positive(t, certificateCount)
	}
}

func TestLagOfTheSurvivorsBelowFourMarginWaitsCertifiesNothing(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 8, 0)
	survivors := c.listFollowers()[:2]
	wiped := append([]*node{c.findLeader()}, c.listFollowers()[2:]...)
	for _, n := range survivors {
		n.side = 1
	}
	require.False(t, c.runBatches(1, 4*c.timing.MarginWait))
	wipeNodes(wiped)
	for _, n := range survivors {
		n.side = 0
	}
	require.NoError(t, c.runUntilVoting(5*time.Second))
}
