package ledger

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// timestampBucket counts the uncovered chains that first changed at one timestamp.
type timestampBucket struct {
	timestamp  protocol.Timestamp
	chainCount int
}

func (l *Ledger) markUncovered(w *worker, height protocol.BatchHeight, timestamp protocol.Timestamp) {
	if len(l.buckets) == 0 || l.buckets[len(l.buckets)-1].timestamp != timestamp {
		l.buckets = append(l.buckets, &timestampBucket{timestamp: timestamp})
	}
	w.uncoveredSince, w.bucket, w.older, w.newer = height, l.buckets[len(l.buckets)-1], l.uncovered.older, &l.uncovered
	w.older.newer, w.newer.older = w, w
	l.uncoveredCount++
	w.bucket.chainCount++
}

func (l *Ledger) markCovered(w *worker) {
	if w.uncoveredSince == 0 {
		return
	}
	w.older.newer, w.newer.older = w.newer, w.older
	l.uncoveredCount--
	w.bucket.chainCount--
	w.uncoveredSince, w.bucket, w.older, w.newer = 0, nil, nil, nil
	if len(l.buckets) > 2*l.uncoveredCount { // Empty buckets accumulate behind a chain that is down.
		l.buckets = slices.DeleteFunc(l.buckets, func(c *timestampBucket) bool { return c.chainCount == 0 })
	}
	for len(l.buckets) > 0 && l.buckets[0].chainCount == 0 {
		l.buckets = l.buckets[1:]
	}
}

func (l *Ledger) iterateUncovered(yield func(*worker) bool) {
	for w := l.uncovered.newer; w != &l.uncovered; w = w.newer {
		if !yield(w) {
			return
		}
	}
}

// computeCheckpointRate returns the lowest constant rate, per second, that covers
// every change which is not overdue by its deadline.
func (l *Ledger) computeCheckpointRate(timestamp protocol.Timestamp) (rate float64) {
	chainCount := 0
	for _, c := range l.buckets {
		if deadline := c.timestamp.Add(l.config.Network.CheckpointInterval); deadline > timestamp {
			chainCount += c.chainCount
			rate = max(rate, float64(chainCount)/deadline.Sub(l.timestamp).Seconds())
		}
	}
	return rate
}

// selectCheckpoints returns, sorted, the chains to checkpoint at timestamp: those
// that are due, oldest first, and then the requested ones.
//
// A change may be checkpointed after half the interval and must be after the
// whole. The rate in between keeps a burst of changes from returning as a burst
// of checkpoints one interval later.
func (l *Ledger) selectCheckpoints(timestamp protocol.Timestamp, requested []protocol.ChainID, maxCount int, skip func(protocol.ChainID) bool) []protocol.ChainID {
	interval, limit := l.config.Network.CheckpointInterval, min(l.config.MaxBatchCheckpoints, maxCheckpoints, maxCount)
	quota := math.Ceil(l.computeCheckpointRate(timestamp) * timestamp.Sub(l.timestamp).Seconds())
	isEligible := func(id protocol.ChainID) bool { return l.IsRunning(id) && (skip == nil || !skip(id)) }
	var selected []protocol.ChainID
	for w := range l.iterateUncovered {
		age := timestamp.Sub(w.bucket.timestamp)
		if len(selected) == limit || age < interval/2 || age < interval && float64(len(selected)) >= quota {
			break
		}
		if isEligible(w.id) {
			selected = append(selected, w.id)
		}
	}
	for _, id := range requested {
		if len(selected) == limit {
			break
		}
		if isEligible(id) {
			selected = append(selected, id)
		}
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}

// HasDueCheckpoints reports whether a batch built at timestamp would have a checkpoint.
func (l *Ledger) HasDueCheckpoints(timestamp protocol.Timestamp, skip func(protocol.ChainID) bool) bool {
	return len(l.selectCheckpoints(timestamp, nil, 1, skip)) > 0
}

// FindOldestUncovered returns the timestamp of the oldest change that no
// checkpoint covers, among the chains that skip, which may be nil, does not report.
func (l *Ledger) FindOldestUncovered(skip func(protocol.ChainID) bool) (timestamp protocol.Timestamp, found bool) {
	for w := range l.iterateUncovered {
		if skip == nil || !skip(w.id) {
			return w.bucket.timestamp, true
		}
	}
	return 0, false
}

// ListUncovered returns the chains with changes that no checkpoint covers, oldest first.
func (l *Ledger) ListUncovered() []protocol.ChainID {
	ids := make([]protocol.ChainID, 0, l.uncoveredCount)
	for w := range l.iterateUncovered {
		ids = append(ids, w.id)
	}
	return ids
}
