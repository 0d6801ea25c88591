package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// isolateNode returns a node whose log receives no further batches.
func (c *testCluster) isolateNode() *testNode {
	for _, other := range c.nodes[1:] {
		other.loop.Stop()
	}
	c.RunFor(c.nodes[0].options.BatchInterval)
	return c.nodes[0]
}

// rewriteVotingState starts a write to the log.
func (n *testNode) rewriteVotingState() {
	n.log.PersistThenSend(&consensus.Output{VotingState: n.log.VotingState()})
}

func TestFailedLogWriteRunsNoCallbackAndStopsPartition(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.isolateNode()
	admitted := n.startOperations(c.newTransfer(0, 1, 0))
	c.waitUntil("admission", func() bool { return n.mempool.CountVerified() == 1 })
	n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}, AppliedFraction: 1})
	for range 2 {
		n.rewriteVotingState()
		n.log.RunWhenDurable(func() { require.Fail(t, "a callback ran after a failed write") })
		n.log.Flush()
	}
	c.waitUntil("stop", func() bool { return n.Status().Phase == PhaseStopped })
	n.faults.Set(fault.Settings{})
	c.RunFor(virtualTimeout)
	require.ErrorIs(t, admitted[0].Err, ErrInterrupted)
	require.NotErrorIs(t, admitted[0].Err, ErrStopped, "an admitted operation may still execute")
	require.ErrorIs(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err, ErrStopped)
}

func TestSavepointThatActivatesUnsupportedVersionStopsPartition(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.isolateNode()
	_, change := c.committee.ProposeSuccessor()
	change.Record.ProtocolVersion = protocol.Version4 + 1
	change.GovernanceSignatures = c.committee.ApproveDigest(change.Record.ComputeDigest(c.committee.Network.ID))
	c.configure = func(config *Config) {
		require.NoError(t, config.Verifier.AddEpochChange(c.committee.CertifyChange(change, protocol.ResultApplied)))
	}
	header := n.follower.applied.Header
	header.SwitchesEpoch = true
	require.NoError(t, n.config.Store.CommitRestore(&storage.Savepoint{Certificate: c.committee.CertifyHeader(header, protocol.PhaseCommit)}, nil))
	n.restartProcess()
	c.waitUntil("stop", func() bool { return n.Status().Phase == PhaseStopped })
	require.ErrorContains(t, n.Status().Err, "upgrade cairn")
}
