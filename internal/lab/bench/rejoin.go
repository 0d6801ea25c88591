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
	// KeepData restarts the joiners with their disks instead of wiping them.
	KeepData bool
	// WipeAfter has one element per wipe: the duration of the load since the start or
	// the previous rejoin. A random part of a savepoint interval is added to each.
	WipeAfter []time.Duration
	// MeasureReplay wipes an archive after each rejoin and times its replay from genesis.
	MeasureReplay bool
	// Timeout bounds each rejoin and each replay.
	Timeout time.Duration
}

// Validate reports the first option that is out of range for a network of the given size.
func (o *RejoinOptions) Validate(validatorCount, localArchiveCount int) error {
	switch {
	case o.JoinerCount < 1 || o.JoinerCount >= validatorCount:
		return fmt.Errorf("joiner count is %d, expected at least 1 and less than the validator count %d", o.JoinerCount, validatorCount)
	case len(o.WipeAfter) == 0 || slices.Min(o.WipeAfter) < 0:
		return fmt.Errorf("wipe times are %v, expected one or more durations of at least 0", o.WipeAfter)
	case o.Timeout <= 0:
		return fmt.Errorf("rejoin timeout is %s, expected a positive duration", o.Timeout)
	case o.MeasureReplay && localArchiveCount < 2:
		return fmt.Errorf("a replay from genesis needs 2 local archives, one to wipe and one to serve it, and the network has %d", localArchiveCount)
	}
	return nil
}

// Rejoin is the result of MeasureRejoin.
type Rejoin struct {
	// Seconds is the rejoin time of the slowest wipe.
	Seconds float64 `json:"rejoin_seconds"`
	Rate    float64 `json:"rate"`
	Wipes   []Wipe  `json:"wipes"`
	// VotingProven reports that payments settled while every certificate needed a joiner.
	VotingProven bool `json:"voting_proven"`
	// Violations says why the load was not held. The times count only if it is empty.
	Violations []string        `json:"violations"`
	Load       *loadgen.Report `json:"load"`
}

// MeasureRejoin wipes validators under load and times their return. On a network that
// is neither local nor a deployed test network, it waits for the operator to wipe them.
func (s *Session) MeasureRejoin(ctx context.Context, options RejoinOptions) (result Rejoin, err error) {
	localArchiveCount := 0
	if s.config.Local != nil {
		localArchiveCount = len(s.config.Local.ListArchiveNodes())
	}
	if err := options.Validate(len(s.listValidators()), localArchiveCount); err != nil {
		return result, err
	}
	result = Rejoin{Rate: s.config.Profile.Rate, Violations: []string{}}
	if result.Wipes, result.Load, err = s.wipeUnderLoad(ctx, options); err != nil {
		return result, err
	}
	for index := range result.Wipes {
		wipe := &result.Wipes[index]
		wipe.addLoadReport(result.Load)
		result.Seconds = max(result.Seconds, wipe.Seconds)
	}
	if err := result.Load.CheckFailures(); err != nil {
		result.Violations = append(result.Violations, err.Error())
	}
	// Without a quorum, payments wait for the joiners, and Wipe.DrainedSeconds applies instead.
	if err := s.checkLatency(result.Load); err != nil && options.JoinerCount <= s.client.LatestEpoch().FaultLimit() {
		result.Violations = append(result.Violations, err.Error())
	}
	if s.controller == nil {
		result.Violations = append(result.Violations, "the joiners' votes are not proven, because the benchmark cannot stop this network's validators")
		return result, nil
	}
	err = s.proveVoting(ctx, options)
	result.VotingProven = err == nil
	return result, err
}

func (s *Session) wipeUnderLoad(ctx context.Context, options RejoinOptions) ([]Wipe, *loadgen.Report, error) {
	maxJitter := s.directory.Genesis.SavepointInterval
	maxDuration := cooldown
	for _, delay := range options.WipeAfter {
		maxDuration += delay + maxJitter + 2*options.Timeout
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run, err := s.startLoad(ctx, s.config.Profile.Rate, maxDuration)
	if err != nil {
		return nil, nil, err
	}
	defer run.Wait()
	defer cancel()

	random := rand.New(rand.NewPCG(s.config.Profile.Seed, 0))
	wipes := make([]Wipe, len(options.WipeAfter))
	for index, delay := range options.WipeAfter {
		s.printStep("Running %.0f payments/s for %s", s.config.Profile.Rate, delay)
		if err := async.Sleep(ctx, delay+time.Duration(random.Int64N(int64(maxJitter)))); err != nil {
			return nil, nil, err
		}
		if wipes[index], err = s.measureWipe(ctx, run, options); err != nil {
			return nil, nil, fmt.Errorf("rejoin: %w", err)
		}
		if options.MeasureReplay {
			if wipes[index].ReplaySeconds, err = s.measureReplay(ctx, options.Timeout); err != nil {
				return nil, nil, fmt.Errorf("replay from genesis: %w", err)
			}
		}
	}
	err = async.Sleep(ctx, cooldown)
	run.Stop()
	report := run.Wait()
	// The plain copies follow the load, whose fsyncs they would delay.
	for index := 0; index < len(wipes) && err == nil && s.controller != nil && !options.KeepData; index++ {
		err = s.measurePlainCopy(ctx, &wipes[index], options)
	}
	return wipes, report, err
}

// proveVoting settles payments while f validators that were not wiped are stopped.
func (s *Session) proveVoting(ctx context.Context, options RejoinOptions) error {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	validators := s.listValidators()
	stoppedCount := min(s.client.LatestEpoch().FaultLimit(), len(validators)-options.JoinerCount)
	s.printStep("Stopping %d of the other validators, so that every certificate needs a joiner", stoppedCount)
	_, err := s.runWhileStopped(ctx, slices.Concat(validators[:stoppedCount]...), func() error {
		run, err := s.startLoad(ctx, proofRate, proofDuration)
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
