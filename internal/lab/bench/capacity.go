package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/lab/breakdown"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

const (
	// searchPrecision ends the bisection, as the ratio of a failed rate to a held one.
	searchPrecision = 1.1
	// rateReduction lowers the rate after a failed full-length trial.
	rateReduction = 0.9
	// minRateFraction is the part of the first rate below which the search ends by default.
	minRateFraction = 1.0 / 16
	// maxBacklogFactor ends a trial whose pending payments take this many latency
	// limits to submit. The trial has failed by then.
	maxBacklogFactor = 4
)

// CapacityOptions configure MeasureCapacity. The search starts at Config.Profile.Rate.
type CapacityOptions struct {
	// Duration is how long the capacity must be held, and ProbeDuration the length of
	// the trials that select the rate to try.
	Duration, ProbeDuration time.Duration
	// MinRate and MaxRate, if positive, are the lowest and the highest rate to try.
	MinRate, MaxRate float64
	// CoresPerNode, if positive, is the number of cores of each node.
	CoresPerNode int
	// PausedValidatorCount validators are paused during the middle third of each trial.
	PausedValidatorCount int
}

// Validate reports the first option that is out of range for a search from firstRate.
func (o *CapacityOptions) Validate(firstRate float64) error {
	switch {
	case o.Duration <= 0 || o.ProbeDuration <= 0:
		return fmt.Errorf("duration is %s and probe duration is %s, expected both to be positive", o.Duration, o.ProbeDuration)
	case o.PausedValidatorCount > 0 && min(o.Duration, o.ProbeDuration) < minPausedTrialDuration:
		return fmt.Errorf("duration is %s and probe duration is %s, expected at least %s with paused validators", o.Duration, o.ProbeDuration, minPausedTrialDuration)
	case o.MaxRate != 0 && o.MaxRate < firstRate:
		return fmt.Errorf("maximum rate is %g, expected at least the first rate %g", o.MaxRate, firstRate)
	case !(o.MinRate >= 0 && o.MinRate <= firstRate):
		return fmt.Errorf("minimum rate is %g, expected 0 to the first rate %g", o.MinRate, firstRate)
	}
	return nil
}

// Capacity is the result of MeasureCapacity.
type Capacity struct {
	// PaymentsPerSecond is the rate of the last trial, or 0 if no rate was held.
	PaymentsPerSecond float64 `json:"payments_per_second"`
	PerCore           float64 `json:"payments_per_second_per_core,omitempty"`
	Trials            []Trial `json:"trials"`
	Verdict
}

// Trial is one load at a constant rate.
type Trial struct {
	Rate float64 `json:"rate"`
	// Violation says why the rate was not held. It is empty if it was.
	Violation string `json:"violation,omitempty"`
	// ValidatorCPU is the mean CPU time of one validator per payment, on a local network. It is 0 with a pause.
	ValidatorCPU float64           `json:"validator_cpu_us_per_payment,omitempty"`
	Pause        *Pause            `json:"pause,omitempty"`
	Load         *loadgen.Report   `json:"load"`
	Breakdown    *breakdown.Report `json:"breakdown"`
}

// MeasureCapacity finds the highest rate that the network holds for options.Duration
// with no failed payment and every window's p99 within the latency limit, while every
// validator stays current. With an error, result holds the trials until then.
func (s *Session) MeasureCapacity(ctx context.Context, options CapacityOptions) (result Capacity, err error) {
	result.Trials = []Trial{}
	pausedNodes, err := s.selectPausedNodes(options.PausedValidatorCount, 0)
	if err != nil {
		return result, err
	}
	if err = s.beginMeasurement(ctx); err == nil {
		err = s.searchCapacity(ctx, options, pausedNodes, &result)
	}
	if err == nil && result.PaymentsPerSecond == 0 {
		result.Violations = []string{"no rate was held: " + result.Trials[len(result.Trials)-1].Violation}
	}
	result.Verdict, err = s.endMeasurement(ctx, result.Violations, err)
	return result, err
}

func (s *Session) searchCapacity(ctx context.Context, options CapacityOptions, pausedNodes []netdir.Node, result *Capacity) (err error) {
	result.PaymentsPerSecond, err = searchRate(s.config.Profile.Rate, options, func(rate float64, duration time.Duration) (bool, error) {
		trial, err := s.runTrial(ctx, rate, duration, pausedNodes)
		if trial.Load == nil {
			return false, err
		}
		s.printStep("%.0f payments/s for %s: p50 %.0f ms, p99 %.0f ms: %s", rate, duration, trial.Load.P50, trial.Load.P99, cmp.Or(trial.Violation, "held"))
		result.Trials = append(result.Trials, trial)
		return trial.Violation == "", err
	})
	if options.CoresPerNode > 0 {
		result.PerCore = result.PaymentsPerSecond / float64(options.CoresPerNode*len(s.listValidators()[0]))
	}
	return err
}

// searchRate doubles or halves the rate, bisects with short trials, and then lowers the
// rate until a full-length trial holds. It returns 0 if none does.
func searchRate(firstRate float64, options CapacityOptions, isHeld func(rate float64, duration time.Duration) (bool, error)) (float64, error) {
	minRate, maxRate := cmp.Or(options.MinRate, firstRate*minRateFraction), cmp.Or(options.MaxRate, math.Inf(1))
	heldRate, failedRate := 0.0, math.Inf(1)
	if firstRate == maxRate {
		heldRate = maxRate
	}
	for rate := firstRate; rate >= minRate && heldRate < maxRate && failedRate > heldRate*searchPrecision; {
		held, err := isHeld(rate, min(options.ProbeDuration, options.Duration))
		switch {
		case err != nil:
			return 0, err
		case held:
			heldRate = rate
		default:
			failedRate = rate
		}
		rate = min(2*rate, (heldRate+failedRate)/2, maxRate)
	}
	for rate := heldRate; rate >= minRate; rate = math.Floor(rate * rateReduction) {
		if held, err := isHeld(rate, options.Duration); err != nil {
			return 0, err
		} else if held {
			return rate, nil
		}
	}
	return 0, nil
}

func (s *Session) runTrial(ctx context.Context, rate float64, duration time.Duration, pausedNodes []netdir.Node) (Trial, error) {
	startCPU := s.measureValidatorCPU(ctx)
	run, err := s.startLoad(ctx, rate, duration, true)
	if err != nil {
		return Trial{}, err
	}
	s.collector.StartRecording(time.Now())
	trial := Trial{Rate: rate}
	var pausing errgroup.Group
	if len(pausedNodes) > 0 {
		trial.Pause = planPause(duration)
		pausing.Go(func() error { return s.pauseNodes(ctx, pausedNodes, trial.Pause, run) })
	}
	backlogError := stopAtBacklog(run, int64(rate*s.config.LatencyLimit.Seconds()*maxBacklogFactor)+1)
	trial.Load = run.Wait()
	endedAt := time.Now()
	// A node that has stopped reports no CPU time.
	cpuSeconds := max(s.measureValidatorCPU(ctx)-startCPU, 0)
	// The next trial must not inherit a backlog.
	if err = pausing.Wait(); err == nil {
		err = s.waitUntilIdle(ctx)
	}
	if trial.Pause != nil {
		trial.Pause.summarizeLatency(trial.Load)
		s.monitor.setStopped(pausedNodes, false)
	}
	trial.Breakdown = s.finishBreakdown(ctx, endedAt, nil)
	s.loadTasks.Wait()
	violation := cmp.Or(backlogError, trial.Load.CheckFailures(), s.checkLatency(trial.Load), s.readers.takeMissedLimit(), s.monitor.takeLapses(), err)
	if violation != nil {
		trial.Violation = violation.Error()
	}
	if trial.Load.Credited == 0 {
		return trial, cmp.Or(ctx.Err(), fmt.Errorf("no payment settled at %.0f payments/s: %w", rate, violation))
	}
	if trial.Pause == nil {
		trial.ValidatorCPU = cpuSeconds * 1e6 / float64(trial.Load.Credited)
	}
	return trial, cmp.Or(ctx.Err(), err)
}

// stopAtBacklog returns nil when run is done, unless more than maxPending payments
// are pending first. It then stops run.
func stopAtBacklog(run *loadgen.Run, maxPending int64) error {
	for ticks := time.Tick(pollInterval); ; {
		select {
		case <-run.Done():
			return nil
		case <-ticks:
			if pending := run.GetProgress().Pending; pending > maxPending {
				run.Stop()
				return fmt.Errorf("stopped with %d payments pending", pending)
			}
		}
	}
}

// measureValidatorCPU returns the mean CPU seconds of a local validator, or 0.
func (s *Session) measureValidatorCPU(ctx context.Context) float64 {
	validators := s.listValidators()
	return s.measureUsage(ctx, slices.Concat(validators...)).CPUSeconds / float64(len(validators))
}
