package replica

import (
	"testing"
	"time"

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

func TestConsensusMessagesOfOnePeerDoNotDelayThoseOfOthers(t *testing.T) {
	const floodCount = 1000
	c := launchCluster(t, nil)
	flooded, faulty, correct := c.nodes[0], c.nodes[1], c.nodes[2]
	for range floodCount {
		flooded.HandleMessage(faulty.self, peer.LaneConsensus, nil)
	}
	flooded.HandleMessage(correct.self, peer.LaneConsensus, nil)
	handledCount := uint64(floodCount)
	flooded.loop.Post(func() {
		handledCount = flooded.machine.Status().Counters.InvalidMessages
		require.Zero(t, flooded.queue.peerBytes[correct.self])
	})
	c.RunFor(time.Second)
	require.LessOrEqual(t, handledCount, uint64(maxPostedPeerMessages+1))
	require.EqualValues(t, floodCount+1, flooded.machine.Status().Counters.InvalidMessages)
}

func TestEpochResponsesOfOnePeerDoNotDelayOtherTasks(t *testing.T) {
	const floodCount = 1000
	c := launchCluster(t, nil)
	flooded, faulty := c.nodes[0], c.nodes[1]
	payload := encodeMessage(kindEpochResponse, &epochResponse{})
	for range floodCount {
		flooded.HandleMessage(faulty.self, peer.LaneReplica, payload)
	}
	waitingCount := 0
	flooded.loop.Post(func() { waitingCount = flooded.queue.countBytes() / (len(payload) + messageOverheadBytes) })
	c.RunFor(time.Second)
	require.GreaterOrEqual(t, waitingCount, floodCount-maxPostedPeerMessages)
	require.Zero(t, flooded.queue.countBytes())
}

func TestRequestsOfOnePeerDoNotDelayOtherTasks(t *testing.T) {
	t.Parallel()
	const floodCount = 5000
	for name, test := range map[string]struct {
		lane         peer.Lane
		payload      []byte
		allowedCount int
	}{
		"epoch requests": {peer.LaneReplica, encodeMessage(kindEpochRequest, &epochRequest{}), 8},
		"range requests": {peer.LaneReplica, encodeMessage(kindRangeRequest, &rangeRequest{protocol.BatchRange{First: 1, Last: 1}}), 256},
		"offer requests": {peer.LaneSnapshots, []byte{1, 0, 0}, 256},
		"deliveries":     {peer.LaneDelivery, []byte{0}, 256},
	} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, nil)
			flooded, faulty := c.nodes[0], c.nodes[1]
			for range floodCount {
				flooded.HandleMessage(faulty.self, test.lane, test.payload)
			}
			waitingCount := 0
			flooded.loop.Post(func() { waitingCount = flooded.queue.countBytes() / (len(test.payload) + messageOverheadBytes) })
			c.waitUntil("empty queue", func() bool { return flooded.queue.countBytes() == 0 })
			c.RunFor(time.Millisecond)
			require.GreaterOrEqual(t, waitingCount, floodCount-test.allowedCount)
		})
	}
}
