package loadgen

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency histograms count in latencyUnit, with an error below 1%.
const (
	latencyUnit              = 100 * time.Microsecond
	maxLatency               = time.Hour
	latencySignificantDigits = 2
)

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, int64(maxLatency/latencyUnit), latencySignificantDigits)
}

// recorder accumulates the measurements of a run. It is safe for concurrent use.
type recorder struct {
	mutex  sync.Mutex
	report Report
}

func newRecorder(start time.Time) *recorder {
	return &recorder{report: Report{StartedAt: start.UTC(), Failures: map[string]int64{}}}
}

func (r *recorder) recordSubmission(scheduled time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Submitted++
	r.report.Pending++
	r.report.getSecond(scheduled).Scheduled++
}

// recordLateness takes the time by which the submission of a payment has followed scheduled.
func (r *recorder) recordLateness(scheduled, lateness time.Duration) {
	r.recordGenerator(scheduled, GeneratorState{MaxLatenessMs: float64(lateness) / float64(time.Millisecond)})
}

func (r *recorder) recordGenerator(offset time.Duration, state GeneratorState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.addState(state)
	r.report.getSecond(offset).addState(state)
}

// recordOtherLatency takes the latency of a settled payment that does not involve a top chain.
func (r *recorder) recordOtherLatency(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.getOthers().Latencies.recordLatency(latency)
}

func (h Histogram) recordLatency(latency time.Duration) {
	_ = h.RecordValue(int64((min(latency, maxLatency) + latencyUnit - 1) / latencyUnit)) // The value is in range.
}

func (r *recorder) recordSent() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Sent++
}

func (r *recorder) recordRetry() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Retried++
}

// recordCompletion takes the final result of a payment. failure is empty if it settled.
func (r *recorder) recordCompletion(scheduled, completed time.Duration, credited bool, failure string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.report
	report.Pending--
	report.DurationSeconds = max(report.DurationSeconds, completed.Seconds())
	if credited {
		report.Credited++
	}
	if failure != "" {
		report.Failed++
		report.Failures[failure]++
		report.getSecond(scheduled).Failed++
		return
	}
	report.getSecond(completed).Settled++
	report.getSecond(scheduled).Latencies.recordLatency(completed - scheduled)
}

// replaceCounts takes the counts of a worker, which has reported previous before.
func (r *recorder) replaceCounts(previous, current Counts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.addCounts(previous, -1)
	r.report.addCounts(current, 1)
}

// recordShardReport takes the report of a worker that has started at startOffset, and whose latest counts were previous.
func (r *recorder) recordShardReport(previous Counts, report *Report, startOffset time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.addCounts(previous, -1)
	r.report.addReport(report, startOffset)
}

// recordLostShard fails at least one payment of a worker without a report, whose latest counts were previous.
func (r *recorder) recordLostShard(previous Counts, failure string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lostCount := max(previous.Pending, 1)
	r.report.addCounts(Counts{Submitted: lostCount - previous.Pending, Failed: lostCount, Pending: -previous.Pending}, 1)
	r.report.Failures[failure] += lostCount + previous.Failed
}

func (r *recorder) getCounts() Counts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.Counts
}

// buildReport must follow the last measurement.
func (r *recorder) buildReport() *Report {
	r.report.computeSummary()
	return &r.report
}
