package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestBatchIsRecordedBeforeAClientHearsOfIt(t *testing.T) {
	c := launchCluster(t, nil)
	n, batchCount := c.nodes[0], 0
	n.Subscribe(func(batch *protocol.CertifiedBatch) {
		batchCount++
		require.GreaterOrEqual(t, n.progress.Record.Height, batch.Certificate.Header.Height)
	})
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	require.Positive(t, batchCount)
}

func TestStatusShowsTheLostMarginBeforeAClientHearsOfABatchWithoutIt(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	c.RunFor(10 * time.Second)
	leader, paused := c.findLeaderAndVoter()
	height := leader.ledger.NextHeight()
	c.waitUntil("batch on every node", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.ledger.NextHeight() <= height })
	})
	require.False(t, leader.Status().Consensus.MarginMissed)
	paused.loop.Pause()
	batchCount := 0
	for _, n := range c.nodes {
		n.Subscribe(func(*protocol.CertifiedBatch) {
			batchCount++
			require.True(t, n.Status().Consensus.MarginMissed)
		})
	}
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.waitUntil("batch on a quorum", func() bool { return batchCount >= 3 })
}
