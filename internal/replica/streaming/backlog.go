package streaming

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/ring"
)

// backlogs is indexed by destination.
type backlogs []backlog

// backlog knows when the unacknowledged messages of one stream were sent. Those from before the node's start count as sent then.
type backlog struct {
	// batches has the batches with an unacknowledged message, from the oldest.
	batches                 ring.Buffer[sendingBatch]
	ackedLength, sentLength uint64
	// ackTime is that of the latest batch that has acknowledged a message.
	ackTime  protocol.Timestamp
	progress engine.StreamProgress
}

type sendingBatch struct {
	sentLength uint64
	time       protocol.Timestamp
}

func (b backlogs) recordBatch(states []v4.StreamState, batchTime protocol.Timestamp) {
	for index := range b {
		b[index].recordBatch(states[index].Acked.Length, states[index].Sent.Length, batchTime)
	}
}

func (b *backlog) recordBatch(ackedLength, sentLength uint64, batchTime protocol.Timestamp) {
	if sendTime := b.getOldestTime(); sendTime != 0 && ackedLength > b.ackedLength {
		b.ackTime = batchTime
		b.progress.AckedCount += int(ackedLength - b.ackedLength)
		b.progress.Delay, b.progress.QueuedCount = batchTime.Sub(sendTime), int(sentLength-ackedLength)
	}
	if sentLength > b.sentLength {
		b.batches.Append(sendingBatch{sentLength, batchTime})
	}
	for b.batches.Start() < b.batches.End() && b.batches.At(b.batches.Start()).sentLength <= ackedLength {
		b.batches.DropBefore(b.batches.Start() + 1)
	}
	b.ackedLength, b.sentLength = ackedLength, sentLength
}

func (b *backlog) countMessages() int { return int(b.sentLength - b.ackedLength) }

// getOldestTime returns when the oldest unacknowledged message was sent, or 0 if there is none.
func (b *backlog) getOldestTime() protocol.Timestamp {
	if b.batches.Start() == b.batches.End() {
		return 0
	}
	return b.batches.At(b.batches.Start()).time
}

func (b *backlog) takeProgress() engine.StreamProgress {
	taken := b.progress
	b.progress.AckedCount = 0
	return taken
}
