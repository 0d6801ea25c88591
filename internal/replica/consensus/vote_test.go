package consensus

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// buildProposal returns a valid proposal of the current leader for round 0.
func buildProposal(t *testing.T, c *cluster) *proposalMessage {
	t.Helper()
	proposal := &proposalMessage{body: []byte("body")}
	proposal.header = protocol.Header{Timestamp: protocol.NewTimestamp(c.now), BodyHash: sha256.Sum256(proposal.body), ReplayFrom: 1}
	c.setVersion(&proposal.header)
	require.NoError(t, c.findLeader().machine.fillHeader(&proposal.header))
	return proposal
}

func deliverMessage(from, to *node, sent message) error {
	return to.machine.HandleMessage(to.getTime(), from.signer.PublicKey(), encodeMessage(sent))
}

func TestVoteLeavesOnlyAfterBodyAndVotingStateAreDurable(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	voter, proposal := c.listFollowers()[0], buildProposal(t, c)
	require.NoError(t, deliverMessage(c.findLeader(), voter, proposal))
	output := voter.machine.TakeOutput()
	require.Len(t, output.Validate, 1)
	require.Empty(t, output.Messages)

	voter.machine.HandleValidation(c.now, output.Validate[0].HeaderHash, true)
	voter.castPendingVote()
	output = voter.machine.TakeOutput()
	require.Empty(t, output.ImmediateMessages)
	require.Equal(t, proposal.body, output.Bodies[0].Encoded)
	require.Contains(t, string(output.VotingState), string(output.Messages[0].Payload[2:]))
}

func TestEachVoteNeedsItsOwnListOfExcludedChains(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, voter, proposal := c.findLeader(), c.listFollowers()[0], buildProposal(t, c)
	headerHash := proposal.header.ComputeHash()
	require.NoError(t, deliverMessage(leader, voter, proposal))
	voter.machine.CastVote(c.now, headerHash, nil)
	require.Empty(t, voter.machine.TakeOutput().Messages, "before the validation")
	voter.machine.HandleValidation(c.now, headerHash, true)
	voter.machine.CastVote(c.now, protocol.Hash{1}, nil)
	require.Empty(t, voter.machine.TakeOutput().Messages, "for another batch")
	voter.machine.CastVote(c.now, headerHash, nil)
	require.Len(t, voter.machine.TakeOutput().Messages, 1)

	require.NoError(t, deliverMessage(leader, voter, &lockMessage{*c.signCertificate(proposal.header, protocol.PhasePrepare)}))
	require.Empty(t, voter.machine.TakeOutput().Messages, "with the list of the prepare vote")
	voter.machine.CastVote(c.now, headerHash, []protocol.ChainID{7})
	require.Equal(t, []protocol.ChainID{7}, voter.machine.round.vote.vote.Excluded)
}

func TestInvalidHeaderGetsTimeoutInsteadOfVote(t *testing.T) {
	t.Parallel()
	for reason, modifyHeader := range map[string]func(*protocol.Header){
		"for network":          func(h *protocol.Header) { h.Network[0]++ },
		"partition 1":          func(h *protocol.Header) { h.Partition++ },
		"for epoch 1":          func(h *protocol.Header) { h.Epoch++ },
		"has parent":           func(h *protocol.Header) { h.Parent[0]++ },
		"below its parent":     func(h *protocol.Header) { h.Timestamp -= 200 },
		"clock skew":           func(h *protocol.Header) { h.Timestamp += 60_000 },
		"epoch start":          func(h *protocol.Header) { h.EpochStart++ },
		"against the schedule": func(h *protocol.Header) { h.Leadership.Leader = (h.Leadership.Leader + 2) % 4 },
		"0 active members":     func(h *protocol.Header) { h.Leadership.Active = protocol.MemberSet{} },
		"or unknown ones":      func(h *protocol.Header) { h.Leadership.Active.Add(4) },
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			c := launchCluster(t, 1, 4, 0)
			voter, proposal := c.listFollowers()[0], buildProposal(t, c)
			modifyHeader(&proposal.header)
			voteCount := len(c.votes)
			c.transmitPayload(c.findLeader(), voter, encodeMessage(proposal))
			c.runFor(4 * c.maxDelay)
			require.Contains(t, voter.machine.Status().TimeoutReason, reason)
			require.Len(t, c.votes, voteCount)
		})
	}
}

func TestProposalOfNonLeaderIsRejected(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	followers := c.listFollowers()
	require.ErrorContains(t, deliverMessage(followers[0], followers[1], buildProposal(t, c)), "leads round 0")
	require.Empty(t, followers[1].machine.TakeOutput().Validate)
}

func TestOnlyARestoringNodeSkipsCertificates(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, receiver, header := c.findLeader(), c.listFollowers()[0], buildProposal(t, c).header
	isNextAccepted := func() bool {
		header.Height += 2
		require.NoError(t, deliverMessage(leader, receiver, &commitMessage{*c.signCertificate(header, protocol.PhaseCommit)}))
		return receiver.machine.HighestCertificate().Header.Height == header.Height
	}
	require.True(t, isNextAccepted())
	require.True(t, isNextAccepted())
	receiver.machine.SetReady(receiver.getTime(), false)
	require.False(t, isNextAccepted())
	receiver.clockOffset += receiver.machine.config.Timing.RoundTimeout / 2
	require.True(t, isNextAccepted())
}

func TestForgedCertificatesAreRejected(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, voter, proposal := c.findLeader(), c.listFollowers()[0], buildProposal(t, c)
	position := voter.machine.position
	timeout := protocol.Vote{Signature: c.signers[0].Sign(voter.machine.computeTimeoutDigest(0, position))}
	lock := c.signCertificate(proposal.header, protocol.PhasePrepare)
	shortLock := *lock
	shortLock.Votes, proposal.lock = lock.Votes[:2], &shortLock
	for name, forged := range map[string]message{
		"lock as commit certificate": &commitMessage{*lock},
		"lock below quorum":          &lockMessage{shortLock},
		"proposal with that lock":    proposal,
		"timeout with that lock":     &timeoutMessage{position: position, lock: &shortLock},
		"timeouts below quorum":      &timeoutCertificate{position, []protocol.Vote{timeout}},
		"repeated timeout":           &timeoutCertificate{position, []protocol.Vote{timeout, timeout, timeout}},
		"unsigned timeouts":          &timeoutCertificate{position, []protocol.Vote{timeout, {Member: 1}, {Member: 2}}},
		"unknown member":             &timeoutCertificate{position, []protocol.Vote{timeout, {Member: 1}, {Member: 4}}},
	} {
		require.Error(t, deliverMessage(leader, voter, forged), name)
	}
	require.Equal(t, position, voter.machine.getKnownPosition())
	require.Empty(t, voter.machine.TakeOutput().Validate)
}

func TestInvalidSignaturesAreLeftOutOfCertificates(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	faulty := c.listFollowers()[0]
	c.filter = func(from, _ *node, sent message) bool {
		if vote, ok := sent.(*voteMessage); ok && from == faulty {
			vote.vote.Signature[0]++
		} else if timeout, ok := sent.(*timeoutMessage); ok && from == faulty {
			timeout.signature[0]++
		}
		return true
	}
	c.findLeader().killProcess()
	require.True(t, c.runBatches(5, 2*time.Second))
	for _, n := range c.nodes {
		require.NoError(t, n.messageErr)
	}
}

func TestEquivocationIsReported(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, voter, proposal := c.findLeader(), c.listFollowers()[0], buildProposal(t, c)
	leader.machine.config.ObserveVotes = true
	for range 2 {
		proposal.header.ReplayFrom++
		require.NoError(t, deliverMessage(leader, voter, proposal))
		require.NoError(t, deliverMessage(voter, leader, &voteMessage{
			position: proposal.getPosition(), phase: protocol.PhasePrepare, headerHash: proposal.header.ComputeHash(),
		}))
	}
	require.Equal(t, leader.signer.PublicKey(), voter.machine.TakeOutput().Conflicts[0].Member)
	output := leader.machine.TakeOutput()
	require.Equal(t, voter.signer.PublicKey(), output.Conflicts[0].Member)
	require.Len(t, output.ObservedVotes, 2)
}

func TestEachChainNeedsQuorumThatDoesNotExcludeIt(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	firstLocks := map[protocol.Header][]protocol.Vote{}
	c.filter = func(_, _ *node, sent message) bool {
		if lock, isLock := sent.(*lockMessage); isLock && firstLocks[lock.Header] == nil {
			firstLocks[lock.Header] = lock.Votes
			require.True(t, protocol.HasQuorum(lock.Votes, 3))
		}
		return true
	}
	c.nodes[0].excluded, c.nodes[1].excluded = []protocol.ChainID{7}, []protocol.ChainID{8}
	require.True(t, c.runBatches(3, time.Second))
	require.Len(t, firstLocks[c.certified[c.certifiedHeight].Header], 4)

	c.nodes[1].excluded = []protocol.ChainID{7, 8}
	require.False(t, c.runBatches(1, 5*time.Second))
	c.nodes[1].excluded = nil
	require.NoError(t, c.runUntilVoting(10*time.Second))
	require.Len(t, c.certified[c.certifiedHeight].Votes, 3)
}

func TestChainIsBlockedWhileLessThanQuorumRunsIt(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, followers := c.findLeader().machine, c.listFollowers()
	for _, n := range followers[:2] {
		require.False(t, leader.IsChainBlocked(7))
		n.scheduleInput(0, func() { n.machine.SetUnavailableChains(c.now, []protocol.ChainID{9, 7}) })
		c.runFor(4 * time.Second)
	}
	require.True(t, leader.IsChainBlocked(7))
	require.False(t, leader.IsChainBlocked(8))

	followers[0].restartWithDisk(followers[0].disk)
	c.runFor(time.Second)
	require.False(t, leader.IsChainBlocked(7))
	followers[2].killProcess()
	c.runFor(100 * time.Millisecond)
	require.True(t, leader.IsChainBlocked(7))
}

func TestProposalIsBufferedUntilPreviousBatchIsApplied(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, voter, proposal := c.findLeader(), c.listFollowers()[0], buildProposal(t, c)
	certificate := c.signCertificate(proposal.header, protocol.PhaseCommit)
	proposal.header.Height, proposal.header.Parent = proposal.header.Height+1, proposal.header.ComputeHash()
	require.NoError(t, deliverMessage(leader, voter, proposal))
	require.NoError(t, deliverMessage(leader, voter, &commitMessage{*certificate}))
	output := voter.machine.TakeOutput()
	require.Empty(t, output.Validate)
	require.Len(t, output.Certified, 1)

	voter.machine.Advance(c.now, certificate)
	require.Equal(t, proposal.header.ComputeHash(), voter.machine.TakeOutput().Validate[0].HeaderHash)
}

func TestConflictingCertificateHaltsEveryNode(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	header := c.certified[c.certifiedHeight].Header
	header.ReplayFrom++
	c.transmitPayload(c.nodes[0], c.nodes[1], encodeMessage(&commitMessage{*c.signCertificate(header, protocol.PhaseCommit)}))
	require.True(t, c.runUntil(time.Second, func() bool {
		c.violation = nil // This test creates the fork.
		return c.nodes[0].machine.Err() != nil && c.nodes[2].machine.Err() != nil && c.nodes[3].machine.Err() != nil
	}))
	for _, n := range c.nodes {
		require.ErrorIs(t, n.machine.Err(), ErrConflictingCertificates)
		require.False(t, n.machine.CanServeReads())
		require.False(t, n.machine.Status().Voting)
	}
}

func TestCommitteeIsReplacedWhileOneFutureMemberIsOffline(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 4)
	lastMember := c.nodes[7]
	lastMember.killProcess()
	for _, retired := range c.nodes[:4] {
		c.targetEpoch++
		require.True(t, c.runBatches(5, 2*time.Second))
		retired.killProcess()
	}
	lastMember.restartWithDisk(disk{})
	c.nodes[4].killProcess()
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.Equal(t, protocol.Epoch(4), lastMember.machine.Status().Epoch)

	// Retired keys can neither advance nor halt the partition.
	for _, heightOffset := range []protocol.BatchHeight{0, 1, 100} {
		header := lastMember.machine.HighestCertificate().Header
		header.Epoch, header.Height = 0, header.Height+heightOffset
		require.NoError(t, deliverMessage(c.nodes[0], lastMember, &commitMessage{*c.signCertificate(header, protocol.PhaseCommit)}))
		require.Equal(t, protocol.Epoch(4), lastMember.machine.HighestCertificate().Header.Epoch)
		require.NoError(t, lastMember.machine.Err())
	}
}

func TestJoinerStartsFromNewerTrustRoot(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 1)
	c.targetEpoch = 1
	require.True(t, c.runBatches(3, time.Second))
	joiner := c.nodes[4]
	joiner.trustRoot = &c.records[1]
	joiner.restartWithDisk(disk{epoch: 1})
	c.nodes[1].killProcess()
	require.NoError(t, c.runUntilVoting(2*time.Second))
}

func TestFenceNeedsAnswersOfPendingCommittee(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 1)
	c.filter = func(_, _ *node, sent message) bool { return sent.getKind() != kindProposal }
	c.nodes[1].learnEpoch(1)
	c.nodes[3].killProcess()
	c.nodes[4].killProcess()
	c.nodes[2].restartWithDisk(disk{})
	c.runFor(2 * c.timing.LongFenceGrace)
	require.Equal(t, FenceQuerying, c.nodes[2].machine.Fence())

	c.filter, c.targetEpoch = nil, 1
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(5*time.Second))
}
