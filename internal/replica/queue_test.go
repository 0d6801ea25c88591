package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
)

func TestDeliveryFloodLeavesRoomForVotes(t *testing.T) {
	c := launchCluster(t, nil)
	flooded := c.nodes[0]
	payload := make([]byte, 1<<20)
	for range 2 * maxQueuedMessageBytes / len(payload) {
		flooded.HandleMessage(flooded.self, peer.LaneDelivery, payload)
	}
	queuedBytes := flooded.queuedMessageBytes.Load()
	require.LessOrEqual(t, queuedBytes, int64(maxQueuedDeliveryBytes))
	flooded.HandleMessage(flooded.self, peer.LaneConsensus, payload)
	require.Greater(t, flooded.queuedMessageBytes.Load(), queuedBytes)
	require.NoError(t, flooded.submitOperation(c.newTransfer(0, 1, 0)).Err)
}
