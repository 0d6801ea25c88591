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
