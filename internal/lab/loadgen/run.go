// Package loadgen submits payments on a fixed schedule and measures their settlement.
// The load is open loop: a slow network does not delay the schedule, and latency runs
// from a payment's scheduled time. The package may import client, loadhistory, resources and
// the packages below them.
package loadgen

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
)

const (
	// DefaultTimeout exceeds the default time to live of an operation, so that a
	// payment that cannot execute ends as expired instead of unknown.
	DefaultTimeout = 2 * time.Minute
	// DefaultReadInterval is a value of Options.ReadInterval whose cost is negligible.
	DefaultReadInterval = 100 * time.Millisecond
	// minSleep makes a scheduling goroutine submit in small groups at high rates.
	minSleep = time.Millisecond
	// timeoutGranularity is the period during which submissions share one context.
	timeoutGranularity = 100 * time.Millisecond
)

// Options configure a Run.
type Options struct {
	// Wait selects the status at which a payment counts as settled.
	Wait client.Wait
	// Timeout bounds each attempt, and the retries of a trace payment.
	// The default is DefaultTimeout.
	Timeout time.Duration
	// FailOnOverload counts a refusal by an overloaded node as a failure instead of retrying it.
	FailOnOverload bool
	// StartAt is the time of offset 0. The default is now.
	StartAt time.Time
	// History, if not nil, receives every attempt and every sampled read.
	History *loadhistory.Writer
	// ReadInterval, if positive, is the time between two reads from each validator
	// for History.
	ReadInterval time.Duration
	// Observer, if not nil, receives every attempt.
	Observer Observer
}

// Observer follows the attempts of a Run. Its methods are called concurrently and must not block.
type Observer interface {
	ObserveSubmission(payment *Payment)
	// ObserveResult may retain attempt, but must not modify it.
	ObserveResult(attempt *loadhistory.Payment)
}

// Workload is a schedule of payments: a *Synthetic or a Trace.
type Workload interface {
	// schedulePayments returns when every payment has been counted with
	// beginPayment, or when waitUntil has reported the end of the schedule.
	schedulePayments(run *Run)
	// countDuePayments returns a lower bound on the payments that are scheduled up to offset.
	countDuePayments(offset time.Duration) int
}

// Run is one execution of a Workload. It is safe for concurrent use.
type Run struct {
	target   *Target
	workload Workload
	options  Options
	id       string
	// start has a monotonic clock reading, from which all recorded times derive.
	start    time.Time
	recorder *recorder

	ctx          context.Context
	cancel       context.CancelFunc
	schedule     context.Context
	stopSchedule context.CancelFunc
	// getStopOffset returns the offset of its first call, which is when schedule ends.
	getStopOffset func() time.Duration
	// pending counts the payments without a final result and the goroutines that submit them.
	pending sync.WaitGroup
	done    chan struct{}
	// report is set before done is closed.
	report *Report

	// attemptContext is the context of the latest submissions.
	attemptContext atomic.Pointer[sharedContext]
	latestPayment  atomic.Pointer[Payment]
}

// sharedContext gives many submissions one timer.
type sharedContext struct {
	context.Context
	cancel    context.CancelFunc
	createdAt time.Duration
}

// Start begins to submit workload to target. The end of ctx fails the pending payments.
func Start(ctx context.Context, target *Target, workload Workload, options Options) *Run {
	if synthetic, ok := workload.(*Synthetic); ok {
		target.prepareKeys(synthetic)
	}
	return startPrepared(ctx, target, workload, options)
}

func startPrepared(ctx context.Context, target *Target, workload Workload, options Options) *Run {
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	r := &Run{target: target, workload: workload, options: options, id: rand.Text(), start: time.Now(), done: make(chan struct{})}
	if !options.StartAt.IsZero() {
		r.start = r.start.Add(options.StartAt.Sub(r.start))
	}
	r.recorder = newRecorder(r.start)
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.schedule, r.stopSchedule = context.WithCancel(r.ctx)
	r.getStopOffset = sync.OnceValue(r.getOffset)
	context.AfterFunc(r.schedule, func() { r.getStopOffset() })
	go r.executeWorkload(workload)
	return r
}

func (r *Run) executeWorkload(workload Workload) {
	defer close(r.done)
	var samplers sync.WaitGroup
	meter := newProcessMeter()
	samplers.Go(func() { r.measureProcess(meter) })
	if history := r.options.History; history != nil {
		history.Append(loadhistory.Record{Start: &loadhistory.Start{
			Version: loadhistory.FormatVersion, Network: r.target.selectClient(0).Network().ID, Run: r.id, Time: r.convertOffset(r.getOffset()),
		}})
		defer func() {
			history.Append(loadhistory.Record{End: &loadhistory.End{Run: r.id, Time: r.convertOffset(r.getOffset())}})
		}()
		r.startSamplers(&samplers, workload)
	}
	workload.schedulePayments(r)
	r.pending.Wait()
	r.cancel()
	samplers.Wait()
	r.report = r.recorder.buildReport()
}

// Stop ends the schedule early. Payments that are already due still complete.
func (r *Run) Stop() { r.stopSchedule() }

// Done is closed when the schedule has ended and every payment has its final result.
func (r *Run) Done() <-chan struct{} { return r.done }

// Wait returns the final report, once Done is closed.
func (r *Run) Wait() *Report {
	<-r.done
	return r.report
}

// GetProgress returns the counts so far. Pending includes the payments that are due and
// that a blocked or slow generator has not submitted yet.
func (r *Run) GetProgress() Counts {
	offset := r.getOffset()
	if r.schedule.Err() != nil {
		offset = r.getStopOffset()
	}
	counts := r.recorder.getCounts()
	counts.Pending += max(int64(r.workload.countDuePayments(offset))-counts.Submitted, 0)
	return counts
}

// getOffset returns the time since the start of the schedule.
func (r *Run) getOffset() time.Duration { return time.Since(r.start) }

// convertOffset returns offset as a time in the history.
func (r *Run) convertOffset(offset time.Duration) int64 { return r.start.Add(offset).UnixMicro() }

// waitUntil returns true at offset, or false if the schedule has ended before offset.
func (r *Run) waitUntil(offset time.Duration) bool {
	if delay := offset - r.getOffset(); delay > 0 {
		async.Sleep(r.schedule, max(delay, minSleep))
	}
	return r.schedule.Err() == nil || offset <= r.getStopOffset()
}

// getAttemptContext returns a context that ends about Options.Timeout after the offset now.
func (r *Run) getAttemptContext(now time.Duration) context.Context {
	shared := r.attemptContext.Load()
	if shared == nil || now-shared.createdAt > timeoutGranularity {
		shared = &sharedContext{createdAt: now}
		shared.Context, shared.cancel = context.WithTimeout(r.ctx, r.options.Timeout+timeoutGranularity)
		r.attemptContext.Store(shared)
	}
	return shared.Context
}
