package consensus

import (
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
