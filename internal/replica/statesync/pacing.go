package statesync

import (
	"sync"
	"time"
)

// While many validators restore, every certificate needs the vote of nearly every
// source. Serving therefore yields to batches. See docs/internals/bootstrap.md#serving.
// The rates apply to each serving slot.
const (
	// votingServeBytesPerSecond applies for votingDuration after any batch. Without a quorum, nothing needs the CPU time.
	votingServeBytesPerSecond = 128 << 20
	votingDuration            = 2 * time.Second
	// For busyDuration after a late batch, the rate falls with the spare CPU time, down to
	// minServeBytesPerCore. That takes about a tenth of the cores.
	busyDuration         = time.Second
	minServeBytesPerCore = 8 << 20
	// maxUtilization is the share of the cores above which none is spare.
	maxUtilization = 0.6
)

// servePacer sets the serving rate of a node. It is safe for concurrent use.
type servePacer struct {
	coreCount     int
	getSpareCores func() float64

	mutex                  sync.Mutex
	votingUntil, busyUntil time.Time
}

// RecordBatch reports a batch that the partition has applied while voting. It paces the serving of the whole node.
func (s *Service) RecordBatch(isLate bool) {
	s.config.Budget.pacer.recordBatch(isLate, s.config.Loop.Now())
}

func (p *servePacer) recordBatch(isLate bool, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.votingUntil = now.Add(votingDuration)
	if isLate {
		p.busyUntil = now.Add(busyDuration)
	}
}

// computeRate returns bytes per second, or 0 for no limit.
func (p *servePacer) computeRate(now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case now.Before(p.busyUntil):
		spareShare := 1 - (1-p.getSpareCores()/float64(p.coreCount))/maxUtilization
		return min(max(p.coreCount*minServeBytesPerCore, int(spareShare*votingServeBytesPerSecond)), votingServeBytesPerSecond)
	case now.Before(p.votingUntil):
		return votingServeBytesPerSecond
	}
	return 0
}

// computeServeInterval returns how long a response of payloadBytes occupies its serving slot.
func (s *Service) computeServeInterval(payloadBytes int) (interval time.Duration) {
	for _, bytesPerSecond := range [...]int{s.config.Options.ServeBytesPerSecond, s.config.Budget.pacer.computeRate(s.config.Loop.Now())} {
		if bytesPerSecond > 0 {
			interval = max(interval, time.Duration(payloadBytes)*time.Second/time.Duration(bytesPerSecond))
		}
	}
	return interval
}
