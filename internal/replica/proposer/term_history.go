package proposer

import (
	"math"
	"time"
)

const (
	// comparedTermCount bounds the handovers that one slowdown of every leader can cause.
	comparedTermCount = 3
	// maxTermExcess is the total time by which a leader's batches may exceed their tolerated durations.
	maxTermExcess = 250 * time.Millisecond
)

// termHistory compares a term with the best of the latest ones that had a similar load. leaderSpeed alone lets a leader that has
// resigned excuse a successor that is almost as slow, and has no comparison after a rise in load. See journal/slow-successors.md.
type termHistory struct {
	// earlier holds at most comparedTermCount terms.
	earlier []termTotals
	current termTotals
	// excessDuration sums what this node's batches in the current term took beyond their tolerated durations. Faster batches lower it, down to 0.
	excessDuration time.Duration
}

type termTotals struct {
	duration         time.Duration
	cost, batchCount int
}

func (t *termTotals) computeThroughput() float64 {
	return float64(t.cost) / float64(max(t.duration, 1))
}

func (h *termHistory) startTerm() {
	earlier := h.earlier
	if h.current.batchCount > handoverBatches {
		earlier = append(earlier, h.current)
	}
	*h = termHistory{earlier: earlier[max(0, len(earlier)-comparedTermCount):]}
}

// recordBatch takes the batches of every leader.
func (h *termHistory) recordBatch(cost int, duration time.Duration) {
	h.current.duration += duration
	h.current.cost += cost
	h.current.batchCount++
}

// computeToleratedDuration returns 1.5 times the mean of the best term with at least half of the current throughput.
// Without one it returns twice the best mean, and the leader's successor then has such a term.
func (h *termHistory) computeToleratedDuration(minDuration time.Duration) time.Duration {
	const unlimited = time.Duration(math.MaxInt64)
	similar, lighter := unlimited, unlimited
	for _, term := range h.earlier {
		mean := max(term.duration/time.Duration(term.batchCount), minDuration)
		if 2*term.computeThroughput() >= h.current.computeThroughput() {
			similar = min(similar, mean*3/2)
		} else {
			lighter = min(lighter, 2*mean)
		}
	}
	if similar == unlimited {
		return lighter
	}
	return similar
}

// judgeOwnBatch follows recordBatch, and reports that another leader would probably be faster.
func (h *termHistory) judgeOwnBatch(duration, minDuration time.Duration) (shouldHandOver bool) {
	if h.current.batchCount <= handoverBatches || len(h.earlier) == 0 {
		return false
	}
	h.excessDuration = max(h.excessDuration+duration-h.computeToleratedDuration(minDuration), 0)
	return h.excessDuration > maxTermExcess
}
