package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchWithShortestTerms returns a cluster in which every second batch ends a term.
func launchWithShortestTerms(t *testing.T, seed uint64, memberCount int) *cluster {
	t.Helper()
	c := newCluster(seed, memberCount, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = 2 * c.batchInterval })
	startCluster(t, c).runFor(3 * time.Second)
	return c
}

// requirePlannedWipe withdraws wiped, wipes it, and returns once it votes. No other member may time out meanwhile.
func requirePlannedWipe(t *testing.T, wiped *node) {
	t.Helper()
	c := wiped.cluster
	expectedCount := c.countTimeouts() - wiped.machine.counters.Timeouts
	wiped.scheduleInput(0, func() { wiped.machine.SetReadyToLead(c.now, false) })
	require.True(t, c.runUntil(10*time.Second, func() bool { return wiped.machine.Status().HasWithdrawn }))
	wiped.killProcess()
	c.runFor(c.maxDelay) // No message of the old process arrives after one of the new.
	wiped.disk = disk{}
	wiped.startProcess()
	require.True(t, c.runUntil(10*time.Second, func() bool { return wiped.machine.Status().Voting }))
	require.Equal(t, expectedCount, c.countTimeouts()-wiped.machine.counters.Timeouts)
}

func TestMemberThatRestartsWithinItsActivityWindowIsNotChosenAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := launchWithShortestTerms(t, seed, 7)
		wiped := c.nodes[seed%7]
		wiped.scheduleInput(0, func() { wiped.machine.SetReadyToLead(c.now, false) })
		c.runFor(2 * time.Second)
		wiped.restartWithDisk(wiped.disk)
		restartTime := c.now
		require.True(t, c.runUntil(10*time.Second, func() bool { return c.findLeader() == wiped }))
		require.GreaterOrEqual(t, c.now.Sub(restartTime), expectedVoterWindows*c.timing.ActivityWindow, "seed %d", seed)
	}
}

// With four members, the only choice can be between the member that has just returned and the one that has withdrawn.
func TestConsecutivePlannedWipesCauseNoTimeout(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 7} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("%d members, seed %d", memberCount, seed), func(t *testing.T) {
				t.Parallel()
				c := launchWithShortestTerms(t, seed, memberCount)
				for _, wiped := range c.nodes {
					requirePlannedWipe(t, wiped)
					timeoutCount := c.countTimeouts()
					require.True(t, c.runBatches(3, time.Second))
					require.Equal(t, timeoutCount, c.countTimeouts())
				}
			})
		}
	}
}

func TestWithdrawalAwaitsAProposalThatNamesTheMember(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 7, 0)
	c.timing.RoundTimeout = 5 * time.Second
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = shortTerm })
	startCluster(t, c).runFor(3 * shortTerm)
	var successor *node
	c.afterInput = func(n *node) {
		proposal := n.machine.candidates.findCandidate(n.machine.proposalHash)
		if successor == nil && n.machine.isLeader() && proposal != nil && int(proposal.header.Leadership.Leader) != n.index {
			successor, n.pausedUntil = c.nodes[proposal.header.Leadership.Leader], c.now.Add(2*time.Second)
		}
	}
	require.True(t, c.runUntil(time.Minute, func() bool { return successor != nil }))
	requirePlannedWipe(t, successor)
}
