package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForOpenProposal returns the leader just after it has proposed a batch.
func (c *testCluster) waitForOpenProposal() *testNode {
	findLeader := func() int { return slices.IndexFunc(c.nodes, (*testNode).isProposalOpen) }
	c.waitUntil("certificate", func() bool { return findLeader() < 0 })
	c.waitUntil("proposal", func() bool { return findLeader() >= 0 })
	return c.nodes[findLeader()]
}

func TestLeaderChecksSignaturesTogetherBeforeItsNextProposal(t *testing.T) {
	const operationCount = 5
	c := launchDistantCluster(t, time.Hour)
	leader := c.waitForOpenProposal()
	expectedHeight := leader.ledger.NextHeight() + 1
	var submissions []map[int]Result
	for range operationCount {
		submissions = append(submissions, leader.startOperations(c.newTransfer(0, 1, 0)))
		c.RunFor(c.oneWayDelay / 2)
	}
	c.waitUntil("signature check", leader.mempool.IsChecking)
	require.Equal(t, operationCount, leader.mempool.CountUnverified())
	c.waitUntil("end of the check", func() bool { return !leader.mempool.IsChecking() })
	require.Equal(t, operationCount, leader.mempool.CountVerified())
	for _, results := range submissions {
		c.waitUntil("result", func() bool { return len(results) == 1 })
		require.Equal(t, expectedHeight, results[0].Outcome.BatchHeight)
	}
}

func TestLeaderWithoutQuorumRefusesInvalidSignature(t *testing.T) {
	c := launchDistantCluster(t, time.Hour)
	leader := c.waitForOpenProposal()
	for _, n := range c.nodes {
		if n != leader {
			n.loop.Stop()
		}
	}
	operation := c.newTransfer(0, 1, 0)
	operation.Signature[0]++
	require.ErrorIs(t, leader.submitOperation(operation).Err, ErrInvalidSignature)
}
