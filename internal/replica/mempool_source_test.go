package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

const floodedMempoolLimit, floodedBatchLimit = 256, 2

// launchFloodableCluster returns a cluster that needs 5 s, more than an operation's lifetime, to drain a full mempool.
func launchFloodableCluster(t *testing.T) *testCluster {
	return launchCluster(t, func(config *Config) {
		config.Options.MaxPendingOperations, config.Options.MaxBatchOperations = floodedMempoolLimit, floodedBatchLimit
	})
}

func (c *testCluster) newTransfers(count int) (transfers []*protocol.Operation) {
	for range count {
		transfers = append(transfers, c.newTransfer(0, 1, 0))
	}
	return transfers
}

func (n *testNode) receiveOperations(from *testNode, operations []*protocol.Operation) {
	var message forwardedOperations
	for _, operation := range operations {
		message.operations = append(message.operations, *operation)
	}
	n.HandleMessage(from.self, peer.LaneReplica, encodeMessage(kindOperations, &message))
}

// requireResultWithin submits operation and requires its success within timeout of virtual time.
func (n *testNode) requireResultWithin(timeout time.Duration, operation *protocol.Operation) {
	n.cluster.t.Helper()
	start := n.cluster.Now()
	require.NoError(n.cluster.t, n.submitOperation(operation).Err)
	require.Less(n.cluster.t, n.cluster.Now().Sub(start), timeout)
}

func TestPeerThatFloodsValidOperationsDelaysOthersByOnlyAFewBatches(t *testing.T) {
	c := launchFloodableCluster(t)
	faulty, correct := c.nodes[0], c.nodes[1:]
	for _, submitter := range slices.Repeat(correct, 5) {
		flood := c.newTransfers(floodedMempoolLimit)
		for _, n := range correct {
			n.receiveOperations(faulty, flood)
		}
		c.RunFor(offerInterval)
		submitter.requireResultWithin(500*time.Millisecond, c.newTransfer(2, 3, 0))
	}
}

func TestPeerCannotDelayAnOperationByForwardingItAfterAFlood(t *testing.T) {
	c := launchFloodableCluster(t)
	operation := c.newTransfer(2, 3, 0)
	flood := append(c.newTransfers(floodedMempoolLimit/2), operation)
	for _, n := range c.nodes[1:] {
		n.receiveOperations(c.nodes[0], flood)
	}
	c.RunFor(offerInterval)
	c.nodes[1].requireResultWithin(500*time.Millisecond, operation)
}

// pauseQuorum leaves only the leader and one follower running.
func (c *testCluster) pauseQuorum() (leader, follower *testNode) {
	index := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.self == c.nodes[0].leader.next })
	c.nodes[(index+2)%len(c.nodes)].loop.Pause()
	c.nodes[(index+3)%len(c.nodes)].loop.Pause()
	return c.nodes[index], c.nodes[(index+1)%len(c.nodes)]
}

func TestFollowerForwardsOnlyAFewOperationsOfPeers(t *testing.T) {
	c := launchCluster(t, nil)
	leader, follower := c.pauseQuorum()
	follower.receiveOperations(leader, c.newTransfers(3*mempool.MaxForwardedPeerOperations))
	c.RunFor(offerInterval)
	require.Equal(t, mempool.MaxForwardedPeerOperations, leader.mempool.CountOperations())
}

func TestLeaderAdmitsAllThatTheClientsOfOneNodeCanSubmit(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.Options.MaxPendingOperations = floodedMempoolLimit })
	leader, follower := c.pauseQuorum()
	refusals := follower.startOperations(c.newTransfers(floodedMempoolLimit)...)
	c.RunFor(offerInterval)
	require.Len(t, refusals, floodedMempoolLimit/2)
	require.Equal(t, floodedMempoolLimit/2, leader.mempool.CountVerified())
}
