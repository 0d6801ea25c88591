package statesync

import "time"

// While many validators restore, every certificate needs the vote of nearly every
// source. Serving therefore yields to batches. See journal/mass-recovery.md.

// RecordLateBatch slows the serving of all partitions of the node for busyDuration.
func (s *Service) RecordLateBatch() {
	s.config.Budget.busyUntil.Store(s.config.Loop.Now().Add(busyDuration).UnixNano())
}

// computeServeInterval returns how long a response of payloadBytes occupies its serving slot.
func (s *Service) computeServeInterval(payloadBytes int) time.Duration {
	divideByRate := func(bytesPerSecond int) time.Duration {
		if bytesPerSecond == 0 {
			return 0
		}
		return time.Duration(payloadBytes) * time.Second / time.Duration(bytesPerSecond)
	}
	interval := divideByRate(s.config.Options.ServeBytesPerSecond)
	if s.config.Loop.Now().UnixNano() < s.config.Budget.busyUntil.Load() {
		interval = max(interval, divideByRate(s.config.Options.BusyServeBytesPerSecond))
	}
	return interval
}
