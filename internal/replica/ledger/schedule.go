package ledger

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// checkpointSchedule orders the chains with changes that no checkpoint covers, and selects those that are due.
type checkpointSchedule struct {
	config    *Config
	committed *committedState
	states    *failStop

	// uncovered is the sentinel of the ring of slots with uncovered effects.
	uncovered      chainSlot
	uncoveredCount int
	buckets        []batchBucket // of the slots in uncovered, oldest first
	// newChains holds the chains that have a block and no checkpoint.
	newChains map[protocol.ChainID]struct{}
}

func newCheckpointSchedule(config *Config, committed *committedState, states *failStop) *checkpointSchedule {
	s := &checkpointSchedule{config: config, committed: committed, states: states, newChains: map[protocol.ChainID]struct{}{}}
	s.uncovered.older, s.uncovered.newer = &s.uncovered, &s.uncovered
	return s
}

// batchBucket counts the uncovered chains that first changed in one batch.
type batchBucket struct {
	height     protocol.BatchHeight
	timestamp  protocol.Timestamp
	chainCount int
}

// markUncovered needs a height that is at least that of every earlier call.
func (s *checkpointSchedule) markUncovered(slot *chainSlot, height protocol.BatchHeight, timestamp protocol.Timestamp) {
	if len(s.buckets) == 0 || s.buckets[len(s.buckets)-1].height != height {
		s.buckets = append(s.buckets, batchBucket{height: height, timestamp: timestamp})
	}
	slot.uncoveredSince, slot.uncoveredAt, slot.older, slot.newer = height, timestamp, s.uncovered.older, &s.uncovered
	slot.older.newer, slot.newer.older = slot, slot
	s.uncoveredCount++
	s.buckets[len(s.buckets)-1].chainCount++
}

func (s *checkpointSchedule) markCovered(slot *chainSlot) {
	if slot.uncoveredSince == 0 {
		return
	}
	if !slot.latest.exists() {
		delete(s.newChains, slot.id)
	}
	slot.older.newer, slot.newer.older = slot.newer, slot.older
	s.uncoveredCount--
	index := sort.Search(len(s.buckets), func(index int) bool { return s.buckets[index].height >= slot.uncoveredSince })
	s.buckets[index].chainCount--
	slot.uncoveredSince, slot.uncoveredAt, slot.older, slot.newer = 0, 0, nil, nil
	if len(s.buckets) > 2*s.uncoveredCount { // Empty buckets accumulate behind a chain that is down.
		s.buckets = slices.DeleteFunc(s.buckets, func(bucket batchBucket) bool { return bucket.chainCount == 0 })
	}
	for len(s.buckets) > 0 && s.buckets[0].chainCount == 0 {
		s.buckets = s.buckets[1:]
	}
}

func (s *checkpointSchedule) iterateUncovered(yield func(*chainSlot) bool) {
	for slot := s.uncovered.newer; slot != &s.uncovered; slot = slot.newer {
		if !yield(slot) {
			return
		}
	}
}

// computeCheckpointRate returns the lowest constant rate, per second, that covers
// every change which is not overdue by its deadline.
func (s *checkpointSchedule) computeCheckpointRate(timestamp protocol.Timestamp) (rate float64) {
	chainCount := 0
	for _, c := range s.buckets {
		if deadline := c.timestamp.Add(s.config.Network.CheckpointInterval); deadline > timestamp {
			chainCount += c.chainCount
			rate = max(rate, float64(chainCount)/deadline.Sub(s.committed.timestamp).Seconds())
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
func (s *checkpointSchedule) selectCheckpoints(timestamp protocol.Timestamp, requested []protocol.ChainID, maxCount int, skip func(protocol.ChainID) bool) []protocol.ChainID {
	interval, limit := s.config.Network.CheckpointInterval, min(s.config.MaxBatchCheckpoints, maxCheckpoints, maxCount)
	quota := math.Ceil(s.computeCheckpointRate(timestamp) * timestamp.Sub(s.committed.timestamp).Seconds())
	isEligible := func(id protocol.ChainID) bool { return s.states.isRunning(id) && (skip == nil || !skip(id)) }
	var selected []protocol.ChainID
	for slot := range s.iterateUncovered {
		age := timestamp.Sub(slot.uncoveredAt)
		if len(selected) == limit || age < interval/2 || age < interval && float64(len(selected)) >= quota {
			break
		}
		if isEligible(slot.id) {
			selected = append(selected, slot.id)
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
	return len(l.schedule.selectCheckpoints(timestamp, nil, 1, skip)) > 0
}

// FindOldestUncovered returns the timestamp of the oldest change that no
// checkpoint covers, among the chains that skip, which may be nil, does not report.
func (l *Ledger) FindOldestUncovered(skip func(protocol.ChainID) bool) (timestamp protocol.Timestamp, found bool) {
	for slot := range l.schedule.iterateUncovered {
		if skip == nil || !skip(slot.id) {
			return slot.uncoveredAt, true
		}
	}
	return 0, false
}

// ListUncovered returns the chains with changes that no checkpoint covers, oldest first.
func (l *Ledger) ListUncovered() []protocol.ChainID {
	ids := make([]protocol.ChainID, 0, l.schedule.uncoveredCount)
	for slot := range l.schedule.iterateUncovered {
		ids = append(ids, slot.id)
	}
	return ids
}

// recordEffect makes the chain of slot due for a checkpoint, unless it already is.
func (s *checkpointSchedule) recordEffect(slot *chainSlot, context *chain.Context) {
	slot.unsavedSince = cmp.Or(slot.unsavedSince, context.BatchHeight)
	if slot.uncoveredSince == 0 {
		s.markUncovered(slot, context.BatchHeight, context.Timestamp)
		if !slot.latest.exists() {
			s.newChains[slot.id] = struct{}{}
		}
	}
}
