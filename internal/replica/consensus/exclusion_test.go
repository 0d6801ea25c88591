package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestOnlyCurrentAndCompleteReportsShowAChainRunning(t *testing.T) {
	t.Parallel()
	const lowChain, highChain = 1, 3 * protocol.MaxExcludedChains
	c := launchCluster(t, 1, 4, 0)
	observer := c.nodes[0].machine
	announceChains := func(n *node, chains ...protocol.ChainID) {
		n.scheduleInput(0, func() { n.machine.SetUnavailableChains(c.now, chains) })
		c.runFor(4 * time.Second)
	}
	announceChains(c.nodes[0], lowChain, highChain)
	for _, n := range c.nodes[1:] {
		require.False(t, observer.IsChainRunningOnQuorum(lowChain), "missing report")
		announceChains(n)
	}
	require.True(t, observer.IsChainRunningOnQuorum(highChain))

	chains := []protocol.ChainID{highChain}
	for index := range protocol.ChainID(protocol.MaxExcludedChains) {
		chains = append(chains, 2*index)
	}
	announceChains(c.nodes[1], chains...)
	require.False(t, observer.IsChainRunningOnQuorum(highChain), "truncated report")
	require.True(t, observer.IsChainRunningOnQuorum(lowChain))

	c.filter = func(from, _ *node, sent message) bool { return from != c.nodes[2] || sent.getKind() != kindReport }
	c.runFor(5 * time.Second)
	require.False(t, observer.IsChainRunningOnQuorum(lowChain), "expired report")
}

func TestLeaderKnowsTheStoppedChainsBeyondAFullReport(t *testing.T) {
	t.Parallel()
	const stoppedCount = protocol.MaxExcludedChains + 100
	c := launchCluster(t, 1, 4, 0)
	observer := c.nodes[0].machine
	announceChains := func(count protocol.ChainID) {
		var chains []protocol.ChainID
		for id := range count {
			chains = append(chains, id)
		}
		for _, n := range c.nodes[2:] {
			n.scheduleInput(0, func() { n.machine.SetUnavailableChains(c.now, chains) })
		}
		c.runFor(2 * time.Second)
	}
	for _, count := range []protocol.ChainID{stoppedCount, protocol.MaxExcludedChains, stoppedCount, 1} {
		announceChains(count)
		require.True(t, observer.IsChainBlocked(count-1))
		require.False(t, observer.IsChainBlocked(count), "a running chain above the listed ones")
		require.True(t, observer.NewSkipFilter()(count-1))
		require.False(t, observer.NewSkipFilter()(count))
	}
}

func TestOneLeadersActiveSetDoesNotConfirmThatAChainIsBlocked(t *testing.T) {
	t.Parallel()
	const censoredChain = 7
	c := newCluster(1, 4, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = time.Hour })
	leader, followers := startCluster(t, c).findLeader(), c.listFollowers()
	c.filter = func(from, _ *node, sent message) bool { return from != followers[0] || sent.getKind() != kindVote }
	leader.scheduleInput(0, func() { leader.machine.SetUnavailableChains(c.now, []protocol.ChainID{censoredChain}) })
	require.True(t, c.runUntil(5*time.Second, func() bool {
		return followers[1].machine.IsChainBlocked(censoredChain) && followers[2].machine.IsChainBlocked(censoredChain)
	}))
	c.runFor(5 * time.Second)
	require.True(t, leader.machine.IsChainConfirmedBlocked(censoredChain))
	for _, n := range followers {
		require.False(t, n.machine.IsChainConfirmedBlocked(censoredChain))
	}

	// The next leader misses the same votes, so the member is really absent.
	leader.scheduleInput(0, leader.machine.ResignLeadership)
	require.True(t, c.runUntil(5*time.Second, func() bool {
		return followers[1].machine.IsChainConfirmedBlocked(censoredChain) && followers[2].machine.IsChainConfirmedBlocked(censoredChain)
	}))
}
