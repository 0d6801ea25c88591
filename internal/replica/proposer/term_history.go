package proposer

import (
	"slices"
	"time"
)

const (
	// comparedTermCount bounds the handovers that one rise in load can cause.
	comparedTermCount = 3
	// maxTermExcess is the total time by which a leader's batches may exceed 1.5 times those of the best compared term.
	maxTermExcess = 250 * time.Millisecond
)

// termHistory compares a term with the best of the latest ones, whatever the size of their batches. leaderSpeed alone lets a leader that has
// resigned excuse a successor that is almost as slow, and has no comparison after a rise in load. See journal/slow-successors.md.
type termHistory struct {
	// meanDurations holds the mean batch duration of at most comparedTermCount earlier terms.
	meanDurations []time.Duration
	// totalDuration and batchCount describe the current term.
	totalDuration time.Duration
	batchCount    int
	// excessDuration sums what this node's batches in it took beyond their tolerated durations. Faster batches lower it, down to 0.
	excessDuration time.Duration
}

func (h *termHistory) startTerm() {
	means := h.meanDurations
	if h.batchCount > handoverBatches {
		means = append(means, h.totalDuration/time.Duration(h.batchCount))
	}
	*h = termHistory{meanDurations: means[max(0, len(means)-comparedTermCount):]}
}

// recordBatch takes the batches of every leader.
func (h *termHistory) recordBatch(duration time.Duration) {
	h.totalDuration += duration
	h.batchCount++
}

// judgeOwnBatch follows recordBatch, and reports that another leader would probably be faster.
func (h *termHistory) judgeOwnBatch(duration, minDuration time.Duration) (shouldHandOver bool) {
	if h.batchCount <= handoverBatches || len(h.meanDurations) == 0 {
		return false
	}
	toleratedDuration := max(slices.Min(h.meanDurations), minDuration) * 3 / 2
	h.excessDuration = max(h.excessDuration+duration-toleratedDuration, 0)
	return h.excessDuration > maxTermExcess
}
