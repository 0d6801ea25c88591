package consensus

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

func (c *cluster) signResumeStatement(batches ...protocol.KnownBatch) *protocol.ResumeStatement {
	now := protocol.NewTimestamp(c.now)
	statement := &protocol.ResumeStatement{Batches: batches, NotBefore: now, NotAfter: now.Add(time.Hour)}
	statement.Signatures = signAsGovernance(statement.ComputeDigest(c.genesis.Network().ID))
	return statement
}

// requireWaitForResumeStatement requires nodes to sign and serve nothing for longer than
// any grace period, and to name the last certified batch, which it returns.
func (c *cluster) requireWaitForResumeStatement(t *testing.T, nodes []*node) protocol.KnownBatch {
	t.Helper()
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	expected := protocol.NewKnownBatch(&c.certified[c.certifiedHeight].Header)
	for _, n := range nodes {
		require.ErrorIs(t, n.machine.Err(), ErrResumeStatementRequired)
		require.ErrorContains(t, n.machine.Err(), "batch is "+expected.String())
		require.False(t, n.machine.canSign() || n.machine.CanServeReads())
	}
	return expected
}

// launchClusterWithArchive returns four members and their archive.
func launchClusterWithArchive(t *testing.T) (c *cluster, members []*node, archive *node) {
	c = launchCluster(t, 1, 4, 1)
	c.archives = []protocol.PublicKey{c.nodes[4].signer.PublicKey()}
	return c, c.nodes[:4], c.nodes[4]
}

func (c *cluster) killAllNodes() {
	for _, n := range c.nodes {
		n.killProcess()
	}
}

func (c *cluster) waitUntilStored(t *testing.T, n *node) {
	t.Helper()
	require.True(t, c.runUntil(time.Second, func() bool { return n.disk.getHeight() == c.certifiedHeight }))
}

func TestMembersRestoredFromBackupsWaitForTheArchive(t *testing.T) {
	requireWaitForArchiveAfterRollback(t, true)
}

func TestMembersRestoredFromBackupsWithoutProgressRecordsWaitForTheArchive(t *testing.T) {
	requireWaitForArchiveAfterRollback(t, false)
}

func requireWaitForArchiveAfterRollback(t *testing.T, keepsProgressRecords bool) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	var backups []disk
	for _, n := range members {
		backups = append(backups, n.disk.createBackup())
	}
	require.True(t, c.runBatches(20, 5*time.Second))
	c.waitUntilStored(t, archive)
	c.killAllNodes()
	for index, n := range members {
		if !keepsProgressRecords {
			n.progress = Progress{}
		}
		n.restartWithDisk(backups[index])
	}
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	require.Equal(t, c.archives, members[0].machine.Status().WaitingFor)

	archive.startProcess()
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestMemberThatStayedUpMakesTheArchiveUnnecessary(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	archive.killProcess()
	for _, n := range members[1:] {
		n.restartWithDisk(n.disk)
	}
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestLostDiskStatementReplacesArchive(t *testing.T) {
	t.Parallel()
	c, members, _ := launchClusterWithArchive(t)
	c.killAllNodes()
	for _, n := range members {
		n.startProcess()
	}
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))

	for _, n := range members {
		require.NoError(t, n.machine.AddLostDiskStatement(c.now, c.signLostDiskStatement(c.archives[0], c.now)))
	}
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestPowerLossAtAnyInstantOfTheLaunchNeedsNoStatement(t *testing.T) {
	t.Parallel()
	runsWithoutIntactMember := 0
	for uptime := time.Duration(0); uptime < 400*time.Millisecond; uptime += 2 * time.Millisecond {
		c := newCluster(1, 4, 0)
		c.startStoppedNodes()
		c.runFor(uptime)
		c.killAllNodes()
		c.startStoppedNodes()
		hasBatch, hasIntactMember := false, false
		for _, n := range c.nodes {
			hasBatch, hasIntactMember = hasBatch || n.disk.getHeight() > 0, hasIntactMember || n.machine.fence.intact
		}
		if hasBatch && !hasIntactMember {
			runsWithoutIntactMember++
		}
		require.NoError(t, c.runUntilVoting(10*time.Second), "power loss after %s", uptime)
	}
	require.Positive(t, runsWithoutIntactMember)
}

func TestResumeStatementMustNameTheLastKnownBatch(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	c.waitUntilStored(t, archive)
	wipeNodes(members)
	lastBatch := c.requireWaitForResumeStatement(t, members)
	machine := members[0].machine

	for _, change := range []func(*protocol.KnownBatch){
		func(batch *protocol.KnownBatch) { batch.Height-- },
		func(batch *protocol.KnownBatch) { batch.Height++ },
		func(batch *protocol.KnownBatch) { batch.Timestamp++ },
		func(batch *protocol.KnownBatch) { batch.Partition++ },
	} {
		otherBatch := lastBatch
		change(&otherBatch)
		statement := c.signResumeStatement(otherBatch)
		require.ErrorContains(t, machine.AddResumeStatement(c.now, statement), lastBatch.String())
		statement.Batches[0] = lastBatch
		require.ErrorIs(t, machine.AddResumeStatement(c.now, statement), protocol.ErrUnauthorized)
	}
	statement := c.signResumeStatement(lastBatch)
	require.ErrorContains(t, machine.AddResumeStatement(c.now.Add(2*time.Hour), statement), "is valid from")
	c.requireWaitForResumeStatement(t, members)

	require.NoError(t, machine.AddResumeStatement(c.now, statement))
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.NoError(t, machine.AddResumeStatement(c.now, statement), "a repeated submission")

	require.True(t, c.runBatches(5, time.Second))
	c.waitUntilStored(t, archive)
	wipeNodes(members)
	c.requireWaitForResumeStatement(t, members)
	require.Error(t, members[0].machine.AddResumeStatement(c.now, statement), "a second loss needs a new statement")
}

func TestStatementDoesNotCoverASecondLossAfterTheSameBatch(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	c.waitUntilStored(t, archive)
	wipeNodes(members)
	lastBatch := c.requireWaitForResumeStatement(t, members)
	statement, backup := c.signResumeStatement(lastBatch), archive.disk.createBackup()
	require.NoError(t, members[0].machine.AddResumeStatement(c.now, statement))
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.True(t, c.runBatches(5, time.Second))

	c.killAllNodes()
	archive.progress = Progress{}
	archive.restartWithDisk(backup)
	wipeNodes(members)
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	machine := members[0].machine
	require.Equal(t, lastBatch, protocol.NewKnownBatch(&machine.highest.Header))
	machine.config.Verifier.AcceptResumeStatement(statement) // The validator's other nodes have kept it.
	require.Equal(t, recovery.StateRefused, machine.GetRecoveryState())
	require.ErrorContains(t, machine.AddResumeStatement(c.now, statement), "needs a new statement")

	machine.config.Verifier.AcceptResumeStatement(c.signResumeStatement(lastBatch))
	require.Equal(t, recovery.StateSettled, machine.GetRecoveryState())
	machine.Tick(c.now.Add(2 * time.Hour))
	require.Equal(t, recovery.StateRefused, machine.GetRecoveryState(), "the statement has expired")
}

func TestReturningDiskMakesTheResumeStatementUnnecessary(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	archive.killProcess()
	require.True(t, c.runBatches(20, 5*time.Second))
	c.killAllNodes()
	backup := members[0].disk.createBackup()
	wipeNodes(members)
	archive.startProcess()
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	require.ErrorIs(t, members[1].machine.Err(), ErrResumeStatementRequired)

	members[0].restartWithDisk(backup)
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestRecordedCertificateOfALockedBatchIsLoggedWithoutVotes(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	followers, leader, height := c.listFollowers(), c.findLeader(), c.certifiedHeight+1
	c.filter = func(_, _ *node, sent message) bool { return sent.getKind() != kindCommit || c.certifiedHeight < height }
	require.True(t, c.runUntil(time.Second, func() bool { return leader.progress.Record.Height == height }))
	c.killAllNodes()
	c.filter = func(_, _ *node, sent message) bool { return sent.getKind() != kindVote } // As in a suspended partition.
	for _, n := range followers {
		n.restartWithDisk(n.disk)
	}
	leader.restartWithDisk(disk{})
	isLogged := func() bool { return followers[0].disk.getHeight() == height }
	require.False(t, c.runUntil(3*time.Second, isLogged))

	leader.machine.PublishRecordedCertificate(c.now)
	leader.processOutput()
	require.True(t, c.runUntil(3*time.Second, isLogged))
}

func TestStatementDoesNotCoverASecondLossWithoutProgressRecords(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	c.waitUntilStored(t, archive)
	wipeNodes(members)
	statement, backup := c.signResumeStatement(c.requireWaitForResumeStatement(t, members)), archive.disk.createBackup()
	require.NoError(t, members[0].machine.AddResumeStatement(c.now, statement))
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.True(t, c.runBatches(5, time.Second))

	c.killAllNodes()
	for _, n := range c.nodes {
		n.progress = Progress{}
	}
	archive.restartWithDisk(backup)
	wipeNodes(members)
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	machine := members[0].machine
	require.ErrorIs(t, machine.Err(), ErrResumeStatementRequired)
	machine.config.Verifier.AcceptResumeStatement(statement) // The validator's other nodes have kept it.

	require.Equal(t, recovery.StateRefused, machine.GetRecoveryState())
	require.ErrorContains(t, machine.AddResumeStatement(c.now, statement), "data directory is newer than the resume statement")
	machine.fence.state = FenceWaiting // The state of a wiped member beside a running survivor.
	require.ErrorContains(t, machine.CheckResumeStatement(c.now, statement), "data directory is newer than the resume statement")
	machine.fence.state = FenceQuerying

	require.NoError(t, machine.AddResumeStatement(c.now, c.signResumeStatement(statement.Batches...)))
	require.Equal(t, recovery.StateSettled, machine.GetRecoveryState())
}

func TestStatementKeepsOnlyTheLockedBatchThatItNames(t *testing.T) {
	t.Parallel()
	for _, isNamed := range []bool{true, false} {
		c := launchCluster(t, 1, 4, 0)
		height := c.certifiedHeight + 1
		c.filter = func(_, _ *node, sent message) bool {
			vote, isVote := sent.(*voteMessage)
			return !isVote || vote.phase == protocol.PhasePrepare || vote.position.Height < height
		}
		require.True(t, c.runUntil(time.Second, func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.machine.Status().LockedHeight != height })
		}))
		c.runFor(20 * time.Millisecond)
		c.killAllNodes()
		c.startStoppedNodes()
		lock, body := c.nodes[0].machine.FindLockedBatch()
		require.Equal(t, lock.Header.BodyHash, protocol.Hash(sha256.Sum256(body)))
		named := protocol.NewKnownBatch(&lock.Header)
		if !isNamed {
			named.Timestamp--
		}
		statement := c.signResumeStatement(named)
		for _, n := range c.nodes {
			n.machine.config.Verifier.AcceptResumeStatement(statement)
			n.machine.Tick(c.now)
			require.Equal(t, isNamed, n.machine.Status().LockedHeight == height)
			require.Equal(t, isNamed, n.machine.checkSuccessor(&lock.Header) == nil)
		}
		if isNamed {
			c.filter = nil
			require.NoError(t, c.runUntilVoting(5*time.Second))
			require.Equal(t, lock.Header, c.certified[height].Header)
		}
	}
}

// lockNextBatch makes every member lock a batch that none certifies, and returns its header. It leaves c.filter set.
func (c *cluster) lockNextBatch(t *testing.T) protocol.Header {
	height := c.certifiedHeight + 1
	c.filter = func(_, _ *node, sent message) bool {
		vote, isVote := sent.(*voteMessage)
		return !isVote || vote.phase == protocol.PhasePrepare || vote.position.Height < height
	}
	require.True(t, c.runUntil(time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.machine.Status().LockedHeight != height })
	}))
	c.runFor(20 * time.Millisecond)
	lock, _ := c.nodes[0].machine.FindLockedBatch()
	return lock.Header
}

// Member 0 survives. Each of the others is wiped (w), rolled back (r) or survives (s). Only one member receives the statement.
func TestMembersContinueFromTheLockedBatchThatAStatementNames(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"www", "wwr", "wrr", "rrr", "wws", "wrs", "rrs", "wss", "rss"} {
		for recipient := range 4 {
			for _, isRecipientFirst := range []bool{false, true} {
				name := fmt.Sprintf("faults %s, recipient %d, isRecipientFirst %t", faults, recipient, isRecipientFirst)
				c := launchCluster(t, 1, 4, 0)
				var images []disk
				for _, n := range c.nodes {
					images = append(images, n.disk.createBackup())
				}
				require.True(t, c.runBatches(3, time.Second))
				locked := c.lockNextBatch(t)
				// No member of a suspended partition votes. A wiped one must not learn the body before the statement.
				c.filter = func(_, _ *node, sent message) bool {
					return sent.getKind() != kindVote && sent.getKind() != kindBodyResponse
				}
				for index, fault := range faults {
					if n := c.nodes[index+1]; fault != 's' {
						n.progress = Progress{}
						n.restartWithDisk(map[rune]disk{'r': images[index+1]}[fault])
					}
				}
				c.runFor(time.Second)
				statement := c.signResumeStatement(protocol.NewKnownBatch(&locked))
				submit := func() {
					machine := c.nodes[recipient].machine
					require.NoError(t, machine.CheckResumeStatement(c.now, statement), name)
					machine.config.Verifier.AcceptResumeStatement(statement)
					require.NoError(t, machine.AddResumeStatement(c.now, statement), name)
				}
				// Acceptance restarts the services of every node, so the survivor has not stayed up.
				if isRecipientFirst {
					c.nodes[recipient].restartWithDisk(c.nodes[recipient].disk)
					submit()
					c.runFor(time.Second)
				}
				for index, n := range c.nodes {
					if index != recipient || !isRecipientFirst {
						n.restartWithDisk(n.disk)
					}
				}
				if !isRecipientFirst {
					submit()
				}
				c.filter = nil
				require.NoError(t, c.runUntilVoting(20*time.Second), name)
				require.Equal(t, locked, c.certified[locked.Height].Header, name)
			}
		}
	}
}

func TestStatementAuthorizesNoMemberOnceItsLockedBatchIsLost(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	c.waitUntilStored(t, archive)
	wipeNodes(members)
	named := c.requireWaitForResumeStatement(t, members)
	named.Height++
	statement := c.signResumeStatement(named)
	for _, n := range members {
		n.machine.config.Verifier.AcceptResumeStatement(statement)
		require.NoError(t, n.machine.AddResumeStatement(c.now, statement))
	}
	c.requireWaitForResumeStatement(t, members)
	require.Equal(t, recovery.StateRefused, members[0].machine.GetRecoveryState())
}
