package statesync

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Budget bounds the partitions that a node restores at once, and the chunks that
// they hold in memory. It is safe for concurrent use.
type Budget struct {
	restores, downloads, uploads semaphore
	// restoreCount counts the restore slots that were granted.
	restoreCount atomic.Int64
	// latestPivotBytes is the size of the pivot whose manifest was completed last.
	latestPivotBytes atomic.Uint64
	// busyUntil is when Options.BusyServeBytesPerSecond ceases to apply, in Unix nanoseconds.
	busyUntil atomic.Int64
	history   sourceHistory
}

// NewBudget returns a Budget for the given numbers of concurrent restores and chunks.
func NewBudget(restoreSlots, downloadSlots, uploadSlots int) *Budget {
	return &Budget{
		restores: semaphore{free: restoreSlots}, downloads: semaphore{free: downloadSlots}, uploads: semaphore{free: uploadSlots},
		history: sourceHistory{demotedUntil: map[protocol.PublicKey]time.Time{}},
	}
}

// semaphore grants slots by callback, lowest rank first, then in order of arrival.
type semaphore struct {
	mutex   sync.Mutex
	free    int
	waiters []slotWaiter
}

type slotWaiter struct {
	rank  int
	grant func()
}

func (s *semaphore) acquireSlot(rank int, grant func()) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.waiters, func(waiter slotWaiter) bool { return waiter.rank > rank })
	if index < 0 {
		index = len(s.waiters)
	}
	s.waiters = slices.Insert(s.waiters, index, slotWaiter{rank, grant})
	s.grantAndUnlock()
}

func (s *semaphore) releaseSlot() {
	s.mutex.Lock()
	s.free++
	s.grantAndUnlock()
}

func (s *semaphore) grantAndUnlock() {
	grant := func() {}
	if s.free > 0 && len(s.waiters) > 0 {
		grant, s.waiters = s.waiters[0].grant, s.waiters[1:]
		s.free--
	}
	s.mutex.Unlock()
	grant()
}
