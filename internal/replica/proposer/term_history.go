package proposer

import (
	"math"
	"slices"
	"time"
)

const (
	// comparedTermCount bounds the handovers that one slowdown of every leader can cause.
	comparedTermCount = 3
	// maxTermExcess is the total time by which a leader's batches may exceed their tolerated durations.
	maxTermExcess = 250 * time.Millisecond
	// minComparedPartitions other partitions, each with minComparedThroughput of this one's, make their median a standard for its leader.
	minComparedPartitions, minComparedThroughput = 2, 0.75
	unlimitedDuration                            = time.Duration(math.MaxInt64)
)

// TypicalBatch averages the latest batches of a partition under other leaders than this node.
type TypicalBatch struct {
	Duration time.Duration
	Cost     int
}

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

func (t *termTotals) computeMeanDuration() time.Duration {
	return t.duration / time.Duration(max(t.batchCount, 1))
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
	similar, lighter := unlimitedDuration, unlimitedDuration
	for _, term := range h.earlier {
		mean := max(term.computeMeanDuration(), minDuration)
		if 2*term.computeThroughput() >= h.current.computeThroughput() {
			similar = min(similar, mean*3/2)
		} else {
			lighter = min(lighter, 2*mean)
		}
	}
	if similar == unlimitedDuration {
		return lighter
	}
	return similar
}

// compareWithPartitions returns 1.5 times the median duration of the other partitions with a similar load. Unlike earlier terms,
// they show what a leader achieves now, also after a rise in load or a series of slow leaders. See journal/capacity.md.
func (h *termHistory) compareWithPartitions(others []TypicalBatch, minDuration time.Duration) (tolerated time.Duration) {
	var durations []time.Duration
	for _, other := range others {
		totals := termTotals{duration: other.Duration, cost: other.Cost}
		if other.Cost > 0 && totals.computeThroughput() >= minComparedThroughput*h.current.computeThroughput() {
			durations = append(durations, max(other.Duration, minDuration))
		}
	}
	if len(durations) < minComparedPartitions {
		return unlimitedDuration
	}
	slices.Sort(durations)
	tolerated = durations[len(durations)/2] * 3 / 2
	isWithinTolerance := func(term termTotals) bool { return term.computeMeanDuration() <= tolerated }
	if len(h.earlier) == comparedTermCount && !slices.ContainsFunc(h.earlier, isWithinTolerance) {
		return unlimitedDuration // The partition's work is heavier, under any leader.
	}
	return tolerated
}

// judgeOwnBatch follows recordBatch, and reports that another leader would probably be faster. others describes the node's other partitions.
func (h *termHistory) judgeOwnBatch(duration, minDuration time.Duration, others []TypicalBatch) (shouldHandOver bool) {
	if h.current.batchCount <= handoverBatches {
		return false
	}
	tolerated := min(h.computeToleratedDuration(minDuration), h.compareWithPartitions(others, minDuration))
	h.excessDuration = max(h.excessDuration+max(duration, 0)-tolerated, 0)
	return h.excessDuration > maxTermExcess
}
