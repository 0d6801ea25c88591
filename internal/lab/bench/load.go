package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
)

const (
	// latencyWindow is the period of which at most maxLateShare of the payments may exceed the latency limit.
	latencyWindow = 10 * time.Second
	maxLateShare  = 0.01
)

// newWorkload returns payments that differ from those of the session's earlier loads. The
// merchants depend only on the network's keys, so that runs with new seeds share its channels.
func (s *Session) newWorkload(rate float64, duration time.Duration) (*loadgen.Synthetic, error) {
	profile := s.config.Profile
	s.runCount++
	profile.Rate, profile.Duration, profile.Stream = rate, duration, s.runCount
	profile.MerchantSeed = binary.BigEndian.Uint64(s.directory.Genesis.Committee.Members[0].Key[:])
	return loadgen.NewSynthetic(profile, s.accounts)
}

// ageNetwork leaves the state that Config.Age of the load would. Channels are permanent,
// so they are opened in bulk. Outcomes expire, so only their last period is run in real time.
func (s *Session) ageNetwork(ctx context.Context) error {
	rate, loadDuration := s.config.Profile.Rate, min(s.config.Age, s.directory.Genesis.OutcomeRetention)
	if duration := s.config.Age - loadDuration; duration > 0 {
		s.printStep("Opening the channels of %s at %.0f payments/s", duration, rate)
		workload, err := s.newWorkload(rate, duration)
		if err != nil {
			return err
		}
		startedAt := time.Now()
		legCount, err := s.target.OpenChannels(ctx, workload)
		if err != nil {
			return err
		}
		s.printStep("Paid %d legs in %.0f s", legCount, time.Since(startedAt).Seconds())
	}
	s.printStep("Running %.0f payments/s for %s, without measuring", rate, loadDuration)
	workload, err := s.newWorkload(rate, loadDuration)
	if err != nil {
		return err
	}
	run, err := s.startRun(ctx, workload, loadgen.Options{Wait: client.WaitCredited})
	if err == nil {
		err = run.Wait().CheckFailures()
	}
	if err != nil {
		return fmt.Errorf("age the network: %w", err)
	}
	return nil
}

func (s *Session) startRun(ctx context.Context, workload *loadgen.Synthetic, options loadgen.Options) (*loadgen.Run, error) {
	if len(s.config.WorkerAddresses) > 0 {
		return loadgen.StartOnWorkers(ctx, s.target, workload, s.config.WorkerAddresses, options)
	}
	return loadgen.Start(ctx, s.target, workload, options), nil
}

// startLoad starts a load whose results are checked. If hasLatencyLimit is set, the slowest
// nodes are profiled as soon as the load has missed that limit, and so never in a valid run.
func (s *Session) startLoad(ctx context.Context, rate float64, duration time.Duration, hasLatencyLimit bool) (*loadgen.Run, error) {
	workload, err := s.newWorkload(rate, duration)
	if err != nil {
		return nil, err
	}
	s.loadTasks.Wait() // A profile of the previous load must not slow this one.
	observer := &loadObserver{session: s, samplePeriod: int64(rate/creditSampleRate) + 1, tracePeriod: int64(rate/tracedPaymentRate) + 1}
	observer.lateness.maxCount = int(rate * min(duration, latencyWindow).Seconds() * maxLateShare)
	options := loadgen.Options{Wait: client.WaitCredited, History: s.history, ReadInterval: loadgen.DefaultReadInterval, Observer: observer}
	runReaders, err := s.openReaders(s.taskContext, workload, rate)
	if err != nil {
		return nil, err
	}
	run, err := s.startRun(ctx, workload, options)
	if err != nil {
		return nil, err
	}
	s.loadTasks.Go(func() { runReaders(run) })
	s.loadTasks.Go(func() {
		repeatUntilDone(run.Done(), forgeryInterval, func() { s.forgeries.submitForgery(s.taskContext, workload) })
	})
	if hasLatencyLimit {
		maxPending := int64(rate*s.config.LatencyLimit.Seconds()) + int64(observer.lateness.maxCount) + 1
		captureOnce := sync.OnceFunc(func() { s.diagnosis.captureFailure(s.taskContext) })
		s.loadTasks.Go(func() {
			repeatUntilDone(run.Done(), pollInterval, func() {
				if observer.lateness.isExceeded.Load() || run.GetProgress().Pending > maxPending {
					captureOnce()
				}
			})
		})
	}
	return run, nil
}

// repeatUntilDone calls action now and after every interval, until done is closed.
func repeatUntilDone(done <-chan struct{}, interval time.Duration, action func()) {
	for ticks := time.Tick(interval); ; {
		action()
		select {
		case <-done:
			return
		case <-ticks:
		}
	}
}

// loadObserver passes the attempts of one load to the session's checks.
type loadObserver struct {
	session *Session
	// One in samplePeriod credits is verified, and one in tracePeriod is traced.
	samplePeriod, tracePeriod int64
	creditCount               atomic.Int64
	lateness                  latenessWindow
}

// ObserveSubmission implements loadgen.Observer.
func (o *loadObserver) ObserveSubmission(payment *loadgen.Payment) {
	o.session.diagnosis.addPending(payment.Sender, payment.Recipient, 1)
}

// ObserveResult implements loadgen.Observer.
func (o *loadObserver) ObserveResult(attempt *loadhistory.Payment) {
	s := o.session
	s.balances.applyResult(attempt)
	s.diagnosis.addPending(attempt.Sender, attempt.Recipient, -1)
	if client.Status(attempt.Status) != client.StatusCredited {
		s.diagnosis.addFailed(attempt.Sender, attempt.Recipient)
		return
	}
	creditIndex := o.creditCount.Add(1) - 1
	if creditIndex%o.tracePeriod == 0 {
		s.collector.AddPayment(attempt)
	}
	if creditIndex%o.samplePeriod == 0 {
		s.credits.sampleCredit(s.taskContext, attempt)
	}
	if attempt.CompletedAt-attempt.ScheduledAt > s.config.LatencyLimit.Microseconds() {
		o.lateness.addPayment(attempt.CompletedAt)
	}
}

// latenessWindow detects more than maxCount late payments within latencyWindow.
type latenessWindow struct {
	maxCount   int
	isExceeded atomic.Bool

	mutex sync.Mutex
	// completionTimes has the late payments of the latest window, in microseconds.
	completionTimes []int64
}

func (w *latenessWindow) addPayment(completedAt int64) {
	if w.isExceeded.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.completionTimes = append(w.completionTimes, completedAt)
	for completedAt-w.completionTimes[0] > latencyWindow.Microseconds() {
		w.completionTimes = w.completionTimes[1:]
	}
	if len(w.completionTimes) > w.maxCount {
		w.isExceeded.Store(true)
	}
}
