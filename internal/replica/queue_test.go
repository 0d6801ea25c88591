package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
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
	flooded := c.nodes[0]
	payload := make([]byte, 1<<20)
	for range 2 * maxQueuedMessageBytes / len(payload) {
		flooded.HandleMessage(flooded.self, peer.LaneDelivery, payload)
	}
	queuedBytes := flooded.queue.countBytes()
	require.LessOrEqual(t, queuedBytes, maxQueuedDeliveryBytes)
	flooded.HandleMessage(flooded.self, peer.LaneConsensus, payload)
	require.Greater(t, flooded.queue.countBytes(), queuedBytes)
	require.NoError(t, flooded.submitOperation(c.newTransfer(0, 1, 0)).Err)
}
