package proposer

import "time"

// leaderSpeed compares this node's batches with those of the leaders before it. See docs/internals/consensus.md#whom-a-leader-chooses.
type leaderSpeed struct {
	// typicalDuration and typicalCost average the batches of other leaders.
	typicalDuration time.Duration
	typicalCost     int
	// predecessorDuration is that of the latest such batch, up to the target duration. It follows a rise in load at once.
	predecessorDuration time.Duration
	// ownBatchCount counts the own batches since the latest leader change.
	ownBatchCount int
	// excessDuration sums what those took beyond their tolerated durations. Faster batches lower it, down to 0.
	excessDuration time.Duration
}

func (s *leaderSpeed) startTerm() { s.ownBatchCount, s.excessDuration = 0, 0 }

// recordOtherBatch follows a slowdown of the whole committee within a few short terms.
func (s *leaderSpeed) recordOtherBatch(cost int, duration, targetDuration time.Duration) {
	const smoothingFactor = 8
	s.typicalDuration += (duration - s.typicalDuration) / smoothingFactor
	s.typicalCost += (cost - s.typicalCost) / smoothingFactor
	s.predecessorDuration = min(duration, targetDuration)
}

// estimateDuration returns how long another leader would take for a batch of cost. At a constant load, a slow leader's
// batches grow with their duration. So a large batch is measured against twice the typical throughput.
func (s *leaderSpeed) estimateDuration(cost int, minDuration, targetDuration time.Duration) time.Duration {
	typical := max(s.typicalDuration, minDuration)
	atTwiceTheThroughput := typical * time.Duration(cost) / time.Duration(2*max(s.typicalCost, 1))
	return max(typical, min(atTwiceTheThroughput, targetDuration))
}

// recordOwnBatch reports that the node should hand over. That takes one batch of
// three times expectedDuration, four of twice that, or more above one and a half times.
func (s *leaderSpeed) recordOwnBatch(duration, expectedDuration time.Duration) (isSlow bool) {
	s.ownBatchCount++
	if s.ownBatchCount <= handoverBatches {
		return false
	}
	toleratedDuration := expectedDuration * 3 / 2
	if duration <= s.predecessorDuration*3/2 {
		duration = min(duration, toleratedDuration) // A handover would gain nothing.
	}
	s.excessDuration = max(s.excessDuration+duration-toleratedDuration, 0)
	return s.excessDuration > toleratedDuration
}
