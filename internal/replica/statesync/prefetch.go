package statesync

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Prefetch lets a Transfer of an empty partition store only the records of its pivot, which rarely change. The partitions
// of a node then choose their final pivots when all have done so, and none executes or votes during that download.
// See docs/internals/rejoin.md#records-first.
//
// The transfer must stop, and then call Skip, Finish, or Attempt.Finish with an error.
type Prefetch struct {
	// MinBytes is the size of the partition's records from which a prefetch pays.
	MinBytes uint64
	// Skip starts an ordinary transfer of the same pivot.
	Skip func()
	// Finish starts the search for a later pivot, after the node's other prefetches.
	Finish func()
}

// offerPrefetch returns Attempt.Prefetch. Its arguments are those of startTransfer.
func (s *Service) offerPrefetch(attempt *restore, pivot *protocol.Certificate, rule RefusalRule, mostSources int) *Prefetch {
	config := &s.config
	hasQuorum, isLoneAndBusy := s.assessPivot(&pivot.Header, mostSources)
	if !attempt.mayDefer || !hasQuorum || !isLoneAndBusy {
		config.Budget.preliminary.removePartition(config.Partition)
		return nil
	}
	attempt.mayDefer = false
	return &Prefetch{
		MinBytes: config.Options.MinLatePivotBytes / uint64(config.Budget.partitionCount),
		Skip:     func() { s.startTransfer(attempt, pivot, attempt.transfer.ListSources(), rule, mostSources) },
		Finish: func() {
			s.slot.releaseSlot()
			s.progress.UsedLatePivot = true
			s.restore = &restore{callbacks: attempt.callbacks, isAwaitingSlot: true, followsPrefetch: true}
			s.waitForPrefetches(s.restore)
		},
	}
}

// waitForPrefetches queues attempt for a restore slot once no partition of the node holds or awaits one for a prefetch.
func (s *Service) waitForPrefetches(attempt *restore) {
	switch config := &s.config; {
	case s.restore != attempt:
	case config.Budget.preliminary.hasEnded():
		config.Budget.restores.acquireSlot(math.MaxInt, func() { config.Loop.Post(func() { s.useRestoreSlot(attempt) }) })
	default:
		config.Loop.Schedule(slotCheckInterval, func() { s.waitForPrefetches(attempt) })
	}
}
