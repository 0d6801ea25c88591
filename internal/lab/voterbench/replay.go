package voterbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// startupMargin is how much longer than the recorded leader the voter may take to start, without delaying the stream.
const startupMargin = 2 * time.Second

// maxPartitionSkew bounds the recorded time by which one partition is ahead of another.
const maxPartitionSkew = 250 * time.Millisecond

// operationsMetric counts the operations in the batches that a node has applied.
const operationsMetric = "cairn_operations_total"

// ReplayOptions configure Replay.
type ReplayOptions struct {
	// Executable is the cairn binary of the node. The default is the running one.
	Executable     string
	CaptureProfile bool
}

// Cost is what the measured period of a stream cost the voter.
type Cost struct {
	// CPUPerPayment is the user and system time of the node's process, in microseconds, divided by Operations.
	CPUPerPayment   float64 `json:"cpu_us_per_payment"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	PeakMemoryBytes uint64  `json:"peak_memory_bytes"`
	// Operations counts the payments that the node executed in the measured period.
	Operations int64 `json:"operations"`
	// Votes counts the node's votes, two per batch. Each equals the recorded one.
	Votes int `json:"votes"`
	// MaxDelaySeconds is how far the node fell behind the recorded times.
	MaxDelaySeconds float64 `json:"max_delay_seconds"`
	Stream          Summary `json:"stream"`
	// Profile is in pprof format, if ReplayOptions.CaptureProfile is set.
	Profile []byte `json:"-"`
}

// Replay sends the stream in directory to a new node, at its recorded speed.
func Replay(ctx context.Context, directory string, options ReplayOptions) (cost Cost, err error) {
	if err := config.ReadJSON(filepath.Join(directory, summaryFile), &cost.Stream); err != nil {
		return cost, fmt.Errorf("%s holds no complete recording: %w", directory, err)
	}
	network, err := localnet.Open(directory, localnet.Launcher{Executable: options.Executable})
	if err != nil {
		return cost, err
	}
	// The node runs at the time of the recording.
	offset := time.Until(cost.Stream.LaunchedAt) - startupMargin
	now := func() time.Time { return time.Now().Add(offset) }
	if err := network.UpdateFaults(ctx, network.ListValidatorNodes(voterIndex), func(s *fault.Settings) { s.WallClockOffset = offset }); err != nil {
		return cost, err
	}
	err = runRealNode(ctx, network, voterIndex, now, func(ctx context.Context, committee *stubCommittee) error {
		var players []*player
		for partition := range committee.inboxes {
			opened, err := openPlayer(directory, committee, partition, now)
			if err != nil {
				return err
			}
			defer opened.file.Close()
			players = append(players, opened)
		}
		if err := establishFence(ctx, network, players); err != nil {
			return err
		}
		if err := playPeriod(ctx, players, cost.Stream.LaunchedAt, cost.Stream.MeasuredFrom); err != nil {
			return err
		}
		return cost.measurePeriod(ctx, committee.realNode, players, options)
	})
	return cost, err
}

// establishFence answers the voter's queries until it has imported genesis.
func establishFence(ctx context.Context, network *localnet.Network, players []*player) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, ctx := errgroup.WithContext(ctx)
	for _, p := range players {
		answers.Go(func() error { return p.answerQueries(ctx) })
	}
	err := waitForPartitions(ctx, network, voterIndex, func(status *cairnv1.PartitionStatus) bool {
		phase := replica.Phase(status.Phase)
		return (phase == replica.PhaseFenced || phase == replica.PhaseReady) && status.Consensus.GetFence() != string(consensus.FenceQuerying)
	})
	cancel()
	return cmp.Or(answers.Wait(), err)
}

// playPeriod advances the partitions together, because a proposal refers to earlier batches of the others.
func playPeriod(ctx context.Context, players []*player, start, end time.Time) error {
	for _, p := range players {
		p.voteCount, p.maxDelay = 0, 0
	}
	for step := start; step.Before(end); step = step.Add(maxPartitionSkew) {
		if err := playUntil(ctx, players, step); err != nil {
			return err
		}
	}
	return playUntil(ctx, players, end)
}

func playUntil(ctx context.Context, players []*player, end time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range players {
		group.Go(func() error {
			if err := p.playUntil(ctx, end); err != nil {
				return fmt.Errorf("replay partition %d: %w", p.partition, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Cost) measurePeriod(ctx context.Context, node localnet.Node, players []*player, options ReplayOptions) error {
	processID, err := node.FindProcessID(ctx)
	if err != nil {
		return err
	}
	operationsBefore, err := node.Admin().SumCounter(ctx, operationsMetric)
	if err != nil {
		return err
	}
	var profiling errgroup.Group
	if options.CaptureProfile {
		profiling.Go(func() (err error) {
			c.Profile, err = node.Admin().CaptureCPUProfile(ctx, c.Stream.MeasuredUntil.Sub(c.Stream.MeasuredFrom))
			return err
		})
	}
	before := deploy.MeasureUsage(processID)
	err = playPeriod(ctx, players, c.Stream.MeasuredFrom, c.Stream.MeasuredUntil)
	after := deploy.MeasureUsage(processID)
	operationsAfter, metricErr := node.Admin().SumCounter(ctx, operationsMetric)
	if err := errors.Join(err, metricErr, profiling.Wait()); err != nil {
		return err
	}
	if c.Operations = int64(operationsAfter - operationsBefore); c.Operations <= 0 {
		return errors.New("the node executed no operation in the measured period")
	}
	c.CPUSeconds, c.PeakMemoryBytes = after.CPUSeconds-before.CPUSeconds, after.PeakMemoryBytes
	c.CPUPerPayment = c.CPUSeconds * 1e6 / float64(c.Operations)
	for _, p := range players {
		c.Votes += p.voteCount
		c.MaxDelaySeconds = max(c.MaxDelaySeconds, p.maxDelay.Seconds())
	}
	return nil
}
