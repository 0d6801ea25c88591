package consensus

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// requireOldStateRefusal requires that no node certifies or serves anything, and that refusing ask for a resume statement.
func (c *cluster) requireOldStateRefusal(t *testing.T, refusing []*node, cause string) {
	t.Helper()
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	require.NoError(t, c.violation)
	for _, n := range refusing {
		require.ErrorIs(t, n.machine.Err(), ErrResumeStatementRequired)
		require.ErrorContains(t, n.machine.Err(), cause)
		require.ErrorContains(t, n.machine.Err(), `"cairn resume"`)
		require.False(t, n.machine.canSign() || n.machine.CanServeReads())
	}
}

// requireResume gives up the batches that no node has, and requires progress.
func (c *cluster) requireResume(t *testing.T) {
	t.Helper()
	machine := c.nodes[0].machine
	c.checker = newChecker()
	for _, n := range c.nodes {
		n.readHeight, n.disk.lastCommitVote = 0, nil
	}
	require.NoError(t, machine.AddResumeStatement(c.now, c.signResumeStatement(protocol.NewKnownBatch(&machine.highest.Header))))
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func (c *cluster) createBackups() (backups []disk) {
	for _, n := range c.nodes {
		backups = append(backups, n.disk.createBackup())
	}
	return backups
}

func TestWipedMembersRefuseTheStateOfAnOldSurvivor(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isSurvivorRunning, areRecordsLost bool
		cause                             string
	}{
		"stopped survivor":                {false, false, "this node once logged batch"},
		"disconnected survivor":           {true, false, "this node once logged batch"},
		"stopped survivor, lost machines": {false, true, "no current progress record"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchCluster(t, 1, 4, 0)
			survivor, wiped := c.nodes[0], c.nodes[1:]
			survivor.side = 1
			if !test.isSurvivorRunning {
				survivor.killProcess()
			}
			require.True(t, c.runBatches(200, time.Minute))
			for _, n := range wiped {
				n.killProcess()
				if test.areRecordsLost {
					n.progress = Progress{}
				}
			}
			survivor.side = 0
			wipeNodes(wiped)
			c.startStoppedNodes()
			c.requireOldStateRefusal(t, wiped, test.cause)

			c.requireResume(t)
			c.killAllNodes()
			c.startStoppedNodes()
			require.NoError(t, c.runUntilVoting(5*time.Second), "a power loss below the discarded height")
		})
	}
}

func TestMembersRefuseBackupsOnEveryNode(t *testing.T) {
	t.Parallel()
	c, _, _ := launchClusterWithArchive(t)
	backups := c.createBackups()
	require.True(t, c.runBatches(20, 5*time.Second))
	c.killAllNodes()
	for index, n := range c.nodes {
		n.restartWithDisk(backups[index])
	}
	c.requireOldStateRefusal(t, c.nodes, "this node once logged batch")
	c.requireResume(t)
}

func TestMembersRefuseLogsThatTheyHaveNotHosted(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.killAllNodes()
	for _, n := range c.nodes {
		n.progress.WasUnhosted = true
	}
	c.startStoppedNodes()
	c.requireOldStateRefusal(t, c.nodes, "no member's log is intact")
}

func TestRecordedBatchThatTheSurvivorHasOnlyLockedNeedsNoStatement(t *testing.T) {
	t.Parallel()
	for _, restartsSurvivor := range []bool{false, true} {
		c := launchCluster(t, 1, 4, 0)
		followers, leader := c.listFollowers(), c.findLeader()
		survivor, height := followers[0], c.certifiedHeight+1
		c.filter = func(_, _ *node, sent message) bool { return sent.getKind() != kindCommit }
		require.True(t, c.runUntil(time.Second, func() bool { return leader.progress.Record.Height == height }))
		c.filter = nil
		wipeNodes(append(followers[1:], leader))
		if restartsSurvivor {
			survivor.restartWithDisk(survivor.disk)
		}
		require.Less(t, survivor.disk.getHeight(), height)
		require.NoError(t, c.runUntilVoting(5*time.Second))
	}
}

func TestOnlyAResumeStatementDiscardsARecord(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	n := c.nodes[0]
	n.killProcess()
	record := &n.progress.Record
	record.Height, record.Certificate = record.Height+1_000_000, nil
	require.True(t, c.runBatches(2, 5*time.Second))
	n.startProcess()
	c.runFor(5 * time.Second)
	require.ErrorContains(t, n.machine.Err(), "which the other nodes have replaced")
	require.False(t, n.machine.canSign() || n.machine.CanServeReads())

	statement := c.signResumeStatement(protocol.KnownBatch{Height: record.Height - 1})
	for _, peer := range c.nodes[1:] {
		peer.machine.config.Verifier.AcceptResumeStatement(statement)
	}
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

// rollBackAllButOneRecord stops every node. The last member is old, the first keeps only its
// record, and the other two have returned to machine images. It returns the first member.
func (c *cluster) rollBackAllButOneRecord(t *testing.T) *node {
	backups, records := c.createBackups(), []Progress{c.nodes[1].progress, c.nodes[2].progress}
	c.nodes[3].killProcess()
	require.True(t, c.runBatches(20, 5*time.Second))
	c.killAllNodes()
	c.nodes[0].disk = disk{}
	for index, n := range c.nodes[1:3] {
		n.disk, n.progress = backups[n.index], records[index]
	}
	return c.nodes[0]
}

func TestOneRecordOfALostBatchStopsEveryMember(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.rollBackAllButOneRecord(t)
	c.startStoppedNodes()
	c.requireOldStateRefusal(t, c.nodes, "once logged batch")
	c.requireResume(t)
}

func TestRecordOfALostEpochStopsEveryMember(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	backups, records := c.createBackups(), []Progress{c.nodes[1].progress, c.nodes[2].progress}
	c.nodes[3].killProcess()
	require.True(t, c.runBatches(5, 5*time.Second))
	c.records, c.targetEpoch = append(c.records, c.records[0]), 1
	c.records[1].Epoch = 1
	require.True(t, c.runUntil(time.Minute, func() bool { return c.nodes[0].progress.Record.Epoch == 1 }))
	c.killAllNodes()
	c.targetEpoch, c.nodes[0].disk = 0, disk{}
	for index, n := range c.nodes[1:3] {
		n.disk, n.progress = backups[n.index], records[index]
	}
	c.startStoppedNodes()
	c.requireOldStateRefusal(t, c.nodes, "once logged batch")
}

func TestOutdatedRecordsDoNotVouchForAnOldSurvivor(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.killAllNodes()
	for _, n := range c.nodes[1:] {
		n.disk, n.progress.IsOutdated = disk{}, true
	}
	c.startStoppedNodes()
	c.requireOldStateRefusal(t, c.nodes[1:], "no current progress record")
}

func TestMemberDoesNotJoinAHistoryThatHasReplacedItsRecord(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	n := c.rollBackAllButOneRecord(t)
	c.checker = newChecker()
	for _, other := range c.nodes[1:] {
		other.readHeight, other.disk.lastCommitVote = 0, nil
		other.startProcess()
	}
	require.True(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	record := n.progress.Record
	n.startProcess()
	require.True(t, c.runBatches(100, time.Minute))
	require.ErrorContains(t, n.machine.Err(), "which the other nodes have replaced")
	require.Equal(t, record, n.progress.Record)
}

func TestForgedRecordDoesNotStopARestart(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.killAllNodes()
	forged := *c.certified[c.certifiedHeight]
	forged.Header.Height += 10
	c.filter = func(_, _ *node, sent message) bool {
		if answer, isAnswer := sent.(*fenceAnswer); isAnswer {
			answer.recorded = []protocol.Certificate{forged}
		}
		return true
	}
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestForgedLockDoesNotCoverARecord(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	backups := c.createBackups()
	n, height := c.nodes[0], c.certifiedHeight+1
	require.True(t, c.runUntil(time.Second, func() bool { return n.progress.Record.Height == height }))
	c.killAllNodes()
	for index, member := range c.nodes {
		member.restartWithDisk(backups[index])
	}
	forged := *c.certified[height]
	forged.Phase = protocol.PhasePrepare
	for _, member := range c.nodes {
		c.transmitPayload(c.nodes[3], member, encodeMessage(&lockMessage{forged}))
	}
	c.requireOldStateRefusal(t, c.nodes[:1], "this node once logged batch")
}

func TestBackupsWithDamagedRecordsNeedAStatement(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	backups := c.createBackups()
	c.nodes[0].progress = Progress{IsDamaged: true}
	c.nodes[0].restartWithDisk(c.nodes[0].disk)
	require.NoError(t, c.runUntilVoting(5*time.Second), "one damaged record")

	c.killAllNodes()
	for index, n := range c.nodes {
		n.progress = Progress{IsDamaged: true}
		n.restartWithDisk(backups[index])
	}
	c.requireOldStateRefusal(t, c.nodes, "no current progress record")
	c.requireResume(t)
}

func TestQuorumWaitsForValidatorsThatCouldTolerateItsRollback(t *testing.T) {
	t.Parallel()
	for otherCount, isAwaited := range map[int]bool{4: false, 5: true} {
		c := launchCluster(t, 1, 2, otherCount)
		founders := c.nodes[:2]
		c.killAllNodes()
		for _, founder := range founders {
			for _, n := range c.nodes {
				founder.validators = append(founder.validators, n.signer.PublicKey())
			}
			founder.startProcess()
		}
		require.Equal(t, !isAwaited, c.runBatches(1, 2*c.timing.LongFenceGrace))
		c.startStoppedNodes()
		require.NoError(t, c.runUntilVoting(5*time.Second))
	}
}

func TestLaunchNeedsAWritableProgressRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 4, 0)
	n := c.nodes[0]
	n.progress.Err = syscall.EROFS
	c.startStoppedNodes()
	require.False(t, c.runBatches(1, 5*time.Second))
	require.ErrorIs(t, n.machine.Err(), syscall.EROFS)

	n.progress.Err = nil
	n.restartWithDisk(n.disk)
	require.NoError(t, c.runUntilVoting(5*time.Second))
}

func TestSoleMemberWaitsForEveryConfiguredValidator(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 1, 1)
	founder, successor := c.nodes[0], c.nodes[1]
	founder.validators = []protocol.PublicKey{founder.signer.PublicKey(), successor.signer.PublicKey()}
	backup, progress := founder.disk.createBackup(), founder.progress
	c.targetEpoch = 1
	require.True(t, c.runBatches(20, 5*time.Second))

	successor.side, founder.progress = 1, progress
	founder.restartWithDisk(backup)
	c.runFor(2 * c.timing.LongFenceGrace)
	require.NoError(t, c.violation)
	require.Equal(t, founder.validators[1:], founder.machine.Status().WaitingFor)

	successor.side = 0
	require.NoError(t, c.runUntilVoting(time.Minute))
}

func TestRollbackIsRememberedAcrossRestarts(t *testing.T) {
	t.Parallel()
	for _, wasUnhosted := range []bool{false, true} {
		c, _, _ := launchClusterWithArchive(t)
		members := c.nodes[:4]
		backups := c.createBackups()
		require.True(t, c.runBatches(20, 5*time.Second))
		members[0].killProcess()
		members[1].killProcess()
		c.runFor(2 * time.Second)
		c.killAllNodes()
		for index, n := range members {
			n.restartWithDisk(backups[index])
		}
		for _, isMarked := range []bool{wasUnhosted, false} {
			c.runFor(2 * time.Second)
			for _, n := range members {
				n.progress.WasUnhosted = isMarked
				n.restartWithDisk(n.disk)
				require.False(t, n.machine.Status().Intact)
			}
		}
		c.startStoppedNodes()
		if wasUnhosted {
			c.requireOldStateRefusal(t, members, "no member's log is intact")
		} else {
			require.NoError(t, c.runUntilVoting(10*time.Second))
		}
	}
}

// This limit of the guarantees is why a genesis needs four members. See journal/bugs/rolled-back-founder-forks.md.
func TestSoleFounderCannotDetectAMachineImageWhileIsolated(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 1, 1)
	founder, successor := c.nodes[0], c.nodes[1]
	backup, progress := founder.disk.createBackup(), founder.progress
	c.targetEpoch = 1
	require.True(t, c.runBatches(20, 5*time.Second))

	successor.side, founder.progress, c.targetEpoch = 1, progress, 0
	c.requireSecondHistory(t, func() { founder.restartWithDisk(backup) })
}

// No rule can prevent this. See journal/recovery-limits.md.
func TestLimitImagesOfEveryMachineContinueSilently(t *testing.T) {
	requireSecondHistoryFromImages(t, 4)
}

func TestLimitImagesOfAQuorumContinueWhileTheLastMemberIsDown(t *testing.T) {
	requireSecondHistoryFromImages(t, 3)
}

func requireSecondHistoryFromImages(t *testing.T, imageCount int) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	backups := c.createBackups()
	var records []Progress
	for _, n := range c.nodes {
		records = append(records, n.progress)
	}
	require.True(t, c.runBatches(20, 5*time.Second))
	c.killAllNodes()
	c.requireSecondHistory(t, func() {
		for index, n := range c.nodes[:imageCount] {
			n.progress = records[index]
			n.restartWithDisk(backups[index])
		}
	})
}

// requireSecondHistory requires that, after rollBack, the first node logs another batch at a certified height and reports nothing.
func (c *cluster) requireSecondHistory(t *testing.T, rollBack func()) {
	t.Helper()
	n := c.nodes[0]
	earlier := n.disk.createBackup()
	rollBack()
	height := n.disk.getHeight() + 3 // The images can hold a lock on the next batch.
	for deadline := c.now.Add(2 * c.timing.LongFenceGrace); n.disk.getHeight() < height; c.runFor(10 * time.Millisecond) {
		require.True(t, c.now.Before(deadline), "the bug is fixed: require that no batch is certified")
		c.violation = nil
	}
	c.violation = nil // The checker has seen the second votes.
	require.NotEqual(t, earlier.batches[height-1].Certificate.Header, n.disk.batches[height-1].Certificate.Header)
	require.NoError(t, n.machine.Err())
}

func TestSoleMemberLeavesTimeToPresentACommitteeChange(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 1, 1)
	founder, successor := c.nodes[0], c.nodes[1]
	backup, progress := founder.disk.createBackup(), founder.progress
	c.targetEpoch = 1
	require.True(t, c.runBatches(20, 5*time.Second))

	successor.side, founder.progress = 1, progress
	founder.restartWithDisk(backup)
	c.runFor(600 * time.Millisecond)
	require.False(t, founder.machine.canSign() || founder.machine.CanServeReads())
	founder.learnEpoch(1)
	c.runFor(2 * c.timing.LongFenceGrace)
	require.NoError(t, c.violation)
	require.Equal(t, FenceQuerying, founder.machine.Fence())
}
