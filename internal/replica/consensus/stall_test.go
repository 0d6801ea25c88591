package consensus

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchBareQuorum returns four members of which one is stopped, and the two running followers.
func launchBareQuorum(t *testing.T) (*cluster, []*node) {
	c := launchCluster(t, 1, 4, 0)
	followers := c.listFollowers()
	followers[0].killProcess()
	c.runFor(4 * time.Second)
	return c, followers[1:]
}

func TestLockedBatchIsCertifiedAfterItsChainStopsInABareQuorum(t *testing.T) {
	t.Parallel()
	for name, losesRound := range map[string]bool{"in the same round": false, "in a later round": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, followers := launchBareQuorum(t)
			var locked *protocol.Header
			c.filter = func(from, _ *node, sent message) bool {
				if lock, isLock := sent.(*lockMessage); isLock && locked == nil {
					locked, followers[0].excluded = &lock.Header, []protocol.ChainID{7}
				}
				vote, isVote := sent.(*voteMessage)
				if !isVote || locked == nil {
					return true
				}
				require.Equal(t, from == followers[0], len(vote.vote.Excluded) > 0, "a stopped chain stays excluded")
				return !losesRound || vote.position.Round > 0
			}
			require.True(t, c.runUntil(5*time.Second, func() bool { return locked != nil && c.certifiedHeight >= locked.Height }))
			require.Equal(t, *locked, c.certified[locked.Height].Header)

			// Every batch of this driver has the chain, which only two members run now.
			require.False(t, c.runBatches(1, 10*time.Second))
			require.NoError(t, c.violation)
		})
	}
}

func TestLeaderOfALaterRoundSkipsEveryReportedChain(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	reporter, observer := c.listFollowers()[0], c.listFollowers()[1].machine
	reporter.scheduleInput(0, func() { reporter.machine.SetUnavailableChains(c.now, []protocol.ChainID{7}) })
	c.runFor(time.Second)
	require.False(t, observer.NewSkipFilter()(7))
	c.findLeader().killProcess()
	require.True(t, c.runUntil(time.Second, func() bool { return observer.position.Round > 0 }))
	require.True(t, observer.NewSkipFilter()(7))
	require.False(t, observer.NewSkipFilter()(8))
}

func TestOneTimeoutInABareQuorumEndsTheRoundAtOnce(t *testing.T) {
	t.Parallel()
	c, followers := launchBareQuorum(t)
	early := followers[0]
	require.True(t, c.runUntil(time.Second, func() bool { return early.machine.round.vote != nil }))
	require.True(t, c.runUntil(time.Second, func() bool { return early.machine.round.vote == nil }))
	early.scheduleInput(0, func() { early.machine.HandleUnreachable(c.now, c.findLeader().signer.PublicKey()) })
	require.True(t, c.runBatches(1, c.timing.RoundTimeout/4))
}

func TestOneTimeoutEndsNoRoundWhileAQuorumRemains(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, early := c.findLeader(), c.listFollowers()[0]
	initialCount := leader.machine.counters.RoundChanges
	for range 20 {
		early.scheduleInput(0, func() { early.machine.HandleUnreachable(c.now, leader.signer.PublicKey()) })
		c.runFor(70 * time.Millisecond)
	}
	require.Equal(t, initialCount, leader.machine.counters.RoundChanges)
}

func TestEarlyProposalsOfOneMemberAreNotRetained(t *testing.T) {
	c := launchCluster(t, 1, 4, 0)
	sender, receiver := c.listFollowers()[0], c.listFollowers()[1]
	measureLiveHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes := measureLiveHeap()
	for heightOffset := range protocol.BatchHeight(maxDeferredHeights + 1) {
		proposal := buildProposal(t, c)
		proposal.header.Height += heightOffset
		proposal.body, proposal.forwarders = make([]byte, protocol.MaxBodyBytes), []protocol.MemberIndex{0}
		require.NoError(t, deliverMessage(sender, receiver, proposal))
	}
	require.Less(t, measureLiveHeap()-initialBytes, int64(protocol.MaxBodyBytes/2))
	runtime.KeepAlive(c)
}
