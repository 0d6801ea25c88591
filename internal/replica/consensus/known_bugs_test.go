package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// This test passes while its bug shows. See journal/bug-wipe-forgets-resume-statement.md.
func TestKnownBugWipedMembersForgetAStatementThatHalfOfTheDataHoldersLack(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	wiped, survivor := members[:3], members[3]
	// The statement ends the old history at genesis, and so undoes the fixture's committee change in batch 1.
	change := c.newVerifier(nil, 1).ListEpochChanges(0)[0]
	expiry := c.certified[1].Header.Timestamp
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{}}, NotBefore: expiry, NotAfter: expiry}
	statement.Signatures = signAsGovernance(statement.ComputeDigest(c.genesis.Network().ID))
	for _, n := range members {
		n.machine.config.Verifier.AcceptResumeStatement(statement)
	}
	require.True(t, c.runBatches(5, 5*time.Second))
	require.False(t, archive.machine.config.Verifier.HasResumeStatement(statement))

	wipeNodes(wiped)
	require.NoError(t, c.runUntilVoting(20*time.Second))
	c.runFor(c.timing.LongFenceGrace)

	require.ErrorIs(t, survivor.machine.config.Verifier.AddEpochChange(change), protocol.ErrDiscardedBatch)
	for _, n := range wiped {
		verifier := n.machine.config.Verifier
		require.False(t, verifier.HasResumeStatement(statement), "the bug is fixed: require that node %d has the statement", n.index)
		require.NoError(t, verifier.AddEpochChange(change), "the bug is fixed: require ErrDiscardedBatch")
		require.EqualValues(t, 1, verifier.LatestEpoch().Epoch)
	}
}

// This test passes while its bug shows. See journal/bug-bodyless-certificate-hides-rollback.md.
func TestKnownBugRecentlyDisconnectedSurvivorVouchesForACertificateWithoutABody(t *testing.T) {
	t.Parallel()
	c, wiped := wipeMembersAfterADisconnection(t, 0)

	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	require.NoError(t, c.violation)
	for _, n := range wiped {
		require.Less(t, n.disk.getHeight(), n.progress.Record.Height)
		require.Equal(t, ContinuationAllowed, n.machine.GetContinuation(), "the bug is fixed: require ContinuationRefused")
	}

	for _, n := range wiped {
		n.restartWithDisk(n.disk)
	}
	c.requireOldStateRefusal(t, wiped, "no intact member has the last known batch")
}

func TestSurvivorThatLacksOneBatchStopsVouchingAfterAnIdleInterval(t *testing.T) {
	t.Parallel()
	c, wiped := wipeMembersAfterADisconnection(t, stalledTipAge+MaxIdle)

	c.requireOldStateRefusal(t, wiped, "no intact member has the last known batch")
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

// emulateEarlierRelease makes oldMembers send fence answers without the mark of a relayed certificate, and reject those that have it.
func (c *cluster) emulateEarlierRelease(oldMembers []*node) {
	c.filter = func(from, to *node, sent message) bool {
		answer, isAnswer := sent.(*fenceAnswer)
		if !isAnswer || !answer.isCertificateRelayed() {
			return true
		}
		if slices.Contains(oldMembers, from) {
			answer.recorded = nil
			return true
		}
		return !slices.Contains(oldMembers, to)
	}
}

// This test passes while its bug shows. See journal/bug-old-member-vouches-for-uneven-archive.md.
// TestRestoredMembersRefuseAnArchivesEndThatNoneHasRecorded is its control.
func TestKnownBugMemberOfAnEarlierReleaseVouchesForAnArchivesEnd(t *testing.T) {
	t.Parallel()
	c, members, archive := launchOneOfTwoPartitions(t)
	backups := c.createBackups()
	require.True(t, c.runBatches(20, 5*time.Second))
	c.waitUntilStored(t, archive)
	c.killAllNodes()
	for index, n := range members {
		n.progress, n.disk = Progress{}, backups[index]
	}
	c.emulateEarlierRelease(members[:1])

	c.startStoppedNodes()

	require.True(t, c.runBatches(3, 2*c.timing.LongFenceGrace), "the bug is fixed: require a refusal with unwitnessedBatchCause")
}

// This test passes while its bug shows. See journal/bug-mixed-restart-waits-two-grace-periods.md.
func TestKnownBugMembersOfAnEarlierReleaseWaitTwoGracePeriodsForALaggingMember(t *testing.T) {
	t.Parallel()
	for oldMemberCount, expectedPeriodCount := range map[int]int{0: 1, 2: 2} {
		c, members, archive := launchOneOfTwoPartitions(t)
		members[0].killProcess()
		require.True(t, c.runBatches(20, time.Minute))
		c.waitUntilStored(t, archive)
		c.killAllNodes()
		c.emulateEarlierRelease(members[1 : 1+oldMemberCount])
		startTime := c.now

		// The lagging member learns the highest certificate before it answers a query.
		members[0].startProcess()
		archive.startProcess()
		c.runFor(time.Second)
		members[1].startProcess()
		members[2].startProcess()

		require.True(t, c.runBatches(1, 3*c.timing.LongFenceGrace))
		require.EqualValues(t, expectedPeriodCount, c.now.Sub(startTime)/c.timing.LongFenceGrace,
			"with oldMemberCount=%d; if the bug is fixed, require 1 grace period", oldMemberCount)
	}
}

// This test passes while its bug shows. See journal/bug-second-restart-accepts-store-at-epoch-end.md.
func TestKnownBugSecondRestartWithoutRecordsAcceptsAStoreThatEndsAnEpoch(t *testing.T) {
	t.Parallel()
	c := restartTwiceBelowAStoredEpochEnd(t, false)

	require.True(t, c.runBatches(3, 2*c.timing.LongFenceGrace), "the bug is fixed: require a refusal")
}

func TestSecondRestartWithRecordsRefusesAStoreThatEndsAnEpoch(t *testing.T) {
	t.Parallel()
	c := restartTwiceBelowAStoredEpochEnd(t, true)

	c.requireOldStateRefusal(t, c.nodes[1:5], "is from a history store")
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

// requireHaltWithoutRefusal requires that wiped certify nothing, and yet let the other partitions continue.
func (c *cluster) requireHaltWithoutRefusal(t *testing.T, wiped []*node) {
	t.Helper()
	require.False(t, c.runBatches(1, 2*c.timing.LongFenceGrace))
	require.NoError(t, c.violation)
	for _, n := range wiped {
		require.Equal(t, ContinuationAllowed, n.machine.GetContinuation(), "the bug is fixed: require ContinuationRefused")
	}
}

// See journal/bug-certificate-without-a-body-still-passes.md.
func TestKnownBugMembersWithoutRecordsAcceptACertificateWithoutABody(t *testing.T) {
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

	c.requireHaltWithoutRefusal(t, wiped)
}

// See journal/bug-certificate-without-a-body-still-passes.md.
func TestKnownBugRestartedSurvivorVouchesForACertificateWithoutABody(t *testing.T) {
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

	c.requireHaltWithoutRefusal(t, wiped)
}
