package web

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// sample is one point of the plots. A nil value is a gap.
type sample struct {
	TimeMs            int64    `json:"time_ms"`
	PaymentsPerSecond *float64 `json:"payments_per_second"`
	P50Ms             *float64 `json:"p50_ms"`
	P99Ms             *float64 `json:"p99_ms"`
	// A quantile that equals MaxLatencyMs, the bound of the last bucket, may be any higher.
	MaxLatencyMs uint64 `json:"max_latency_ms"`
}

// trafficInterval holds one replica's counters in two consecutive surveys.
type trafficInterval struct {
	before, after *cairnv1.TrafficStatus
	seconds       float64
}

func (i trafficInterval) computeRate() float64 {
	return float64(i.after.Credits-i.before.Credits) / i.seconds
}

// isValid rejects counters that no correct node reports.
func (i trafficInterval) isValid() bool {
	bucketCount := len(i.after.GetLatencyBoundsMs()) + 1
	return i.seconds > 0 && bucketCount > 1 && i.after.Credits >= i.before.GetCredits() &&
		len(i.after.LatencyCounts) == bucketCount && len(i.before.GetLatencyCounts()) == bucketCount
}

// measureTraffic sets the values of s from the counters of two surveys. Every replica
// counts its whole partition, so the one with the median rate represents it.
func (s *sample) measureTraffic(previous, current *netstatus.Survey) {
	rate, latencies := 0.0, histogram{}
	for _, intervals := range listIntervals(previous, current) {
		slices.SortFunc(intervals, func(a, b trafficInterval) int { return cmp.Compare(a.computeRate(), b.computeRate()) })
		median := intervals[len(intervals)/2]
		rate += median.computeRate()
		latencies.addInterval(median)
		s.PaymentsPerSecond, s.MaxLatencyMs = &rate, max(s.MaxLatencyMs, slices.Max(median.after.LatencyBoundsMs))
	}
	s.P50Ms, s.P99Ms = latencies.estimateQuantile(0.5), latencies.estimateQuantile(0.99)
}

// listIntervals returns, by partition, the replicas that were ready in both surveys
// with no restart in between.
func listIntervals(previous, current *netstatus.Survey) map[uint32][]trafficInterval {
	earlierByAddress := map[string]*cairnv1.NodeStatus{}
	for _, report := range previous.Nodes {
		earlierByAddress[report.Node.Address] = report.Status
	}
	intervals := map[uint32][]trafficInterval{}
	for _, report := range current.Nodes {
		earlier, later := earlierByAddress[report.Node.Address], report.Status
		if earlier.GetStartTimeMs() != later.GetStartTimeMs() || len(earlier.GetPartitions()) != len(later.GetPartitions()) {
			continue
		}
		for index, after := range later.GetPartitions() {
			before := earlier.Partitions[index]
			interval := trafficInterval{before.Traffic, after.Traffic, float64(later.TimeMs-earlier.TimeMs) / 1000}
			if before.Ready && after.Ready && int(after.Partition) < current.PartitionCount && interval.isValid() {
				intervals[after.Partition] = append(intervals[after.Partition], interval)
			}
		}
	}
	return intervals
}

// histogram maps the upper bound of each bucket, in milliseconds, to its count.
type histogram map[uint64]float64

// noBound is the key of the bucket above the last bound.
const noBound = math.MaxUint64

func (h histogram) addInterval(interval trafficInterval) {
	bounds := append(slices.Clone(interval.after.LatencyBoundsMs), noBound)
	for index, count := range interval.after.LatencyCounts {
		h[bounds[index]] += float64(count - min(count, interval.before.LatencyCounts[index]))
	}
}

// estimateQuantile interpolates linearly within a bucket. It returns the last bound for a quantile above that, and nil if h is empty.
func (h histogram) estimateQuantile(quantile float64) *float64 {
	var total, lowerBound float64
	for _, count := range h {
		total += count
	}
	rank := quantile * total
	for _, bound := range slices.Sorted(maps.Keys(h)) {
		if count := h[bound]; count > 0 && rank <= count {
			if bound == noBound {
				return &lowerBound
			}
			return new(lowerBound + (float64(bound)-lowerBound)*rank/count)
		}
		rank, lowerBound = rank-h[bound], float64(bound)
	}
	return nil
}
