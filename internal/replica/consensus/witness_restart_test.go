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

func TestSurvivorThatLacksOneBatchDoesNotVouchForIt(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 250*time.Millisecond + MaxIdle} {
		c, wiped := wipeMembersAfterADisconnection(t, downtime)

		c.requireUnavailableBatch(t, wiped)
	}
}

// wipeMembersAfterADisconnection lets three of four members certify and record one batch, of
// which the archive gets only the certificate. They restart with empty disks after downtime.
func wipeMembersAfterADisconnection(t *testing.T, downtime time.Duration) (c *cluster, wiped []*node) {
	c, members, archive := launchClusterWithArchive(t)
	survivor, wiped := members[0], members[1:]
	c.waitUntilStored(t, archive)
	survivor.side, archive.side = 1, 2
	require.True(t, c.runBatches(1, time.Minute))
	lost := c.certified[c.certifiedHeight]
	require.True(t, c.runUntil(time.Second, func() bool {
		return !slices.ContainsFunc(wiped, func(n *node) bool { return n.progress.Record.Height < lost.Header.Height })
	}))
	for _, n := range wiped {
		n.killProcess()
	}
	c.transmitPayload(archive, archive, encodeMessage(&commitMessage{*lost}))
	c.runFor(downtime)
	survivor.side, archive.side = 0, 0
	wipeNodes(wiped)
	return c, wiped
}

func TestSecondRestartRefusesAStoreThatEndsAnEpoch(t *testing.T) {
	t.Parallel()
	for _, hasRecords := range []bool{true, false} {
		c := restartTwiceBelowAStoredEpochEnd(t, hasRecords)

		c.requireOldStateRefusal(t, c.nodes[1:5], "is from a history store")
	}
}

// restartTwiceBelowAStoredEpochEnd returns the validators to images, while the archive's tip is from a store
// and ends epoch 0. It requires that the members of epoch 1 refuse that batch, and restarts every node again.
func restartTwiceBelowAStoredEpochEnd(t *testing.T, hasRecords bool) *cluster {
	c := newCluster(1, 4, 2)
	validators, archive := c.nodes[:5], c.nodes[5]
	c.genesis.PartitionCount, c.genesis.ManifestRoots = 2, make([]merkle.Ref, 2)
	c.archives = []protocol.PublicKey{archive.signer.PublicKey()}
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.True(t, c.runBatches(5, 5*time.Second))
	backups, records := c.createBackups(), make([]Progress, len(validators))
	for index, n := range validators {
		if hasRecords {
			records[index] = n.progress
		}
	}
	require.True(t, c.runBatches(20, 5*time.Second))
	c.targetEpoch = 1
	require.True(t, c.runUntil(5*time.Second, func() bool { return archive.machine.tip.Header.SwitchesEpoch }))
	c.killAllNodes()
	for index, n := range validators {
		n.progress, n.disk = records[index], backups[index]
	}

	c.startStoppedNodes()
	archive.machine.MarkTipFromStore()
	c.requireOldStateRefusal(t, validators[1:], "is from a history store")

	c.killAllNodes()
	c.startStoppedNodes()
	archive.machine.MarkTipFromStore()
	return c
}

// requireUnavailableBatch requires that wiped certify nothing, and suspend the other partitions.
func (c *cluster) requireUnavailableBatch(t *testing.T, wiped []*node) {
	t.Helper()
	c.requireOldStateRefusal(t, wiped, "no intact member has the last known batch")
	for _, n := range wiped {
		require.Equal(t, recovery.CauseBatchUnavailable, n.machine.GetRecoveryCause())
		require.Equal(t, recovery.StateRefused, n.machine.GetRecoveryState())
	}
}

func TestMembersWithoutRecordsRefuseACertificateWithoutABody(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	survivor, wiped := members[0], members[1:]
	survivor.side = 1
	c.leaveOnlyCertificate(t, archive, wiped)
	survivor.side = 0
	for _, n := range wiped {
		n.progress = Progress{}
	}

	wipeNodes(wiped)

	c.requireUnavailableBatch(t, wiped)
}

func TestRestartedSurvivorDoesNotVouchForACertificateWithoutABody(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	survivor, wiped := members[0], members[1:]
	survivor.killProcess()
	require.True(t, c.runBatches(5, time.Minute))
	survivor.isFetchDisabled = true
	survivor.restartWithDisk(survivor.disk)
	require.True(t, c.runUntil(time.Minute, func() bool { return survivor.machine.Fence() == FenceWaiting }))
	survivor.side = 1
	c.leaveOnlyCertificate(t, archive, wiped)
	survivor.side = 0
	c.transmitPayload(archive, survivor, encodeMessage(&commitMessage{*c.certified[c.certifiedHeight]}))
	c.runFor(2 * MaxIdle)

	wipeNodes(wiped)

	c.requireUnavailableBatch(t, wiped)
}

func TestNewMemberContinuesAfterAnEpochEndWithoutItsRecordOrTheOldMember(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 1, 1)
	c.genesis.PartitionCount, c.genesis.ManifestRoots = 2, make([]merkle.Ref, 2)
	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(5*time.Second))
	require.True(t, c.runBatches(5, 5*time.Second))
	successor := c.nodes[1]
	successor.machine.SetReady(c.now, false) // It signs nothing in its epoch before the power loss.
	c.targetEpoch = 1
	require.True(t, c.runUntil(5*time.Second, func() bool { return successor.machine.tip.Header.SwitchesEpoch }))
	c.runFor(time.Second)
	c.killAllNodes()
	successor.progress = Progress{}

	successor.startProcess()

	require.True(t, c.runBatches(3, 2*c.timing.LongFenceGrace))
}

func TestHeldFenceIsPassedNeitherByAdoptionNorByOldBatches(t *testing.T) {
	t.Parallel()
	for name, hasLaterDisk := range map[string]bool{"adoption": false, "old batches": true} {
		c := launchCluster(t, 1, 4, 0)
		held, backups := c.nodes[:3], c.createBackups()
		require.True(t, c.runBatches(20, 5*time.Second))
		c.killAllNodes()
		c.runFor(time.Second)
		c.filter = func(_, _ *node, sent message) bool { return !hasLaterDisk || sent.getKind() != kindProposal }
		for index, n := range held {
			if hasLaterDisk {
				n.disk, n.progress, n.readHeight = backups[index], Progress{}, 0
			}
			n.startProcess()
			n.machine.HoldFence(c.now, true)
		}
		c.runFor(2 * c.timing.LongFenceGrace)
		provenHeight := held[0].machine.fence.proven.Height
		if hasLaterDisk {
			c.nodes[3].startProcess()
			c.runFor(5 * time.Second)
		}

		for _, n := range held {
			require.Greater(t, n.machine.position.Height, provenHeight, name)
			require.Equal(t, recovery.StateSettled, n.machine.GetRecoveryState(), name)
			n.machine.HoldFence(c.now, false)
		}
		c.filter = nil

		require.True(t, c.runUntil(time.Minute, func() bool { return held[0].machine.Fence() == FencePassed }), name)
	}
}

func TestHeldMembersRefuseTheEndOfAStoreThatReturnsAfterTheirFence(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []protocol.BatchHeight{2, 20} {
		c, members, archive := launchOneOfTwoPartitions(t)
		c.waitUntilStored(t, archive)
		backups := c.createBackups()
		require.True(t, c.runBatches(lostCount, 5*time.Second))
		c.waitUntilStored(t, archive)
		c.killAllNodes()
		c.runFor(time.Second)
		storedDisk := archive.disk
		c.filter = func(_, _ *node, sent message) bool { return sent.getKind() != kindProposal }
		for index, n := range c.nodes {
			n.disk, n.progress, n.readHeight = backups[index], Progress{}, 0
			n.startProcess()
			n.machine.HoldFence(c.now, n != archive)
		}
		c.runFor(2 * c.timing.LongFenceGrace)
		require.Equal(t, FenceWaiting, members[0].machine.Fence())

		archive.restartWithDisk(storedDisk)
		archive.machine.MarkTipFromStore()
		c.runFor(5 * time.Second)

		for _, n := range members {
			require.Equal(t, recovery.CauseStoredEnd, n.machine.GetRecoveryCause(), "lostCount=%d", lostCount)
		}
	}
}

func TestRestartWithALaggingAndADeadMemberTakesOneGracePeriod(t *testing.T) {
	t.Parallel()
	c, members, archive := launchOneOfTwoPartitions(t)
	members[0].killProcess()
	require.True(t, c.runBatches(20, time.Minute))
	c.waitUntilStored(t, archive)
	c.killAllNodes()
	startTime := c.now

	// The lagging member learns the highest certificate before it answers a query.
	members[0].startProcess()
	archive.startProcess()
	c.runFor(time.Second)
	members[1].startProcess()
	members[2].startProcess()

	require.True(t, c.runBatches(1, 3*c.timing.LongFenceGrace))
	require.EqualValues(t, 1, c.now.Sub(startTime)/c.timing.LongFenceGrace)
}
