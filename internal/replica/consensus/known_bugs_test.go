package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// This test passes while its bug shows. See journal/bugs/wipe-forgets-resume-statement.md.
// It needs protocol version 3: see TestWipedMembersLearnEveryCertifiedStatementFromOneNode.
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

// This test passes while its bug shows. See journal/bugs/old-member-vouches-for-uneven-archive.md.
// TestRestoredMembersRefuseAnArchivesEndThatNoneHasRecorded is its control.
func TestKnownBugFaultyMemberVouchesForAnArchivesEnd(t *testing.T) {
	t.Parallel()
	c, members, archive := launchOneOfTwoPartitions(t)
	backups := c.createBackups()
	require.True(t, c.runBatches(20, 5*time.Second))
	c.waitUntilStored(t, archive)
	c.killAllNodes()
	for index, n := range members {
		n.progress, n.disk = Progress{}, backups[index]
	}
	c.filter = func(from, _ *node, sent message) bool {
		if answer, isAnswer := sent.(*fenceAnswer); isAnswer && from == members[0] {
			answer.recorded = nil
		}
		return true
	}

	c.startStoppedNodes()

	require.True(t, c.runBatches(3, 2*c.timing.LongFenceGrace), "the bug is fixed: require a refusal with recovery.CauseNoWitness")
}
