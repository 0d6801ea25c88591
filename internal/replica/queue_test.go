package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestFloodingPeersLeaveRoomForOtherPeers(t *testing.T) {
	const size = 1 << 20
	queue := messageQueue{peerBytes: map[protocol.PublicKey]int{}}
	floodQueue := func(from protocol.PublicKey) {
		for queue.reserveBytes(from, size, maxQueuedMessageBytes) {
			continue
		}
	}
	floodQueue(protocol.PublicKey{1})
	require.Equal(t, maxQueuedPeerBytes, queue.countBytes())
	for index := range byte(13) {
		floodQueue(protocol.PublicKey{index})
	}
	require.Equal(t, maxQueuedMessageBytes, queue.countBytes())
	require.True(t, queue.reserveBytes(protocol.PublicKey{100}, 1<<10, maxQueuedMessageBytes))
}

func TestDeliveryFloodLeavesRoomForVotes(t *testing.T) {
	c := launchCluster(t, nil)
	flooded, faulty := c.nodes[0], c.nodes[1]
	payload := make([]byte, 1<<20)
	for range 2 * maxQueuedMessageBytes / len(payload) {
		flooded.HandleMessage(faulty.self, peer.LaneDelivery, payload)
	}
	queuedBytes := flooded.queue.countBytes()
	require.LessOrEqual(t, queuedBytes, maxQueuedDeliveryBytes)
	flooded.HandleMessage(faulty.self, peer.LaneConsensus, payload)
	require.Greater(t, flooded.queue.countBytes(), queuedBytes)
	require.NoError(t, flooded.submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func TestPeerThatForwardsForgedOperationsLeavesMempoolCapacityForClients(t *testing.T) {
	const limit = 64
	c := launchCluster(t, func(config *Config) { config.Options.MaxPendingOperations = limit })
	flooded, faulty := c.nodes[0], c.nodes[1]
	forwardForgeries := func() {
		var message forwardedOperations
		for range limit {
			forged := c.newTransfer(0, 1, 0)
			forged.Signature[0]++
			message.operations = append(message.operations, *forged)
		}
		flooded.HandleMessage(faulty.self, peer.LaneReplica, encodeMessage(kindOperations, &message))
	}
	forwardForgeries()
	c.RunFor(time.Second)
	for range 3 {
		forwardForgeries()
		require.NoError(t, flooded.submitOperation(c.newTransfer(2, 3, 0)).Err)
	}
}
