package statesync

import "time"

// restoreSlot is one of the Budget's slots for a partition that downloads a pivot
// or replays the batches below it.
//
// A partition must execute every batch that is certified after its pivot. On a
// node that is short of CPU time, one that waits for a slot finishes no later,
// and gets a newer pivot. See docs/internals/bootstrap.md#scheduling.
type restoreSlot struct {
	service         *Service
	countUnreplayed func() uint64
	// The partition had this progress first at progressTime.
	downloadedBytes, unreplayedCount uint64
	progressTime                     time.Time
	isReleased                       bool
}

func (r *restoreSlot) releaseSlot() {
	if !r.isReleased {
		r.isReleased = true
		r.service.config.Budget.restores.releaseSlot()
	}
}

// waitForRestoreSlot starts the search of attempt once a slot is free. A random
// delay orders the partitions, so that joiners finish different ones first and
// can serve them to each other.
func (s *Service) waitForRestoreSlot(attempt *restore) {
	config := &s.config
	delay := config.Rand.IntN(int(slotCheckInterval))
	config.Loop.Schedule(time.Duration(delay), func() {
		config.Budget.restores.acquireSlot(delay, func() { config.Loop.Post(func() { s.useRestoreSlot(attempt) }) })
	})
}

func (s *Service) useRestoreSlot(attempt *restore) {
	config := &s.config
	if s.restore != attempt {
		config.Budget.restores.releaseSlot()
		return
	}
	attempt.isAwaitingSlot = false
	s.downloadRank = int(config.Budget.restoreCount.Add(1))
	if attempt.preliminary != nil {
		s.downloadRank = 0 // A late pivot would age behind preliminary downloads.
	}
	s.pollOffers(attempt, offerInterval)
	s.slot = &restoreSlot{service: s, countUnreplayed: attempt.callbacks.CountUnreplayed, progressTime: config.Loop.Now()}
	s.slot.checkProgress()
}

// checkProgress releases the slot when the partition has finished, or has stalled
// and would otherwise block the node's other partitions.
func (r *restoreSlot) checkProgress() {
	s, config := r.service, &r.service.config
	now, unreplayedCount := config.Loop.Now(), r.countUnreplayed()
	if s.progress.DownloadedBytes != r.downloadedBytes || unreplayedCount != r.unreplayedCount {
		r.downloadedBytes, r.unreplayedCount, r.progressTime = s.progress.DownloadedBytes, unreplayedCount, now
	}
	isDone := s.restore == nil && unreplayedCount == 0
	// Once the link is free, late pivots are too small to fill it in turns.
	isLastPass := s.restore != nil && s.restore.preliminary != nil && config.Budget.preliminary.hasEnded()
	if r.isReleased || isDone || isLastPass || now.Sub(r.progressTime).Abs() >= slotStallTimeouts*minChunkTimeout {
		r.releaseSlot()
		return
	}
	config.Loop.Schedule(slotCheckInterval, r.checkProgress)
}
