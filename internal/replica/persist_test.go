package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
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

func (n *testNode) queueBatch(height protocol.BatchHeight) {
	for _, kind := range []storage.EntryKind{storage.EntryBody, storage.EntryCertificate} {
		n.writer.appendEntry(storage.Entry{Kind: kind, Height: height, HeaderHash: protocol.Hash{byte(height)}, Data: []byte{1}})
	}
}

func TestLogWriterRunsCallbacksInOrderAfterTheirWrites(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.isolateNode()
	next := n.follower.nextHeight
	var observedBounds [][2]protocol.BatchHeight
	recordBounds := func() {
		first, last := n.config.Log.Bounds()
		observedBounds = append(observedBounds, [2]protocol.BatchHeight{first, last})
	}
	n.queueBatch(next)
	n.writer.flush()
	n.writer.runWhenDurable(recordBounds) // The queue is empty, but a write is in progress.
	n.queueBatch(next + 1)
	n.writer.getOpenWrite().resetHeight = 100
	n.queueBatch(100)
	n.writer.runWhenDurable(recordBounds)
	require.Empty(t, observedBounds)
	c.waitUntil("callbacks", func() bool { return len(observedBounds) == 2 })
	require.Equal(t, [][2]protocol.BatchHeight{{1, 99}, {1, 100}}, observedBounds)
	require.Zero(t, n.writer.queuedBytes)
}

func TestFailedLogWriteRunsNoCallbackAndStopsPartition(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.isolateNode()
	admitted := n.startOperations(c.newTransfer(0, 1, 0))
	c.waitUntil("admission", func() bool { return n.mempool.CountVerified() == 1 })
	n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}, AppliedFraction: 1})
	for range 2 {
		n.writer.appendState()
		n.writer.runWhenDurable(func() { require.Fail(t, "a callback ran after a failed write") })
		n.writer.flush()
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
	change.Record.ProtocolVersion++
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
