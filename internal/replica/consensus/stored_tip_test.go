package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMembersOnMachineImagesRefuseTheEndOfAStore(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	backups := c.createBackups()
	var records []Progress
	for _, n := range members {
		records = append(records, n.progress)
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
		archive.machine.MarkTipFromStore()
		c.requireOldStateRefusal(t, members, "is from a history store")
	}

	c.requireResume(t)
}

func TestLaggingMemberAcceptsTheEndOfAStoreAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	members[0].killProcess()
	require.True(t, c.runBatches(20, time.Minute))
	c.waitUntilStored(t, archive)
	archive.killProcess()
	require.True(t, c.runBatches(2, time.Minute))
	c.killAllNodes()

	for _, n := range append(members[:3:3], archive) { // The quorum needs the lagging member.
		n.startProcess()
	}
	archive.machine.MarkTipFromStore()

	require.True(t, c.runBatches(3, 2*c.timing.LongFenceGrace))
}

func TestStoredEndAboveAnArchivesLogStopsOnlyMembersThatLackIt(t *testing.T) {
	t.Parallel()
	for name, areMembersRolledBack := range map[string]bool{"machine images": true, "power loss": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members, archive := launchClusterWithArchive(t)
			backups := c.createBackups()
			var records []Progress
			for _, n := range c.nodes {
				records = append(records, n.progress)
			}
			require.True(t, c.runBatches(20, 5*time.Second))
			storedEnd := c.certified[c.certifiedHeight-2]
			c.killAllNodes()
			for index, n := range c.nodes {
				if areMembersRolledBack || n == archive {
					n.progress, n.disk = records[index], backups[index]
				}
			}

			c.startStoppedNodes()
			archive.machine.SetStoredEnd(storedEnd)

			if areMembersRolledBack {
				c.requireOldStateRefusal(t, members, "which no node has now")
				c.requireResume(t)
			} else {
				require.NoError(t, c.runUntilVoting(5*time.Second))
			}
		})
	}
}

func TestMembersKeepRefusingAStoredEndWhoseCertificatePrecedesTheArchivesNextAnswer(t *testing.T) {
	t.Parallel()
	c, members, archive := launchOneOfTwoPartitions(t)
	c.waitUntilStored(t, archive)
	backups := c.createBackups()
	var records []Progress
	for _, n := range c.nodes {
		records = append(records, n.progress)
	}
	require.True(t, c.runBatches(20, 5*time.Second))
	c.waitUntilStored(t, archive)
	c.killAllNodes()
	continuedDisk := c.createBackups()[len(members)]
	storedEnd := c.certified[continuedDisk.getHeight()]
	for index, n := range c.nodes {
		n.progress, n.disk = records[index], backups[index]
	}
	c.startStoppedNodes()
	archive.machine.SetStoredEnd(storedEnd)
	c.requireOldStateRefusal(t, members, "which no node has now")
	c.filter = func(_, _ *node, sent message) bool {
		_, isAnswer := sent.(*fenceAnswer)
		return !isAnswer
	}

	archive.restartWithDisk(continuedDisk)
	archive.machine.MarkTipFromStore()
	for _, n := range members {
		c.transmitPayload(archive, n, encodeMessage(&commitMessage{*storedEnd}))
	}

	c.requireOldStateRefusal(t, members, noWitnessMessage)
	c.filter = nil
	c.requireResume(t)
}
