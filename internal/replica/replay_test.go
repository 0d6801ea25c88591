package replica

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// startSecondEpoch returns once n has applied a batch of epoch 1, which has the same members.
func (n *testNode) startSecondEpoch() {
	c, record := n.cluster, n.cluster.committee.Record
	record.Epoch++
	require.NoError(c.t, n.submitOperation(&protocol.Operation{
		Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee,
		Change: &protocol.CommitteeChange{
			Record: record, Readiness: []protocol.Certificate{*n.follower.applied},
			GovernanceSignatures: c.committee.ApproveDigest(record.ComputeDigest(c.committee.Network.ID)),
		},
	}).Err)
	c.waitUntil("batch of epoch 1", func() bool { return n.follower.applied.Header.Epoch == 1 })
}

// launchPastCommitteeChange starts epoch 1, and stops every node once
// node 0 has a savepoint of that epoch. isChangeInTail selects whether the savepoint's tail
// has the change or starts after it. Node 0 then restarts as if it had not stored the change.
func launchPastCommitteeChange(t *testing.T, isChangeInTail bool) (c *testCluster, pivot *protocol.Header) {
	c = launchCluster(t, nil)
	n := c.nodes[0]
	n.payWithoutCheckpoint(0, 1)
	n.startSecondEpoch()
	epochStart := n.follower.applied.Header.Height
	c.waitUntil("savepoint", func() bool {
		require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
		savepoints := n.config.Store.ListSavepoints()
		pivot = &savepoints[len(savepoints)-1].Certificate.Header
		return pivot.Epoch == 1 && pivot.ReplayFrom <= pivot.Height && isChangeInTail == (pivot.ReplayFrom < epochStart)
	})
	for _, stopped := range c.nodes {
		stopped.loop.Stop()
	}
	n.restartProcess()
	require.Zero(t, n.config.Verifier.LatestEpoch().Epoch)
	return c, pivot
}

func TestReplayLearnsCommitteeChangeFromTheTailWithoutPeers(t *testing.T) {
	c, pivot := launchPastCommitteeChange(t, true)

	c.waitUntil("replay", func() bool { return c.nodes[0].Status().AppliedHeight >= pivot.Height })
}

func TestTailIsNotReplayedIfItsCommitteeChangeCannotBeStored(t *testing.T) {
	c, pivot := launchPastCommitteeChange(t, true)
	n := c.nodes[0]
	c.waitUntil("open ledger", func() bool { return n.ledger != nil })
	ledger := n.ledger

	n.faults.Set(fault.Settings{DiskFull: true})
	c.RunFor(virtualTimeout)

	require.ErrorIs(t, n.Status().Err, syscall.ENOSPC)
	require.Equal(t, pivot.ReplayFrom, ledger.NextHeight())
}

func TestReplayWaitsUntilAPeerSuppliesTheEpochOfTheTail(t *testing.T) {
	c, pivot := launchPastCommitteeChange(t, false)

	c.RunFor(virtualTimeout)
	require.NoError(t, c.nodes[0].Status().Err)
	require.Equal(t, pivot.ReplayFrom-1, c.nodes[0].Status().AppliedHeight)

	for _, n := range c.nodes[1:] {
		c.configure = func(config *Config) {
			require.NoError(t, storage.NewStore(n.engine, n.faults).LoadEpochChanges(config.Verifier))
		}
		n.restartProcess()
	}
	c.waitUntilReady()
}
