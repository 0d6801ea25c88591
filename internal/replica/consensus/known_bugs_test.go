package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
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
