package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestOneMemberCannotAuthorizeAResume(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	require.True(t, c.runBatches(5, time.Second))
	c.waitUntilStored(t, archive)
	wipeNodes(members)
	unsigned := c.signResumeStatement(c.requireWaitForResumeStatement(t, members))
	unsigned.Signatures = nil

	faulty := members[3].machine
	faulty.fence.guard.statement = unsigned
	for _, n := range members[:3] {
		require.NoError(t, n.machine.HandleMessage(c.now, faulty.key, encodeMessage(&resumeMessage{*unsigned})))
	}

	c.requireWaitForResumeStatement(t, members[:3])
}

func TestRunningNodeAcceptsAStatementOnlyFromMoreThanFMembers(t *testing.T) {
	t.Parallel()
	c, members, archive := launchClusterWithArchive(t)
	require.True(t, c.runBatches(5, time.Second))
	machine, statement := archive.machine, c.signResumeStatement(protocol.KnownBatch{Height: 1})

	for index, sender := range []*node{members[0], members[0], archive, members[1]} {
		require.NoError(t, machine.HandleMessage(c.now, sender.signer.PublicKey(), encodeMessage(&resumeMessage{*statement})))
		require.Equal(t, index == 3, machine.config.Verifier.HasResumeStatement(statement))
	}
}

func TestStartingNodeDefersAConflictThatAStatementCanExplain(t *testing.T) {
	t.Parallel()
	for _, hasStatement := range []bool{true, false} {
		c, members, _ := launchClusterWithArchive(t)
		require.True(t, c.runBatches(5, time.Second))
		c.killAllNodes()
		members[0].startProcess()
		machine, sender := members[0].machine, members[1].signer.PublicKey()
		header := machine.tip.Header
		header.Timestamp = header.Timestamp.Add(time.Hour)
		conflict := encodeMessage(&commitMessage{*c.signCertificate(header, protocol.PhaseCommit)})

		require.Error(t, machine.HandleMessage(c.now, sender, conflict), "the certificate precedes the statement")
		require.NoError(t, machine.Err())
		if hasStatement {
			c.now = c.now.Add(time.Second)
			statement := c.signResumeStatement(protocol.KnownBatch{Height: 1})
			require.NoError(t, machine.HandleMessage(c.now, sender, encodeMessage(&resumeMessage{*statement})))
		}
		_ = machine.HandleMessage(c.now.Add(time.Minute), sender, conflict)
		require.Equal(t, !hasStatement, errors.Is(machine.Err(), ErrConflictingCertificates))
	}
}
