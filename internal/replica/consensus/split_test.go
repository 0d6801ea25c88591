package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func (c *cluster) isTipSplit() bool { return c.certified[c.certifiedHeight].Header.SplitsChecks }

func TestSplitLockNeedsCorrectVoterInEachHalf(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, voter, header := c.findLeader(), c.listFollowers()[0], buildProposal(t, c).header
	header.SplitsChecks = true
	lock := c.signCertificate(header, protocol.PhasePrepare)
	for member := range lock.Votes {
		absent, excluding, excluded := *lock, *lock, []protocol.ChainID{7}
		absent.Votes, excluding.Votes = slices.Delete(slices.Clone(lock.Votes), member, member+1), slices.Clone(lock.Votes)
		excluding.Votes[member].Excluded = excluded
		excluding.Votes[member].Signature = c.signers[member].Sign(voter.machine.computeVoteDigest(lock.Phase, header.ComputeHash(), excluded))
		require.ErrorContains(t, deliverMessage(leader, voter, &lockMessage{absent}), "no quorum")
		require.ErrorContains(t, deliverMessage(leader, voter, &lockMessage{excluding}), "no quorum")
	}
	require.NoError(t, deliverMessage(leader, voter, &lockMessage{*lock}))
}

func TestFreshSplitProposalIsRejectedAfterRoundZero(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	voter := c.listFollowers()[0]
	c.filter = func(_, _ *node, sent message) bool {
		if proposal, ok := sent.(*proposalMessage); ok {
			proposal.header.SplitsChecks = true
		}
		return true
	}
	c.findLeader().killProcess()
	c.runUntil(time.Second, func() bool { return voter.messageErr != nil })
	require.ErrorIs(t, voter.messageErr, errSplitAfterRoundZero)
}

func TestLeaderStopsSplittingWhenOneHalfFails(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failNode func(*node)
		maxGap   time.Duration
	}{
		"killed":  {(*node).killProcess, 150 * time.Millisecond},
		"cut off": {func(n *node) { n.side = 1 }, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchCluster(t, 1, 16, 0)
			require.True(t, c.runUntil(5*time.Second, c.isTipSplit))
			leader := c.findLeader()
			require.True(t, c.runBatches(1, time.Second))
			require.True(t, c.runUntil(time.Second, func() bool { return leader.machine.isCurrent() && leader.machine.tree.payload != nil }))
			for _, n := range slices.DeleteFunc(c.listFollowers(), func(n *node) bool { return n.index%2 == 0 })[:3] {
				test.failNode(n)
			}
			gap := c.measureLongestGap(5)
			t.Log(gap)
			require.Less(t, gap, test.maxGap)
			timeoutCount := leader.machine.counters.Timeouts
			c.runFor(5 * time.Second)
			require.Equal(t, timeoutCount, leader.machine.counters.Timeouts)
			require.False(t, c.isTipSplit())
		})
	}
}

func TestLeaderDoesNotSplitWhileChainIsUnavailable(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 16, 0)
	require.True(t, c.runUntil(5*time.Second, c.isTipSplit))
	n := c.listFollowers()[0]
	n.scheduleInput(0, func() { n.machine.SetUnavailableChains(c.now, []protocol.ChainID{7}) })
	require.True(t, c.runBatches(3, time.Second))
	require.False(t, c.isTipSplit())
}

func TestLockOmitsTheSurplusVotesOfTheFasterHalf(t *testing.T) {
	committee := protocoltest.NewCommittee(40, 1).Record
	var votes []protocol.Vote
	for member := range protocol.MemberIndex(40) {
		votes = append(votes, protocol.Vote{Member: member%20*2 + member/20})
	}
	areEnough := func(votes []protocol.Vote) bool {
		lock := protocol.Certificate{Header: protocol.Header{SplitsChecks: true}, Phase: protocol.PhasePrepare, Votes: votes}
		return lock.HasEnoughVotes(&committee)
	}

	selected := selectVotes(votes, committee.Quorum(), areEnough)

	require.Len(t, selected, 2*(committee.FaultLimit()+1))
	require.True(t, areEnough(selected))
}
