package peer

import "time"

// stallMeter sums the time for which a node has handled nothing, as during a pause of its process or
// a step of its clock. That time says nothing about its peers, so it must not raise a timeout.
type stallMeter struct {
	// maxGap is the longest time between two calls of recordActivity that is no stall. With 0, none is.
	maxGap     time.Duration
	activeTime time.Time
	// totalDuration never falls.
	totalDuration time.Duration
}

// recordActivity returns totalDuration. The calls of several loops may be slightly out of order.
func (m *stallMeter) recordActivity(now time.Time) time.Duration {
	gap := now.Sub(m.activeTime)
	if m.maxGap > 0 && gap > m.maxGap {
		m.totalDuration += gap
	}
	if gap > 0 || gap < -m.maxGap {
		m.activeTime = now
	}
	return m.totalDuration
}

// isMostlyStall reports whether the node has stalled for most of the time from start to end. totalDuration was startTotal at start.
func (m *stallMeter) isMostlyStall(start, end time.Time, startTotal time.Duration) bool {
	if end.After(m.activeTime) {
		m.recordActivity(end)
	}
	return 2*(m.totalDuration-startTotal) > max(end.Sub(start), 0)
}
