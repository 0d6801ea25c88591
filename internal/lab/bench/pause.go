package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// pauseRecoverySeconds is the time that the network has to adapt to paused validators.
const pauseRecoverySeconds = 2

// minPausedTrialDuration leaves one second of the pause after that.
const minPausedTrialDuration = 3 * (pauseRecoverySeconds + 1) * time.Second

// Pause describes the seconds of a trial from StartSecond to EndSecond, in which validators were paused.
type Pause struct {
	StartSecond int `json:"start_second"`
	EndSecond   int `json:"end_second"`
	// EarlyP99 is the highest p99 of the payments scheduled in one of the first two of those seconds, and LateP99 of a later one.
	EarlyP99 float64 `json:"early_p99_ms"`
	LateP99  float64 `json:"late_p99_ms"`
}

// planPause returns the middle third of a trial of duration.
func planPause(duration time.Duration) *Pause {
	seconds := int(duration / time.Second)
	return &Pause{StartSecond: seconds / 3, EndSecond: 2 * seconds / 3}
}

func (p *Pause) summarizeLatency(report *loadgen.Report) {
	for second := p.StartSecond; second < min(p.EndSecond, len(report.Seconds)); second++ {
		highest := &p.LateP99
		if second < p.StartSecond+pauseRecoverySeconds {
			highest = &p.EarlyP99
		}
		*highest = max(*highest, report.Seconds[second].P99)
	}
}

// selectPausedNodes returns the nodes of the validatorCount validators before the last joinerCount.
func (s *Session) selectPausedNodes(validatorCount, joinerCount int) ([]netdir.Node, error) {
	validators := s.listValidators()
	if err := validatePausedCount(validatorCount, joinerCount, len(validators)); err != nil {
		return nil, err
	}
	if validatorCount > 0 && s.controller == nil {
		return nil, errors.New("pausing validators needs a local network or a deployed test network")
	}
	end := len(validators) - joinerCount
	return slices.Concat(validators[end-validatorCount : end]...), nil
}

// validatePausedCount requires that the paused validators leave a quorum beside the joiners.
func validatePausedCount(pausedCount, joinerCount, validatorCount int) error {
	if limit := max((validatorCount-1)/3-joinerCount, 0); pausedCount < 0 || pausedCount > limit {
		return fmt.Errorf("the number of paused validators is %d, expected 0 to %d of %d", pausedCount, limit, validatorCount)
	}
	return nil
}

// runWhilePaused pauses nodes and calls action. It resumes them even after a failure or a cancellation.
// The caller tells the monitor when they must be current again.
func (s *Session) runWhilePaused(ctx context.Context, nodes []netdir.Node, action func() error) error {
	if len(nodes) == 0 {
		return action()
	}
	s.printStep("Pausing %d nodes", len(nodes))
	s.monitor.setStopped(nodes, true)
	err := applyToNodes(ctx, nodes, s.controller.Pause)
	if err == nil {
		err = action()
	}
	resumeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), startTimeout)
	defer cancel()
	return errors.Join(err, applyToNodes(resumeContext, nodes, s.controller.Resume))
}

// pauseNodes pauses nodes during pause of run, which has just started.
func (s *Session) pauseNodes(ctx context.Context, nodes []netdir.Node, pause *Pause, run *loadgen.Run) error {
	start := time.Now()
	waitUntil := func(second int) bool {
		select {
		case <-run.Done():
			return false
		case <-time.After(time.Until(start.Add(time.Duration(second) * time.Second))):
			return true
		}
	}
	if !waitUntil(pause.StartSecond) {
		return nil
	}
	return s.runWhilePaused(ctx, nodes, func() error {
		waitUntil(pause.EndSecond)
		return nil
	})
}
