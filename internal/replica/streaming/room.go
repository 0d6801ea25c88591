package streaming

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// backlogBatches is the backlog of a stream, in batches, from which an input with several messages waits.
const backlogBatches = 2

// listStreamRoom returns partition.Input.StreamRoom for a batch with acks.
func (n *node) listStreamRoom(acks []v4.Ack) []int {
	room, batchLimit := make([]int, len(n.backlogs)), n.GetBatchLimit()
	for destination := range n.backlogs {
		room[destination] = n.computeStreamRoom(&n.backlogs[destination], n.backlogs[destination].ackedLength, batchLimit)
	}
	for _, ack := range acks {
		room[ack.Partition] = n.computeStreamRoom(&n.backlogs[ack.Partition], ack.Length, batchLimit)
	}
	return room
}

// computeStreamRoom gives a stream whose destination has stalled the room of one batch in every batch.
// Waiting would not shorten that backlog, and would stop each relay with a subscriber there.
func (n *node) computeStreamRoom(source *backlog, ackedLength uint64, batchLimit int) int {
	room := backlogBatches*batchLimit - int(source.sentLength-ackedLength)
	if ackedLength == source.ackedLength && n.getBatchTime().Sub(max(source.ackTime, source.getOldestTime())) >= n.RetryInterval/2 {
		return max(room, batchLimit)
	}
	return room
}

// canConsume reports whether nothing holds back a message of recipient under a leader whose batches have batchLimit.
// Any message can cause a refund, so a full stream may hold back any recipient.
func (n *node) canConsume(recipient protocol.ChainID, batchLimit int) bool {
	hasRoom := true
	for destination, state := range n.Streams.States() {
		if state.Sent.Bytes-state.Acked.Bytes >= v4.MaxStreamBytes {
			return false
		}
		hasRoom = hasRoom && n.computeStreamRoom(&n.backlogs[destination], state.Acked.Length, batchLimit) > 0
	}
	return (hasRoom || n.HasSubscribers != nil && !n.HasSubscribers(recipient)) && n.CanConsume(recipient)
}
