package timing

import (
	"slices"
	"time"
)

// BucketBounds holds the inclusive upper bounds of the buckets of a Histogram.
var BucketBounds = [...]time.Duration{
	500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond,
	25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, time.Second, 5 * time.Second,
}

// Histogram counts durations.
type Histogram struct {
	// Counts is not cumulative. Its last bucket has no upper bound.
	Counts [len(BucketBounds) + 1]uint64
	Sum    time.Duration
}

func (h *Histogram) addDuration(duration time.Duration) {
	bucket, _ := slices.BinarySearch(BucketBounds[:], duration)
	h.Counts[bucket]++
	h.Sum += duration
}

func (h *Histogram) addInterval(batch *Batch, from, to Kind) {
	if batch.HasEvent(from) && batch.HasEvent(to) {
		h.addDuration(batch.MeasureInterval(from, to))
	}
}

func (h *Histogram) add(other *Histogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.Sum += other.Sum
}
