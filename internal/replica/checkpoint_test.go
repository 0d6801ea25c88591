package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestRequestsForBlockedChainLeaveCapacityForOtherCheckpoints(t *testing.T) {
	c := launchCluster(t, nil)
	c.stopChain(0, c.nodes[:2]...)
	n := c.nodes[2]
	c.waitUntil("blocked chain", func() bool { return n.machine.IsChainBlocked(0) })
	for range maxCheckpointRequests {
		n.RequestCheckpoint(0, func(err error) { require.ErrorIs(t, err, ErrOverloaded) })
	}
	c.RunFor(time.Second)
	var results []error
	n.RequestCheckpoint(2, func(err error) { results = append(results, err) })
	c.waitUntil("result", func() bool { return len(results) > 0 })
	require.Equal(t, []error{nil}, results)
}

func TestFullCheckpointThatCannotCompleteStopsCheckpointingEveryBatch(t *testing.T) {
	const paymentCount = 20
	c := launchCluster(t, nil)
	n := c.nodes[2]
	c.stopChain(0, c.nodes[0])
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.nodes[1].loop.Stop()
	c.waitUntil("blocked chain", func() bool { return n.machine.IsChainBlocked(0) })
	require.Contains(t, n.ledger.ListUncovered(), protocol.ChainID(0))

	var results []error
	n.RequestFullCheckpoint(func(err error) { results = append(results, err) })
	c.RunFor(2 * time.Second)
	previousCount := n.traffic.Checkpoints
	for range paymentCount {
		require.NoError(t, n.submitOperation(c.newTransfer(2, 3, 0)).Err)
	}
	require.Less(t, n.traffic.Checkpoints-previousCount, uint64(paymentCount/4))
	require.Len(t, results, 1)
	require.ErrorIs(t, results[0], ErrOverloaded)
}
