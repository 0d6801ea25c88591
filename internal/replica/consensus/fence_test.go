package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchCluster returns a cluster in which every member is voting and active.
func launchCluster(t *testing.T, seed uint64, memberCount, observerCount int) *cluster {
	t.Helper()
	return startCluster(t, newCluster(seed, memberCount, observerCount))
}

func startCluster(t *testing.T, c *cluster) *cluster {
	t.Helper()
	t.Cleanup(func() { require.NoError(t, c.violation) })
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(time.Second))
	require.True(t, c.runBatches(4, time.Second))
	c.runFor(c.batchInterval / 2)
	return c
}

// listFollowers returns every node but the leader.
func (c *cluster) listFollowers() []*node {
	var followers []*node
	leader := c.findLeader()
	for _, n := range c.nodes {
		if n != leader {
			followers = append(followers, n)
		}
	}
	return followers
}

func wipeNodes(nodes []*node) {
	for _, n := range nodes {
		n.restartWithDisk(disk{})
	}
}

func TestFirstLaunchNeedsEveryMember(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 4, 0)
	for _, n := range c.nodes[:3] {
		n.startProcess()
		require.NoError(t, n.machine.AddLostDiskStatement(c.now, c.signLostDiskStatement(c.nodes[3].signer.PublicKey(), c.now)))
	}
	require.False(t, c.runBatches(1, 40*time.Second))
	require.Equal(t, []protocol.PublicKey{c.nodes[3].signer.PublicKey()}, c.nodes[0].machine.Status().WaitingFor)

	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(time.Second))
	require.True(t, c.nodes[0].machine.Status().FirstLaunch)
}

func TestSmallCommitteesLaunchAndRestart(t *testing.T) {
	t.Parallel()
	for memberCount := 1; memberCount <= 3; memberCount++ {
		c := launchCluster(t, 1, memberCount, 0)
		c.nodes[0].restartWithDisk(c.nodes[0].disk)
		require.NoError(t, c.runUntilVoting(time.Second))
	}
}

func TestNetworkWithoutDisksRefusesToRestartFromGenesis(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	for _, n := range c.nodes {
		n.killProcess()
	}
	backup := c.nodes[0].disk.createBackup()
	c.runFor(launchWindow)
	wipeNodes(c.nodes)
	require.False(t, c.runBatches(1, 5*time.Second))
	for _, n := range c.nodes {
		require.ErrorIs(t, n.machine.Err(), ErrLaunchWindowClosed)
	}

	c.nodes[0].restartWithDisk(backup)
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.NoError(t, c.nodes[1].machine.Err())
}

func TestMassRecoveryWaitsForArchives(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 1)
	archive := c.nodes[4]
	c.archives = []protocol.PublicKey{archive.signer.PublicKey()}
	require.True(t, c.runUntil(time.Second, func() bool { return archive.disk.getHeight() == c.certifiedHeight }))
	archive.killProcess()
	wipeNodes(c.nodes[:4])
	require.False(t, c.runBatches(1, 5*time.Second))
	require.Equal(t, c.archives, c.nodes[0].machine.Status().WaitingFor)

	archive.startProcess()
	lastBatch := c.requireWaitForResumeStatement(t, c.nodes)

	require.NoError(t, c.nodes[0].machine.AddResumeStatement(c.now, c.signResumeStatement(lastBatch)))
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.False(t, c.nodes[0].machine.Status().FirstLaunch)
}

// The fault is that of prysm issue 7076: a validator votes, loses its data
// directory, keeps its key and receives a conflicting proposal.
func TestWipedMemberDoesNotVoteForConflictingProposal(t *testing.T) {
	t.Parallel()
	runScenario := func(c *cluster) {
		leader, voter := c.findLeader(), c.listFollowers()[0]
		var proposal *proposalMessage
		voted := false
		c.filter = func(from, _ *node, sent message) bool {
			if message, ok := sent.(*proposalMessage); ok {
				proposal = message
			}
			_, isVote := sent.(*voteMessage)
			voted = voted || isVote && from == voter
			return !isVote
		}
		require.True(t, c.runUntil(time.Second, func() bool { return voted }))
		voter.restartWithDisk(disk{})
		require.True(t, c.runUntil(time.Second, voter.machine.canSign))
		require.Equal(t, proposal.getPosition(), voter.machine.Status().Position)
		proposal.header.ReplayFrom++
		c.transmitPayload(leader, voter, encodeMessage(proposal))
		c.runFor(100 * time.Millisecond)
	}

	c := launchCluster(t, 1, 4, 0)
	runScenario(c)
	c.filter = nil
	require.NoError(t, c.runUntilVoting(5*time.Second))

	unfenced := launchCluster(t, 1, 4, 0)
	removeSigningFence(unfenced)
	runScenario(unfenced)
	require.ErrorIs(t, unfenced.violation, errDoubleVote)
	unfenced.violation = nil
}

// The fault is that of tigerbeetle issue 2767: a bare quorum certifies a batch, one
// signer is wiped, and the other signers are cut off.
func TestNetworkWaitsForSignersOfBareQuorum(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	absent, wiped := c.listFollowers()[0], c.listFollowers()[1]
	absent.side = 1
	require.True(t, c.runBatches(3, time.Second))
	certificate := c.certified[c.certifiedHeight]

	wiped.side = 1
	wiped.restartWithDisk(disk{})
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	require.Equal(t, FenceQuerying, wiped.machine.Fence())
	require.False(t, wiped.machine.CanServeReads())

	absent.side, wiped.side = 0, 0
	require.NoError(t, c.runUntilVoting(5*time.Second))
	for _, n := range c.nodes {
		require.Equal(t, certificate.Header.ComputeHash(), n.disk.batches[certificate.Header.Height-1].HeaderHash)
	}
}

// A bare quorum sends commit votes, so a certificate may exist. One of its members
// is wiped and cannot get the locked body, and an unlocked member leads a later round.
func TestWipedMemberVotesOnlyAfterAdoptingLock(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	unlocked, wiped := c.listFollowers()[0], c.listFollowers()[1]
	var committedHash protocol.Hash
	conflictingProposalCount := 0
	c.filter = func(from, to *node, sent message) bool {
		switch message := sent.(type) {
		case *voteMessage:
			if from == wiped && committedHash != (protocol.Hash{}) {
				require.Equal(t, committedHash, message.headerHash, "vote at %v", message.position)
			} else if from == wiped && message.phase == protocol.PhaseCommit {
				committedHash = message.headerHash
			}
			return message.phase == protocol.PhasePrepare
		case *proposalMessage:
			if from == unlocked && to == wiped && wiped.machine.canSign() && !wiped.machine.fence.isFenced() {
				conflictingProposalCount++
			}
			return to != unlocked && message.lock == nil
		}
		return sent.getKind() != kindBodyResponse
	}
	require.True(t, c.runUntil(time.Second, func() bool { return committedHash != protocol.Hash{} }))
	wiped.restartWithDisk(disk{})
	require.True(t, c.runUntil(time.Minute, func() bool { return conflictingProposalCount == 2 }))

	c.filter = nil
	height := c.certifiedHeight + 1
	require.NoError(t, c.runUntilVoting(time.Minute))
	require.Equal(t, committedHash, c.certified[height].Header.ComputeHash())
}

func TestZeroMarginWaitCertifiesAtQuorum(t *testing.T) {
	t.Parallel()
	measureGap := func(marginWait time.Duration) time.Duration {
		c := launchCluster(t, 1, 4, 0)
		c.findLeader().machine.timer.timing.MarginWait = marginWait
		c.listFollowers()[0].side = 1
		return c.measureLongestGap(5)
	}
	marginWait := DefaultTiming().MarginWait
	require.Greater(t, measureGap(marginWait), marginWait)
	require.Less(t, measureGap(0), marginWait)
}

func TestFourMembersStayLiveWithOneDeadAndOneRestarted(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.nodes[3].killProcess()
	c.nodes[2].restartWithDisk(c.nodes[2].disk)
	require.NoError(t, c.runUntilVoting(2*time.Second))
	c.nodes[1].restartWithDisk(disk{})
	require.NoError(t, c.runUntilVoting(2*time.Second))
	require.Positive(t, c.nodes[1].machine.Status().Counters.LockAdoptions)
}

func TestWipedMemberVotesAtItsFenceHeightOnlyAfterAdoptingALock(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	crashed, wiped := c.listFollowers()[0], c.listFollowers()[1]
	crashed.killProcess()
	var forgottenVote, firstVote *voteMessage
	c.filter = func(from, _ *node, sent message) bool {
		if vote, ok := sent.(*voteMessage); ok && from == wiped && vote.phase == protocol.PhaseCommit {
			forgottenVote = vote
			return false
		}
		return true
	}
	require.True(t, c.runUntil(time.Second, func() bool { return forgottenVote != nil }))
	wiped.restartWithDisk(disk{})

	// Timeout certificates still move the member past its fenced rounds, but they carry no lock.
	dropsTimeouts := true
	c.filter = func(from, to *node, sent message) bool {
		if vote, ok := sent.(*voteMessage); ok && from == wiped && firstVote == nil {
			firstVote = vote
		}
		_, isTimeout := sent.(*timeoutMessage)
		return !dropsTimeouts || !isTimeout || to != wiped
	}
	require.False(t, c.runUntil(10*time.Second, func() bool { return firstVote != nil }))
	require.True(t, wiped.machine.fence.needsAdoption())

	dropsTimeouts = false
	require.NoError(t, c.runUntilVoting(30*time.Second))
	require.Equal(t, forgottenVote.headerHash, firstVote.headerHash)
}

func TestRestartOfAllMembersWaitsLongForMissingOne(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.nodes[3].killProcess()
	for _, n := range c.nodes[:3] {
		n.restartWithDisk(n.disk)
	}
	require.False(t, c.runBatches(1, c.timing.LongFenceGrace))
	require.NoError(t, c.runUntilVoting(2*time.Second))
}

func TestMarginSurvivesWipeOfFastestQuorum(t *testing.T) {
	t.Parallel()
	runScenario := func(marginWait time.Duration) error {
		c := newCluster(1, 4, 0)
		c.timing.MarginWait = marginWait
		c.startStoppedNodes()
		c.runFor(2 * time.Second)
		require.True(t, c.runBatches(1, time.Second))
		c.runFor(c.batchInterval / 2)
		survivor := c.listFollowers()[0]
		survivor.pausedUntil = c.now.Add(c.batchInterval + DefaultTiming().MarginWait/2)
		c.isolateNextCertificate()
		for _, n := range c.nodes {
			if n != survivor {
				n.restartWithDisk(disk{})
			}
		}
		survivor.restartWithDisk(survivor.disk)
		return c.runUntilVoting(5 * time.Second)
	}
	require.NoError(t, runScenario(DefaultTiming().MarginWait))
	require.ErrorIs(t, runScenario(0), errFork)
}

func TestThirtyOfFortyMembersRecoverFromWipe(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 40, 0)
	c.isolateNextCertificate()
	wipeNodes(c.nodes[:30])
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestLostDiskStatementReplacesMemberThatNeverReturns(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	lost := c.nodes[0]
	lost.killProcess()
	wipeNodes(c.nodes[1:5])
	require.False(t, c.runBatches(1, 5*time.Second))

	statement := c.signLostDiskStatement(lost.signer.PublicKey(), c.now)
	forged := *statement
	forged.Member = c.nodes[6].signer.PublicKey()
	for _, n := range c.nodes[1:] {
		require.Error(t, n.machine.AddLostDiskStatement(c.now, &forged))
		require.NoError(t, n.machine.AddLostDiskStatement(c.now, statement))
	}
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestDamagedLogClearsIntactFlagDurably(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	n := c.nodes[0]
	current := Recovered{Tip: n.machine.tip.Certificate, VotingState: n.disk.votingState}
	damaged, truncated := current, current
	damaged.Damaged, truncated.Tip = true, n.disk.batches[0].Certificate
	for _, recovered := range []Recovered{damaged, truncated} {
		machine, err := New(n.machine.config, recovered, c.now)
		require.NoError(t, err)
		state := machine.TakeOutput().VotingState
		require.NotNil(t, state)
		machine, err = New(n.machine.config, Recovered{Tip: current.Tip, VotingState: state}, c.now)
		require.NoError(t, err)
		require.False(t, machine.Status().Intact)
	}
	machine, err := New(n.machine.config, current, c.now)
	require.NoError(t, err)
	require.True(t, machine.Status().Intact)
}
