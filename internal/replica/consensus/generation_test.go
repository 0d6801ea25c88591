package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchVersion4Cluster returns four members and two archives.
func launchVersion4Cluster(t *testing.T) *cluster {
	c := newCluster(1, 4, 2)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.ProtocolVersion = protocol.Version4 })
	c.genesis.StateRoots = make([]protocol.StateRoots, 1)
	startCluster(t, c)
	c.archives = []protocol.PublicKey{c.nodes[4].signer.PublicKey(), c.nodes[5].signer.PublicKey()}
	return c
}

// signStatement returns a statement that ends the old history at genesis, and so undoes the fixture's committee changes in batch 1.
// It discards none of the cluster's batches, and expires at once.
func (c *cluster) signStatement(previous protocol.Generation) *protocol.ResumeStatement {
	statement := &protocol.ResumeStatement{NotBefore: protocol.NewTimestamp(c.now) + 1, Previous: previous}
	if previous == 0 {
		statement.Batches, statement.NotBefore = []protocol.KnownBatch{{}}, c.certified[1].Header.Timestamp
	}
	statement.NotAfter = protocol.NewTimestamp(c.now.Add(500 * time.Millisecond))
	statement.Signatures = signAsGovernance(statement.ComputeDigest(c.genesis.Network().ID))
	return statement
}

// certifyStatement gives the members a statement, and runs until that is certified and has expired.
func (c *cluster) certifyStatement(t *testing.T, previous protocol.Generation) *protocol.ResumeStatement {
	statement := c.signStatement(previous)
	for _, n := range c.nodes[:4] {
		n.machine.config.Verifier.AcceptResumeStatement(statement)
	}
	c.runFor(time.Second)
	require.Equal(t, statement.Generation(), c.certified[c.certifiedHeight].Header.Generation)
	return statement
}

// withholdStatements lets only sender pass statements on.
func (c *cluster) withholdStatements(sender *node) {
	c.filter = func(from, _ *node, sent message) bool { return sent.getKind() != kindResume || from == sender }
}

func (c *cluster) waitForStatement(t *testing.T, nodes []*node, statement *protocol.ResumeStatement) {
	t.Helper()
	require.True(t, c.runUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.machine.config.Verifier.HasResumeStatement(statement) })
	}))
}

func TestWipedMembersLearnEveryCertifiedStatementFromOneNode(t *testing.T) {
	t.Parallel()
	for _, senderIndex := range []int{3, 4} {
		c := launchVersion4Cluster(t)
		first := c.certifyStatement(t, 0)
		second := c.certifyStatement(t, first.Generation())
		c.waitForStatement(t, c.nodes, second)
		unused := c.signStatement(second.Generation())
		c.runFor(time.Second)
		sender, wiped := c.nodes[senderIndex], c.nodes[:3]
		c.withholdStatements(sender)

		wipeNodes(wiped)
		for _, n := range wiped {
			require.NoError(t, deliverMessage(sender, n, &resumeMessage{*unused}))
		}
		require.NoError(t, c.runUntilVoting(20*time.Second))

		change := c.newVerifier(nil, 1).ListEpochChanges(0)[0]
		for _, n := range wiped {
			verifier := n.machine.config.Verifier
			require.True(t, verifier.HasResumeStatement(first) && verifier.HasResumeStatement(second), "node %d", n.index)
			require.False(t, verifier.HasResumeStatement(unused), "node %d", n.index)
			require.ErrorIs(t, verifier.AddEpochChange(change), protocol.ErrDiscardedBatch)
		}
	}
}

func TestRunningNodeAsksForTheStatementOfANewGeneration(t *testing.T) {
	t.Parallel()
	c := launchVersion4Cluster(t)
	c.withholdStatements(nil)
	statement, archive := c.certifyStatement(t, 0), c.nodes[4]
	require.Equal(t, statement.Generation(), archive.machine.config.Verifier.FindMissingGeneration(&archive.machine.highest.Header))

	c.withholdStatements(c.nodes[0])

	c.waitForStatement(t, c.nodes, statement)
}

// The wiped members have first met an old disk, and take the real committee for a retired one.
func TestCertifiedStatementUndoesTheCommitteeChangesOfAnOldDisk(t *testing.T) {
	t.Parallel()
	for undoneCount := range protocol.Epoch(2) {
		c := launchVersion4Cluster(t)
		statement, wiped := c.certifyStatement(t, 0), c.nodes[:3]
		c.withholdStatements(c.nodes[3])
		for _, n := range wiped {
			n.restartWithDisk(disk{epoch: undoneCount + 1})
		}
		c.waitForStatement(t, wiped, statement)
	}
}

func TestRetiredKeysCannotCertifyAStatement(t *testing.T) {
	t.Parallel()
	c := launchVersion4Cluster(t)
	unused, sender, receiver := c.signStatement(1), c.nodes[3], c.nodes[2]
	receiver.learnEpoch(2)
	forged := c.certified[2].Header
	forged.Generation = unused.Generation()

	require.NoError(t, deliverMessage(sender, receiver, &resumeMessage{*unused}))
	require.NoError(t, deliverMessage(sender, receiver, &generationMessage{c.signCertificate(forged, protocol.PhaseCommit)}))

	require.False(t, receiver.machine.config.Verifier.HasResumeStatement(unused))
}
