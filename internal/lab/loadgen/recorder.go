package loadgen

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/corvane-pay/cairn/internal/lab/cputime"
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
	startCPU time.Duration

	mutex  sync.Mutex
	report Report
}

func newRecorder(start time.Time) *recorder {
	return &recorder{startCPU: cputime.MeasureProcess(), report: Report{StartedAt: start.UTC(), Failures: map[string]int64{}}}
}

func (r *recorder) recordSubmission(scheduled time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Submitted++
	r.report.Pending++
	r.report.getSecond(scheduled).Scheduled++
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
	latency := min(completed-scheduled, maxLatency)
	_ = report.getSecond(scheduled).Latencies.RecordValue(int64((latency + latencyUnit - 1) / latencyUnit)) // latency is in range.
}

func (r *recorder) getCounts() Counts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.Counts
}

// buildReport must follow the last measurement.
func (r *recorder) buildReport() *Report {
	r.report.CPUSeconds = (cputime.MeasureProcess() - r.startCPU).Seconds()
	r.report.computeSummary()
	return &r.report
}
