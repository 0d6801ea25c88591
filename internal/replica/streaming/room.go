package streaming

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	// backlogBatches is the backlog of a stream, in batches, from which an input with several messages waits.
	backlogBatches = 2
	// Beyond that backlog, such inputs get one message for every acksPerCredit that are acknowledged.
	acksPerCredit = 4
	// priorityBatchesPerInterval is how many batches of each Config.RetryInterval have partition.Input.ServesOldest.
	priorityBatchesPerInterval = 4
)

// roomKeeper decides how much the inputs with several messages may add to each stream. Every node follows the batches, so a
// new leader continues where the previous one has stopped.
type roomKeeper struct {
	*node
	// credits is indexed by destination. One is negative while the stream repays an input that has exceeded its room.
	credits []int
	// priorityHeight is the latest batch that was selected to serve the oldest parked messages, at priorityTime.
	priorityHeight protocol.BatchHeight
	priorityTime   time.Time
}

// listStreamRoom returns partition.Input.StreamRoom for a batch with acks.
func (r *roomKeeper) listStreamRoom(acks []v4.Ack) []int {
	room := make([]int, len(r.backlogs))
	for destination := range room {
		room[destination], _ = r.computeRoom(destination, r.backlogs[destination].ackedLength)
	}
	for _, ack := range acks {
		room[ack.Partition], _ = r.computeRoom(int(ack.Partition), ack.Length)
	}
	return room
}

// computeRoom returns the room of a stream in a batch that acknowledges ackedLength, and whether that comes from its credit.
// A stream whose destination has stalled gets the room of one batch in every batch. Waiting would not shorten that backlog,
// and would stop each relay with a subscriber there.
func (r *roomKeeper) computeRoom(destination int, ackedLength uint64) (room int, isCredit bool) {
	source, batchLimit := &r.backlogs[destination], r.GetBatchLimit()
	room = backlogBatches*batchLimit - int(source.sentLength-ackedLength)
	if ackedLength == source.ackedLength && r.getBatchTime().Sub(max(source.ackTime, source.getOldestTime())) >= r.RetryInterval/2 {
		return max(room, batchLimit), false
	}
	if room > 0 {
		return room, false
	}
	return min(r.credits[destination]+int(ackedLength-source.ackedLength)/acksPerCredit, batchLimit), true
}

// recordBatch follows the commit of body, and precedes backlogs.recordBatch.
func (r *roomKeeper) recordBatch(body *v4.Body) {
	states, maxBacklog := r.Streams.States(), uint64(backlogBatches*r.GetBatchLimit())
	if !slices.ContainsFunc(states, func(state v4.StreamState) bool { return state.Sent.Length-state.Acked.Length >= maxBacklog }) {
		clear(r.credits)
		return
	}
	usedCounts := r.countUsedRoom(body)
	for destination, state := range states {
		room, isCredit := r.computeRoom(destination, state.Acked.Length)
		if r.credits[destination] = room - usedCounts[destination]; !isCredit {
			r.credits[destination] = min(r.credits[destination], 0)
		}
	}
}

// countUsedRoom returns, for each destination, the messages of the inputs of body that have several.
func (r *roomKeeper) countUsedRoom(body *v4.Body) []int {
	counts, network := make([]int, len(r.credits)), r.Verifier.Network()
	countInput := func(outgoing []v4.Message) {
		for index := 0; len(outgoing) > 1 && index < len(outgoing); index++ {
			counts[network.PartitionOf(outgoing[index].Recipient)]++
		}
	}
	var outgoing []v4.Message
	for blockIndex := range body.Blocks {
		block := &body.Blocks[blockIndex]
		for index := range block.Consumed {
			outgoing = block.Consumed[index].AppendOutgoing(outgoing[:0], 0)
			countInput(outgoing)
		}
		for index := range block.Operations {
			outgoing = block.Operations[index].AppendOutgoing(outgoing[:0], 0)
			countInput(outgoing)
		}
	}
	return counts
}

// isPriorityDue reports whether the next batch serves the oldest parked messages. Every attempt at that batch does.
func (r *roomKeeper) isPriorityDue() bool {
	return r.priorityHeight == r.tip.Header.Height+1 || r.Loop.Now().Sub(r.priorityTime).Abs() >= r.RetryInterval/priorityBatchesPerInterval
}

// takePriority is isPriorityDue for a batch that is being selected.
func (r *roomKeeper) takePriority() bool {
	isDue := r.isPriorityDue()
	if isDue {
		r.priorityHeight, r.priorityTime = r.tip.Header.Height+1, r.Loop.Now()
	}
	return isDue
}

// hasParkedWork reports whether the next batch would take a parked message.
// Any message can cause a refund, so a full stream may hold back any recipient.
func (r *roomKeeper) hasParkedWork() bool {
	if r.Inbox.Count() == 0 || len(r.GetCongestion().FullStreams) > 0 {
		return false
	}
	hasRoom := r.isPriorityDue() || slices.Min(r.listStreamRoom(nil)) > 0
	return r.Inbox.HasRecipient(func(recipient protocol.ChainID) bool {
		return (hasRoom || !r.HasSubscribers(recipient)) && r.CanConsume(recipient)
	})
}
