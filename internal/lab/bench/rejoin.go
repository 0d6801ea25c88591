package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

const (
	// cooldown is how long the load continues after the last rejoin.
	cooldown = 5 * time.Second
	// The load that proves that the joiners vote.
	proofDuration = 2 * time.Second
	proofRate     = 500
)

// RejoinOptions configure MeasureRejoin. The load has the rate Config.Profile.Rate.
type RejoinOptions struct {
	// JoinerCount validators, the last of the nodes file, are wiped at once.
	JoinerCount int
	// SingleNode wipes only the first node of each joiner.
	SingleNode bool
	// PausedValidatorCount other validators are paused from just before each wipe until the joiners are ready.
	PausedValidatorCount int
	// KeepData restarts the joiners with their disks instead of wiping them.
	KeepData bool
	// SkipPlainCopy omits the copy, which needs free disk space for a second snapshot.
	SkipPlainCopy bool
	// WipeAfter has one element per wipe: the duration of the load since the start or
	// the previous rejoin. A random part of a savepoint interval is added to each.
	WipeAfter []time.Duration
	// MeasureReplay wipes an archive after each rejoin and times its replay from genesis.
	MeasureReplay bool
}

// Validate reports the first option that is out of range for a network of the given size.
func (o *RejoinOptions) Validate(validatorCount, localArchiveCount int) error {
	switch {
	case o.JoinerCount < 1 || o.JoinerCount >= validatorCount:
		return fmt.Errorf("joiner count is %d, expected at least 1 and less than the validator count %d", o.JoinerCount, validatorCount)
	case len(o.WipeAfter) == 0 || slices.Min(o.WipeAfter) < 0:
		return fmt.Errorf("wipe times are %v, expected one or more durations of at least 0", o.WipeAfter)
	case o.MeasureReplay && localArchiveCount < 2:
		return fmt.Errorf("a replay from genesis needs 2 local archives, one to wipe and one to serve it, and the network has %d", localArchiveCount)
	}
	return validatePausedCount(o.PausedValidatorCount, o.JoinerCount, validatorCount)
}

// Rejoin is the result of MeasureRejoin.
type Rejoin struct {
	// Seconds is the rejoin time of the slowest wipe.
	Seconds float64 `json:"rejoin_seconds"`
	Rate    float64 `json:"rate"`
	Wipes   []Wipe  `json:"wipes"`
	// VotingProven reports that payments settled while every certificate needed a joiner.
	VotingProven bool `json:"voting_proven"`
	// Load is nil if the run failed before the load began.
	Load *loadgen.Report `json:"load"`
	Verdict
}

// MeasureRejoin wipes validators under load and times their return. On a network that
// is neither local nor a deployed test network, it waits for the operator to wipe them.
// With an error, result holds what was measured until then.
func (s *Session) MeasureRejoin(ctx context.Context, options RejoinOptions) (result Rejoin, err error) {
	localArchiveCount := 0
	if s.config.Local != nil {
		localArchiveCount = len(s.config.Local.ListArchiveNodes())
	}
	if err := options.Validate(len(s.listValidators()), localArchiveCount); err != nil {
		return result, err
	}
	pausedNodes, err := s.selectPausedNodes(options.PausedValidatorCount, options.JoinerCount)
	if err != nil {
		return result, err
	}
	result = Rejoin{Rate: s.config.Profile.Rate, Wipes: []Wipe{}}
	if err = s.beginMeasurement(ctx); err == nil {
		err = s.runRejoin(ctx, options, pausedNodes, &result)
	}
	result.Verdict, err = s.endMeasurement(ctx, result.Violations, err)
	return result, err
}

func (s *Session) runRejoin(ctx context.Context, options RejoinOptions, pausedNodes []netdir.Node, result *Rejoin) error {
	// Without a quorum, payments wait for the joiners, and Wipe.DrainedSeconds applies instead.
	hasLatencyLimit := options.JoinerCount <= s.client.LatestEpoch().FaultLimit()
	maxDuration := cooldown
	for _, delay := range options.WipeAfter {
		maxDuration += delay + s.directory.Genesis.SavepointInterval + 2*s.config.Timeout
	}
	run, err := s.startLoad(ctx, s.config.Profile.Rate, maxDuration, hasLatencyLimit)
	if err != nil {
		return err
	}
	if result.Wipes, err = s.wipeUnderLoad(ctx, run, options, pausedNodes); err != nil {
		s.diagnosis.captureFailure(ctx)
	}
	run.Stop()
	result.Load = run.Wait()
	s.endReaders()
	for index := range result.Wipes {
		wipe := &result.Wipes[index]
		wipe.addLoadReport(result.Load)
		result.Seconds = max(result.Seconds, wipe.Seconds)
	}
	result.Violations = formatErrors(result.Load.CheckFailures())
	if hasLatencyLimit {
		result.Violations = append(result.Violations, formatErrors(s.checkLatency(result.Load), s.readers.takeMissedLimit())...)
	}
	if err != nil {
		return err
	}
	err = s.waitUntilIdle(ctx)
	s.monitor.setStopped(pausedNodes, false)
	result.Violations = append(result.Violations, formatErrors(s.monitor.takeLapses())...)
	if err != nil {
		return err
	}
	if s.controller == nil {
		result.Violations = append(result.Violations, "the joiners' votes are not proven, because the benchmark cannot stop this network's validators")
		return nil
	}
	// The plain copies follow the load, whose fsyncs they would delay.
	for index := 0; index < len(result.Wipes) && !options.KeepData && !options.SkipPlainCopy; index++ {
		if err := s.measurePlainCopy(ctx, &result.Wipes[index], options); err != nil {
			return err
		}
	}
	err = s.proveVoting(ctx, options)
	result.VotingProven = err == nil
	return err
}

// wipeUnderLoad returns the wipes that it has completed, also with an error.
func (s *Session) wipeUnderLoad(ctx context.Context, run *loadgen.Run, options RejoinOptions, pausedNodes []netdir.Node) ([]Wipe, error) {
	random := rand.New(rand.NewPCG(s.config.Profile.Seed, 0))
	wipes := []Wipe{}
	for index, delay := range options.WipeAfter {
		s.printStep("Running %.0f payments/s for %s", s.config.Profile.Rate, delay)
		delay += time.Duration(random.Int64N(int64(s.directory.Genesis.SavepointInterval)))
		usualCores, err := s.sleepAndMeasureCores(ctx, s.listJoiners(options), delay)
		if err != nil {
			return wipes, err
		}
		wipe, err := s.measureWipe(ctx, run, options, pausedNodes, usualCores)
		if err != nil {
			return wipes, fmt.Errorf("rejoin: %w", err)
		}
		wipes = append(wipes, wipe)
		if options.MeasureReplay {
			if wipes[index].ReplaySeconds, err = s.measureReplay(ctx); err != nil {
				return wipes, fmt.Errorf("replay from genesis: %w", err)
			}
		}
	}
	return wipes, async.Sleep(ctx, cooldown)
}

// proveVoting settles payments while f validators that were not wiped are stopped.
func (s *Session) proveVoting(ctx context.Context, options RejoinOptions) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	validators := s.listValidators()
	stoppedCount := min(s.client.LatestEpoch().FaultLimit(), len(validators)-options.JoinerCount)
	s.printStep("Stopping %d of the other validators, so that every certificate needs a joiner", stoppedCount)
	_, err := s.runWhileStopped(ctx, slices.Concat(validators[:stoppedCount]...), func() error {
		run, err := s.startLoad(ctx, proofRate, proofDuration, false)
		if err == nil {
			err = run.Wait().CheckFailures()
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("with %d other validators stopped: %w", stoppedCount, err)
		}
		return nil
	})
	return err
}
