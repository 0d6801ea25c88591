package consensus

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const regionCount, regionDelay = 3, 40 * time.Millisecond

// computeRegionDelay returns the one-way delay between nodes that are spread evenly over the regions.
func computeRegionDelay(from, to *node) time.Duration {
	if from.index%regionCount == to.index%regionCount {
		return 0
	}
	return regionDelay
}

func launchRegionalCluster(t *testing.T, memberCount int, configure func(*ProposalOptions)) *cluster {
	t.Helper()
	c := launchCluster(t, 1, memberCount, 0)
	c.getDelay, c.batchInterval, c.maxDelay = computeRegionDelay, 0, time.Millisecond
	c.getRoundTrip = func(from, to *node) time.Duration { return 2 * computeRegionDelay(from, to) }
	for _, n := range c.nodes {
		configure(&n.machine.config.Proposals)
	}
	require.True(t, c.runBatches(3, time.Second))
	return c
}

func TestBatchAcrossRegionsTakesTheExpectedOneWayDelays(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		configure     func(*ProposalOptions)
		expectedCount int
	}{
		"votes to the leader":   {func(o *ProposalOptions) { o.BroadcastRoundTripPerMember = 0 }, 4},
		"votes to every member": {func(*ProposalOptions) {}, 3},
		"forwarded proposals":   {func(o *ProposalOptions) { o.ForcesTree = true }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchRegionalCluster(t, 18, test.configure)
			require.EqualValues(t, test.expectedCount, c.measureLongestGap(10)/regionDelay)
			for _, n := range c.nodes {
				require.Zero(t, n.machine.counters.TreeFallbacks)
				require.NoError(t, n.messageErr)
			}
		})
	}
}

func TestVotesGoOnlyToTheLeaderWhileTheMarginIsNear(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	voter := c.nodes[6].machine
	for distantCount, expectedCount := range []int{1, 1, 7} {
		c.getRoundTrip = func(_, to *node) time.Duration { return time.Duration(max(distantCount-to.index, 0)) * time.Second }
		require.True(t, c.runBatches(2, time.Second))
		require.Len(t, voter.listVoteRecipients(), expectedCount)
	}
}

// deliverVotes gives receiver the votes of voters for proposal, in round 0.
func deliverVotes(t *testing.T, voters []*node, receiver *node, phase protocol.Phase, proposal *proposalMessage) {
	t.Helper()
	votes := receiver.cluster.signCertificate(proposal.header, phase).Votes
	for _, voter := range voters {
		require.NoError(t, deliverMessage(voter, receiver, &voteMessage{
			position: proposal.getPosition(), phase: phase, headerHash: proposal.header.ComputeHash(), vote: votes[voter.index],
		}))
	}
}

func TestVoterWaitsForTheMarginBeforeItUsesItsOwnCertificate(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	voter, proposal := c.listFollowers()[0], buildProposal(t, c)
	require.NoError(t, deliverMessage(c.findLeader(), voter, proposal))
	deliverVotes(t, c.nodes[:5], voter, protocol.PhaseCommit, proposal)
	require.Empty(t, voter.machine.TakeOutput().Certified)
	deliverVotes(t, c.nodes[5:6], voter, protocol.PhaseCommit, proposal)
	require.Len(t, voter.machine.TakeOutput().Certified, 1)
}

func TestVotesCountIfTheyPrecedeTheirProposalAndItsParent(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	voter, parent := c.listFollowers()[0], buildProposal(t, c)
	proposal := *parent
	proposal.header.Height, proposal.header.Parent = parent.header.Height+1, parent.header.ComputeHash()
	deliverVotes(t, c.nodes, voter, protocol.PhaseCommit, &proposal)
	voter.machine.Advance(c.now, c.signCertificate(parent.header, protocol.PhaseCommit))
	require.NoError(t, deliverMessage(c.findLeader(), voter, &proposal))
	require.Equal(t, proposal.header, voter.machine.HighestCertificate().Header)
}

func TestVotesForAnotherProposalCertifyNothing(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	voter, proposal, other := c.listFollowers()[0], buildProposal(t, c), buildProposal(t, c)
	other.header.BodyHash = sha256.Sum256(nil)
	deliverVotes(t, c.nodes, voter, protocol.PhaseCommit, other)
	require.NoError(t, deliverMessage(c.findLeader(), voter, proposal))
	require.Zero(t, voter.machine.votes.commits.senders.Count())
	require.Empty(t, voter.machine.TakeOutput().Certified)
}

func TestVotesOfARetiredCommitteeCertifyNothing(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 2)
	voter, proposal := c.listFollowers()[0], buildProposal(t, c)
	require.NoError(t, deliverMessage(c.findLeader(), voter, proposal))
	voter.learnEpoch(2)
	deliverVotes(t, c.nodes[:4], voter, protocol.PhaseCommit, proposal)
	require.Empty(t, voter.machine.TakeOutput().Certified)
}

func TestLeaderWithoutPrepareVotesGetsTheLockFromAVoter(t *testing.T) {
	t.Parallel()
	c := launchRegionalCluster(t, 6, func(*ProposalOptions) {})
	lockedVoter, timeoutCount := c.listFollowers()[0], c.countTimeouts()
	c.filter = func(_, to *node, sent message) bool {
		vote, isVote := sent.(*voteMessage)
		return !isVote || vote.phase == protocol.PhaseCommit || to == lockedVoter
	}
	require.True(t, c.runBatches(2, time.Minute))
	require.Equal(t, timeoutCount, c.countTimeouts())
}

func TestLeaderBroadcastsACertificateThatAVoterCollected(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, proposal := c.findLeader(), buildProposal(t, c)
	_, err := leader.machine.Propose(c.now, &proposal.header, proposal.body, nil)
	require.NoError(t, err)
	require.NoError(t, deliverMessage(c.listFollowers()[0], leader, &commitMessage{*c.signCertificate(proposal.header, protocol.PhaseCommit)}))
	require.True(t, slices.ContainsFunc(leader.machine.TakeOutput().ImmediateMessages, func(sent Message) bool { return sent.Broadcast }))
}

// With an odd seed, the first member sends its votes only to the leader.
func TestRandomSchedulesWithBroadcastVotesAreSafeAndLive(t *testing.T) {
	t.Parallel()
	for _, profile := range []faultProfile{profileDiskLoss, profileByzantine, profileMassWipe} {
		for _, memberCount := range []int{4, 5, 7} {
			t.Run(fmt.Sprintf("%s/%d", profile, memberCount), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
					s := newSchedule(seed, memberCount, profile)
					s.getRoundTrip = func(from, _ *node) time.Duration {
						return time.Duration(min(from.index+1-int(seed%2), 1)) * regionDelay
					}
					require.NoError(t, s.runSchedule(), "seed %d", seed)
				}
			})
		}
	}
}
