package delivery

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Progress describes how well a destination keeps up with this partition's messages.
type Progress = engine.StreamProgress

// TakeProgress returns the progress of destination since the previous call.
func (s *Service) TakeProgress(destination protocol.PartitionID) Progress {
	queue := &s.backlog.queues[destination]
	progress := &queue.progress
	if progress.AckedCount > 0 {
		progress.Delay, progress.QueuedCount, progress.ExcessCount = max(queue.ackPeriods[0].maxDelay, queue.ackPeriods[1].maxDelay), 0, 0
		for _, batch := range queue.listBatchesFrom(queue.getServedHeight() + 1) {
			progress.QueuedCount, progress.ExcessCount = progress.QueuedCount+batch.pendingCount-batch.pacedCount, progress.ExcessCount+batch.excessCount
		}
	}
	taken := *progress
	progress.AckedCount = 0
	return taken
}

type ackPeriod struct {
	start        protocol.Timestamp
	oldestHeight protocol.BatchHeight
	maxDelay     time.Duration
}

// recordAck notes that the batch with timestamp now has acknowledged a message of batch.
func (q *messageQueue) recordAck(batch *pendingBatch, isPaced bool, now protocol.Timestamp, interval time.Duration) {
	period := &q.ackPeriods[0]
	if age := now.Sub(period.start); age >= interval/2 {
		q.ackPeriods = [2]ackPeriod{{start: now, oldestHeight: batch.height}, *period}
		if age >= interval {
			q.ackPeriods[1] = *period
		}
	}
	period.oldestHeight = min(period.oldestHeight, batch.height)
	if !isPaced {
		period.maxDelay = max(period.maxDelay, now.Sub(batch.timestamp))
	}
	q.ackTime = now
	q.progress.AckedCount++
}

// getServedHeight returns the oldest batch that the destination was lately working on. It has passed over any older one.
func (q *messageQueue) getServedHeight() protocol.BatchHeight {
	return min(q.ackPeriods[0].oldestHeight, q.ackPeriods[1].oldestHeight)
}
