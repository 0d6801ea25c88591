package replica

import (
	"fmt"
	"math"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// overloadOnset is how long items must complete late before any is refused. The
	// backlog of a leader change or a short pause drains within it.
	overloadOnset = 2 * time.Second
	// An overload ends after overloadEnd without a refusal, or maxCompletionGap without
	// a completion. The latter is an outage, whose length a refusal cannot change.
	overloadEnd      = 2 * time.Second
	maxCompletionGap = 5 * time.Second
	// minQueueLimit lets a node that has completed nothing lately gain its share again.
	minQueueLimit = 64
	// The delays at which a queue counts as overloaded, in target durations of a
	// batch. A message needs one batch for its credit and one for its ack.
	operationDelayBatches = 3
	messageDelayBatches   = 6
)

// delayLimiter bounds the waiting time in a queue that is persistently too long. It
// then limits the queue to what completes within the target delay. See journal/overload.md.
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
	if count == 0 {
		return
	}
	elapsed := max(now.Sub(l.completionTime), 0)
	l.completionRate = l.completionRate*math.Exp(-elapsed.Seconds()) + float64(count)
	if delay > l.delay {
		elapsed *= 2 // The delay falls after a pause, and grows in an overload.
	}
	l.completionTime, l.delay, l.targetDelay = now, delay, targetDelay
	if l.lateDuration += min(elapsed, overloadOnset/4); delay <= targetDelay {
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

// destinationLoad is the queue of this partition's messages at another partition.
type destinationLoad struct {
	limiter     delayLimiter
	queuedCount int
}

// recordDeliveryProgress must follow the delivery service's handling of each batch.
func (r *Replica) recordDeliveryProgress() {
	now, targetDelay := r.config.Loop.Now(), messageDelayBatches*r.proposer.sizer.getTargetDuration(r.options)
	for partition := range r.destinations {
		load, progress := &r.destinations[partition], r.delivery.TakeProgress(protocol.PartitionID(partition))
		load.limiter.recordCompletions(now, progress.AckedCount, progress.Delay, targetDelay)
		load.queuedCount = progress.QueuedCount
	}
}

// checkQueueDelay refuses a client's operation that would wait too long, in the
// mempool or at the partition of a recipient.
func (r *Replica) checkQueueDelay(operation *protocol.Operation) error {
	now := r.config.Loop.Now()
	if !r.mempool.limiter.admitItem(now, r.mempool.clients.count-r.mempool.blockedCount) {
		return ErrOverloaded
	}
	for index := range operation.Legs {
		for _, id := range [...]protocol.ChainID{operation.Legs[index].FirstHop(), operation.Legs[index].Recipient} {
			if load := &r.destinations[r.network.PartitionOf(id)]; !load.limiter.admitItem(now, load.queuedCount) {
				return fmt.Errorf("%w: %d messages wait for the partition of chain %d", ErrOverloaded, load.queuedCount, id)
			}
		}
	}
	return nil
}
