package mempool

import (
	"fmt"
	"math"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// minTargetDelay is the wait of an operation at which its queue counts as overloaded. Where batches are slow,
	// the target is targetDelayBatches of them. A message has twice as long: for its credit, and for its ack.
	minTargetDelay     = 600 * time.Millisecond
	targetDelayBatches = 3
	// maxBatchPeriod bounds a sample of the time between batches. A longer one is an outage.
	maxBatchPeriod = time.Second
	// overloadOnset is how long items must complete late before any is refused. The
	// backlog of a leader change or a short pause drains within it.
	overloadOnset = 2 * time.Second
	// An overload ends after overloadEnd without a refusal, or maxCompletionGap without
	// a completion. The latter is an outage, whose length a refusal cannot change.
	overloadEnd      = 2 * time.Second
	maxCompletionGap = 5 * time.Second
	// minQueueLimit lets a node that has completed nothing lately gain its share again.
	minQueueLimit = 64
)

// overloadController refuses the operations that would wait too long: in the pool, or as a message for
// one destination partition. It measures everything that it needs. See docs/internals/backlogs.md#admission.
type overloadController struct {
	// batchPeriod averages the time between two batches while operations wait. busyTime is that of the latest such batch.
	batchPeriod time.Duration
	busyTime    time.Time
	operations  delayLimiter
	// destinations is indexed by partition.
	destinations []destinationQueue
}

type destinationQueue struct {
	delayLimiter
	progress engine.StreamProgress
}

// RecordDeliveryProgress must follow each ResolveBatch, for every destination.
func (p *Pool) RecordDeliveryProgress(destination protocol.PartitionID, progress engine.StreamProgress) {
	queue := &p.overload.destinations[destination]
	queue.progress = progress
	if progress.AckedCount > 0 {
		queue.recordCompletions(p.config.Now(), progress.AckedCount, progress.Delay, 2*p.overload.getTargetDelay())
	}
}

func (c *overloadController) getTargetDelay() time.Duration {
	return max(minTargetDelay, targetDelayBatches*c.batchPeriod)
}

// recordBatch notes a batch that completed count operations after delay. isBusy tells that others still wait.
func (c *overloadController) recordBatch(now time.Time, count int, delay time.Duration, isBusy bool) {
	// The average must follow a slowdown within overloadOnset, which can be as few as four batches.
	const smoothingFactor = 4
	if !c.busyTime.IsZero() {
		c.batchPeriod += (min(now.Sub(c.busyTime), maxBatchPeriod) - c.batchPeriod) / smoothingFactor
	}
	c.busyTime = time.Time{}
	if isBusy {
		c.busyTime = now
	}
	if count > 0 {
		c.operations.recordCompletions(now, count, delay, c.getTargetDelay())
	}
}

// checkQueueDelay refuses a client's operation that would wait too long. backlog is the number of
// messages that its chain would have without an ack. A chain within its share does not wait for
// what exceeds the shares of other chains, so that does not count against it.
func (p *Pool) checkQueueDelay(offered *entry) error {
	queuedCount := p.clients.count - p.blockedCount
	if !offered.isExcess {
		queuedCount -= p.clients.excessCount
	}
	if !p.overload.operations.admitItem(offered.arrivalTime, queuedCount) {
		return ErrOverloaded
	}
	return nil
}

// checkDestinations is checkQueueDelay for the partitions to which offered sends.
func (p *Pool) checkDestinations(offered *entry, recipients []protocol.ChainID, backlog int) error {
	for _, recipient := range recipients {
		if err := p.checkDestination(recipient, offered.arrivalTime, backlog); err != nil {
			return err
		}
	}
	for index := range offered.Operation.Legs {
		if leg := &offered.Operation.Legs[index]; leg.HasVia {
			if err := p.checkDestination(leg.Recipient, offered.arrivalTime, backlog); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Pool) checkDestination(recipient protocol.ChainID, now time.Time, backlog int) error {
	queue := &p.overload.destinations[p.network.PartitionOf(recipient)]
	queuedCount := queue.progress.QueuedCount
	if backlog <= chainShareMessages {
		queuedCount -= queue.progress.ExcessCount
	}
	if !queue.admitItem(now, queuedCount) {
		return fmt.Errorf("%w: %d messages wait for the partition of chain %d", ErrOverloaded, queuedCount, recipient)
	}
	return nil
}

// delayLimiter bounds the waiting time in a queue that is persistently too long. It
// then limits the queue to what completes within the target delay. See docs/internals/backlogs.md#admission.
type delayLimiter struct {
	delay, targetDelay time.Duration
	// completionRate is a moving average over a second, per second, as of completionTime.
	completionRate float64
	completionTime time.Time
	// lateDuration is the time for which batches have completed only late items.
	lateDuration time.Duration
	// overloadTime is the latest time at which the queue was found overloaded.
	overloadTime time.Time
}

// recordCompletions notes that count items have left the queue after delay.
func (l *delayLimiter) recordCompletions(now time.Time, count int, delay, targetDelay time.Duration) {
	elapsed := max(now.Sub(l.completionTime), 0)
	l.completionRate = l.completionRate*math.Exp(-elapsed.Seconds()) + float64(count)
	if delay > l.delay {
		elapsed *= 2 // The delay falls after a pause, and grows in an overload.
	}
	l.completionTime, l.delay, l.targetDelay = now, delay, targetDelay
	l.lateDuration += min(elapsed, overloadOnset/4)
	if delay <= targetDelay {
		l.lateDuration = 0
	} else if l.lateDuration >= overloadOnset {
		l.overloadTime = now
	}
}

// admitItem reports whether a queue of queuedCount items takes another.
func (l *delayLimiter) admitItem(now time.Time, queuedCount int) bool {
	if now.Sub(l.overloadTime) >= overloadEnd || now.Sub(l.completionTime) >= maxCompletionGap ||
		queuedCount < minQueueLimit+int(l.completionRate*l.targetDelay.Seconds()) {
		return true
	}
	l.overloadTime = now
	return false
}
