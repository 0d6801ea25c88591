package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// windowSeconds is the length of the sliding window of Report.WorstWindowP99.
const windowSeconds = 10

// Counts are numbers of payments. A payment counts once however many IDs it needed.
type Counts struct {
	Submitted int64 `json:"submitted"`
	// Sent counts the payments whose debit is certified, the credited ones included.
	Sent     int64 `json:"sent"`
	Credited int64 `json:"credited"`
	// Failed counts the payments that ended without the awaited status.
	Failed int64 `json:"failed"`
	// Retried counts the attempts under a new ID.
	Retried int64 `json:"retried"`
	// Pending counts the payments without a final result. It is 0 in a Report.
	Pending int64 `json:"-"`
}

// addCounts adds other, or subtracts it if sign is -1.
func (c *Counts) addCounts(other Counts, sign int64) {
	c.Submitted += sign * other.Submitted
	c.Sent += sign * other.Sent
	c.Credited += sign * other.Credited
	c.Failed += sign * other.Failed
	c.Retried += sign * other.Retried
	c.Pending += sign * other.Pending
}

// Latency summarizes the settled payments, in milliseconds from their scheduled
// times. Failed payments have no latency, so always read it beside their count.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

// Report is the result of one run, or of several merged runs.
type Report struct {
	Counts
	// PaymentsPerSecond is the number of settled payments divided by DurationSeconds.
	PaymentsPerSecond float64 `json:"payments_per_second"`
	Latency
	// WorstWindowP99 is the highest p99 of the payments scheduled in any 10 consecutive seconds.
	WorstWindowP99 float64 `json:"worst_window_p99_ms"`
	// Failures counts the failed payments by status and reason.
	Failures  map[string]int64 `json:"failures"`
	StartedAt time.Time        `json:"started_at"`
	// DurationSeconds runs from StartedAt to the last result.
	DurationSeconds float64 `json:"duration_seconds"`
	GeneratorState
	// Others is set if the profile has a top sender or a top merchant.
	Others  *OtherPayments `json:"others,omitempty"`
	Seconds []Second       `json:"seconds,omitempty"`
}

// OtherPayments describes the payments that involve neither the top sender nor the top merchant.
type OtherPayments struct {
	Latency
	Latencies Histogram `json:"histogram"`
}

func (r *Report) getOthers() *OtherPayments {
	if r.Others == nil {
		r.Others = &OtherPayments{Latencies: Histogram{newHistogram()}}
	}
	return r.Others
}

// CheckFailures returns an error that lists the failures, if there are any.
func (r *Report) CheckFailures() error {
	if r.Failed > 0 {
		return fmt.Errorf("%d of %d payments failed: %s", r.Failed, r.Submitted, strings.Join(r.ListFailures(), ", "))
	}
	return nil
}

// ListFailures returns each kind of failure after its count.
func (r *Report) ListFailures() []string {
	var failures []string
	for _, failure := range slices.Sorted(maps.Keys(r.Failures)) {
		failures = append(failures, fmt.Sprintf("%d %s", r.Failures[failure], failure))
	}
	return failures
}

// Second describes one second of a run.
type Second struct {
	// Scheduled, Failed and the latencies describe the payments scheduled in this second.
	Scheduled int64 `json:"scheduled"`
	Failed    int64 `json:"failed"`
	// Settled counts the payments that settled in this second.
	Settled int64 `json:"settled"`
	Latency
	GeneratorState
	Latencies Histogram `json:"histogram"`
}

// Histogram is a latency distribution whose text form is HdrHistogram's compressed encoding.
type Histogram struct{ *hdrhistogram.Histogram }

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}

// MergeReports combines the reports of concurrent runs. It aligns their series to the
// nearest second of the earliest start. reports must not be empty.
func MergeReports(reports []*Report) (*Report, error) {
	earliest := slices.MinFunc(reports, func(a, b *Report) int { return a.StartedAt.Compare(b.StartedAt) })
	merged := &Report{StartedAt: earliest.StartedAt, Failures: map[string]int64{}}
	for index, report := range reports {
		shift := report.StartedAt.Sub(merged.StartedAt)
		lacksHistogram := slices.ContainsFunc(report.Seconds, func(second Second) bool { return second.Latencies.Histogram == nil })
		switch {
		case len(report.Seconds) == 0 || lacksHistogram:
			return nil, fmt.Errorf("report %d of %d has no per-second series", index+1, len(reports))
		case shift > maxDuration:
			return nil, fmt.Errorf("report %d of %d starts %s after the earliest, expected at most %s", index+1, len(reports), shift, maxDuration)
		}
		merged.addReport(report, shift)
	}
	merged.computeSummary()
	return merged, nil
}

func (r *Report) addReport(other *Report, shift time.Duration) {
	r.addCounts(other.Counts, 1)
	r.addState(other.GeneratorState)
	if other.Others != nil && other.Others.Latencies.Histogram != nil {
		r.getOthers().Latencies.Merge(other.Others.Latencies.Histogram)
	}
	r.DurationSeconds = max(r.DurationSeconds, shift.Seconds()+other.DurationSeconds)
	for failure, count := range other.Failures {
		r.Failures[failure] += count
	}
	for index, source := range other.Seconds {
		second := r.getSecond(shift.Round(time.Second) + time.Duration(index)*time.Second)
		second.Scheduled += source.Scheduled
		second.Failed += source.Failed
		second.Settled += source.Settled
		second.addState(source.GeneratorState)
		second.Latencies.Merge(source.Latencies.Histogram)
	}
}

// getSecond returns the element of Seconds that contains offset, and extends the series to it.
func (r *Report) getSecond(offset time.Duration) *Second {
	index := int(offset / time.Second)
	for len(r.Seconds) <= index {
		r.Seconds = append(r.Seconds, Second{Latencies: Histogram{newHistogram()}})
	}
	return &r.Seconds[index]
}

// computeSummary sets the fields that derive from the counts and the histograms.
func (r *Report) computeSummary() {
	if r.DurationSeconds > 0 {
		r.PaymentsPerSecond = float64(r.Submitted-r.Failed) / r.DurationSeconds
	}
	r.Latency = SummarizeLatency(r.Seconds)
	if r.Others != nil {
		r.Others.Latency = SummarizeLatency([]Second{{Latencies: r.Others.Latencies}})
	}
	scheduleLength := 0
	for index := range r.Seconds {
		r.Seconds[index].Latency = SummarizeLatency(r.Seconds[index : index+1])
		if r.Seconds[index].Scheduled > 0 {
			scheduleLength = index + 1
		}
	}
	for end := min(windowSeconds, scheduleLength); end <= scheduleLength; end++ {
		r.WorstWindowP99 = max(r.WorstWindowP99, SummarizeLatency(r.Seconds[max(end-windowSeconds, 0):end]).P99)
	}
}

// SummarizeLatency returns the latency of the payments scheduled in seconds.
func SummarizeLatency(seconds []Second) Latency {
	total := newHistogram()
	for _, second := range seconds {
		total.Merge(second.Latencies.Histogram)
	}
	const unitsPerMillisecond = float64(time.Millisecond / latencyUnit)
	return Latency{
		P50: float64(total.ValueAtPercentile(50)) / unitsPerMillisecond,
		P99: float64(total.ValueAtPercentile(99)) / unitsPerMillisecond,
		Max: float64(total.Max()) / unitsPerMillisecond,
	}
}
