package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/recovery"
)

const noWitnessMessage = "no member has logged the last known batch before its restart"

// launchOneOfTwoPartitions is launchClusterWithArchive for a network that has a second partition.
func launchOneOfTwoPartitions(t *testing.T) (c *cluster, members []*node, archive *node) {
	c = newCluster(1, 4, 1)
	c.genesis.PartitionCount, c.genesis.ManifestRoots = 2, make([]merkle.Ref, 2)
	c.archives = []protocol.PublicKey{c.nodes[4].signer.PublicKey()}
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.True(t, c.runBatches(5, 5*time.Second))
	return c, c.nodes[:4], c.nodes[4]
}

func TestRestoredMembersRefuseAnArchivesEndThatNoneHasRecorded(t *testing.T) {
	t.Parallel()
	for name, hasOldRecords := range map[string]bool{"no records": false, "machine images": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members, archive := launchOneOfTwoPartitions(t)
			backups, records := c.createBackups(), make([]Progress, len(members))
			for index, n := range members {
				if hasOldRecords {
					records[index] = n.progress
				}
			}
			require.True(t, c.runBatches(20, 5*time.Second))
			c.waitUntilStored(t, archive)
			c.killAllNodes()
			for index, n := range members {
				n.progress, n.disk = records[index], backups[index]
			}

			for range 2 { // The members' logs have the archive's batches at the second start.
				c.killAllNodes()
				c.startStoppedNodes()
				c.requireOldStateRefusal(t, members, noWitnessMessage)
				require.Equal(t, archive.disk.getHeight(), members[0].disk.getHeight())
			}

			c.requireResume(t)
		})
	}
}

func TestRestoredMembersContinueFromAnArchivesEndThatMoreThanFHaveRecorded(t *testing.T) {
	t.Parallel()
	for _, recordCount := range []int{1, 2} {
		c, members, archive := launchOneOfTwoPartitions(t)
		backups := c.createBackups()
		require.True(t, c.runBatches(20, 5*time.Second))
		c.waitUntilStored(t, archive)
		c.killAllNodes()
		for index, n := range members {
			n.disk = backups[index]
			if index >= recordCount {
				n.progress = Progress{}
			}
		}

		c.startStoppedNodes()

		if recordCount == 1 {
			c.requireOldStateRefusal(t, members, noWitnessMessage)
		} else {
			require.NoError(t, c.runUntilVoting(5*time.Second))
		}
	}
}

func TestPowerLossNeedsNeitherRecordsNorAStatement(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 70*time.Millisecond; delay += 2 * time.Millisecond { // This covers each step of a batch.
		c, members, archive := launchOneOfTwoPartitions(t)
		members[0].killProcess()
		require.True(t, c.runBatches(20, time.Minute))
		c.runFor(delay)
		c.killAllNodes()
		c.afterInput = func(n *node) { require.NoError(t, n.machine.Err(), "delay %s", delay) }

		for _, n := range append(members[:3:3], archive) { // The quorum needs the lagging member.
			n.progress = Progress{}
			n.startProcess()
		}

		require.True(t, c.runBatches(3, 2*c.timing.LongFenceGrace), "delay %s", delay)
	}
}

func TestMemberThatDeniesBeingAWitnessDoesNotStopARestart(t *testing.T) {
	t.Parallel()
	c, members, _ := launchOneOfTwoPartitions(t)
	c.killAllNodes()
	c.filter = func(from, _ *node, sent message) bool {
		if answer, isAnswer := sent.(*fenceAnswer); isAnswer && from == members[0] {
			answer.recorded = []protocol.Certificate{answer.certificate}
		}
		return true
	}

	c.startStoppedNodes()

	require.NoError(t, c.runUntilVoting(5*time.Second))
}

// leaveOnlyCertificate certifies batches, kills the nodes in killed, and gives archive the last certificate without the bodies.
func (c *cluster) leaveOnlyCertificate(t *testing.T, archive *node, killed []*node) {
	require.True(t, c.runBatches(5, time.Minute))
	c.waitUntilStored(t, archive)
	archive.side = 2
	require.True(t, c.runBatches(20, time.Minute))
	for _, n := range killed {
		n.killProcess()
	}
	c.transmitPayload(archive, archive, encodeMessage(&commitMessage{*c.certified[c.certifiedHeight]}))
	c.runFor(time.Second)
	require.Equal(t, c.certifiedHeight, archive.machine.HighestCertificate().Header.Height)
	archive.side = 0
}

func TestCertificateWithoutABodyDoesNotHideARollback(t *testing.T) {
	t.Parallel()
	for name, oldSurvivorCount := range map[string]int{"every member is restored": 0, "one member has stopped earlier": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members, archive := launchClusterWithArchive(t)
			for _, n := range members[:oldSurvivorCount] {
				n.killProcess()
			}
			backups := c.createBackups()
			c.leaveOnlyCertificate(t, archive, members)
			laterDisks := c.createBackups()

			for index, n := range members {
				n.restartWithDisk(backups[index])
			}

			c.requireOldStateRefusal(t, members, "no intact member has the last known batch")
			require.Equal(t, recovery.StateRefused, members[3].machine.GetRecoveryState())

			index := slices.IndexFunc(laterDisks, func(later disk) bool { return later.getHeight() == c.certifiedHeight || len(later.bodies) > 0 })
			members[index].restartWithDisk(laterDisks[index])
			require.NoError(t, c.runUntilVoting(time.Minute), "a disk with the batch has returned")
		})
	}
}

func TestDisconnectedSurvivorDoesNotVouchForACertificateWithoutABody(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	survivor, wiped := members[0], members[1:]
	survivor.side = 1
	c.leaveOnlyCertificate(t, archive, wiped)
	survivor.side = 0

	wipeNodes(wiped)

	c.requireOldStateRefusal(t, wiped, "no intact member has the last known batch")
}

func TestSurvivorThatHasJustFetchedOldBatchesDoesNotVouchForACertificateWithoutABody(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	survivor, wiped := members[0], members[1:]
	survivor.side = 1
	c.leaveOnlyCertificate(t, archive, wiped)
	c.runFor(MaxIdle)
	require.Less(t, survivor.disk.getHeight(), archive.disk.getHeight())
	survivor.side = 0
	c.transmitPayload(archive, survivor, encodeMessage(&commitMessage{*c.certified[c.certifiedHeight]}))
	require.True(t, c.runUntil(time.Second, func() bool { return survivor.disk.getHeight() == archive.disk.getHeight() }))

	wipeNodes(wiped)

	c.requireOldStateRefusal(t, wiped, "no intact member has the last known batch")
}

// restoreMembersWithOneThatCannotFetch restarts every member with a backup and its current record. Only the archive has the later batches.
func restoreMembersWithOneThatCannotFetch(t *testing.T) (c *cluster, slowMember *node) {
	c, members, archive := launchClusterWithArchive(t)
	backups := c.createBackups()
	require.True(t, c.runBatches(20, 5*time.Second))
	c.waitUntilStored(t, archive)
	c.killAllNodes()
	for index, n := range members {
		n.disk = backups[index]
	}
	members[3].isFetchDisabled = true
	c.startStoppedNodes()
	return c, members[3]
}

func TestRestoredQuorumDoesNotWaitForAMemberThatStillFetches(t *testing.T) {
	t.Parallel()
	c, slowMember := restoreMembersWithOneThatCannotFetch(t)

	require.True(t, c.runBatches(5, 10*time.Second))

	slowMember.isFetchDisabled = false
	require.NoError(t, c.runUntilVoting(10*time.Second))
}

func TestFetchingMemberWithAnotherObjectionDoesNotDenyALock(t *testing.T) {
	t.Parallel()
	for name, addObjection := range map[string]func(*Machine){
		"replaced record": func(m *Machine) { m.fence.progress.isRecordReplaced = true },
		"fence delay": func(m *Machine) {
			m.config.DescribeFenceDelay = func(*protocol.Header, bool) string { return "a record check is pending" }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, slowMember := restoreMembersWithOneThatCannotFetch(t)

			addObjection(slowMember.machine)

			require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
			require.NoError(t, c.violation)
		})
	}
}
