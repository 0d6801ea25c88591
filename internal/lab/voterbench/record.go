package voterbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// leaderTerm is the longest that the protocol allows. A recording lies within one term, so that its leader stays.
	leaderTerm = time.Hour
	// usualLaunchDuration is the part of a term that a recording reserves for its launch.
	usualLaunchDuration = time.Minute
	// retryInterval is also how long a voter waits for a certificate of another of its partitions.
	retryInterval = 3 * time.Second
	// roundTimeout keeps a real node voting on a busy machine.
	roundTimeout = 10 * time.Second
	// launchTimeout bounds the import of genesis and the first batches.
	launchTimeout = 5 * time.Minute
	// maxReplayDelay is the network's clock skew bound. The clock of a voter that starts late or falls
	// behind the stream is ahead of the recorded timestamps, and beyond this bound it rejects them.
	maxReplayDelay = 2 * launchTimeout
	statusInterval = 100 * time.Millisecond
	// launchDirectory, beside the key of a node, keeps it from starting at genesis again.
	launchDirectory = "launched"
	minValidators   = 4
)

// RecordOptions configure Record.
type RecordOptions struct {
	Network localnet.Options
	// Profile.Duration is the measured period, which follows Warmup. Both are whole seconds.
	Profile loadgen.Profile
	Warmup  time.Duration
}

// Validate reports the first option that is out of range.
func (o *RecordOptions) Validate() error {
	switch spec := &o.Network.Spec; {
	case spec.Validators < minValidators:
		return fmt.Errorf("validator count is %d, expected at least %d", spec.Validators, minValidators)
	case spec.CountNodes() != spec.Validators:
		return errors.New("a recording needs one node per validator and no archive")
	case o.Warmup < 0 || o.Warmup%time.Second != 0 || o.Profile.Duration%time.Second != 0:
		return fmt.Errorf("warm-up is %s and duration is %s, expected whole seconds that are not negative", o.Warmup, o.Profile.Duration)
	case o.estimateDuration() > leaderTerm:
		return fmt.Errorf("warm-up and duration total %s, expected at most %s", o.Warmup+o.Profile.Duration, leaderTerm-usualLaunchDuration)
	}
	return o.Profile.Validate()
}

func (o *RecordOptions) estimateDuration() time.Duration {
	return usualLaunchDuration + o.Warmup + o.Profile.Duration
}

// Record creates a network in directory, and stores there the stream of one voter under load.
func Record(ctx context.Context, directory string, options RecordOptions) (Summary, error) {
	spec := &options.Network.Spec
	summary := Summary{Seed: spec.Seed, Validators: spec.Validators, Rate: options.Profile.Rate}
	if err := options.Validate(); err != nil {
		return summary, err
	}
	spec.LeaderTerm, spec.MaxClockSkew = leaderTerm, maxReplayDelay
	spec.Config.Testing.InternalOptions.Set("replica.delivery.retry_interval", retryInterval.String())
	spec.Config.Testing.InternalOptions.Set("replica.proposals.keeps_terms", "true")
	spec.Config.Tuning.Set("replica.consensus.round_timeout", roundTimeout.String())
	tuning, err := node.ResolveTuning(spec.Config, 1)
	if err != nil {
		return summary, err
	}
	// The leader has the whole machine, so its idle CPU time says nothing about a validator's.
	spec.Config.Tuning.Set(node.BatchIntervalKey, cmp.Or(tuning.Replica.BatchInterval, proposer.NominalInterval).String())
	if remaining := leaderTerm - time.Duration(time.Now().UnixNano())%leaderTerm; remaining < options.estimateDuration() {
		if err := async.Sleep(ctx, remaining); err != nil {
			return summary, err
		}
	}
	options.Network.Launcher.CoreCount = runtime.GOMAXPROCS(0) // It does the work of several leaders.
	network, err := localnet.Create(directory, options.Network)
	if err != nil {
		return summary, err
	}
	err = runRealNode(ctx, network, leaderIndex, time.Now, func(ctx context.Context, committee *stubCommittee) error {
		summary.LaunchedAt = time.Now()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		members, ctx := errgroup.WithContext(ctx)
		for partition := range committee.inboxes {
			members.Go(func() error { return recordPartition(ctx, network, committee, partition) })
		}
		err := runLoad(ctx, network, options, &summary)
		cancel()
		return cmp.Or(members.Wait(), err)
	})
	if err != nil {
		return summary, err
	}
	return summary, config.WriteJSON(filepath.Join(directory, summaryFile), summary, config.PublicFileMode)
}

// runRealNode calls action while the node of validator index runs from an empty disk among stub members.
// The network's ports stay reserved for a later replay.
func runRealNode(ctx context.Context, network *localnet.Network, index int, now func() time.Time, action func(context.Context, *stubCommittee) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	committee, err := openStubCommittee(ctx, network, index, now)
	if err != nil {
		return err
	}
	nodes := network.ListValidatorNodes(index)
	if err = errors.Join(network.EraseData(ctx, nodes), os.RemoveAll(nodes[0].GetPath(launchDirectory))); err == nil {
		err = network.Start(ctx, nodes)
	}
	if err == nil {
		err = action(ctx, committee)
	}
	cancel()
	defer committee.Close()
	ctx = context.WithoutCancel(ctx)
	return errors.Join(err, network.Kill(ctx, nodes), network.EraseData(ctx, nodes))
}

func recordPartition(ctx context.Context, network *localnet.Network, committee *stubCommittee, partition int) (err error) {
	voters := &stubVoters{
		committee: committee, partition: protocol.PartitionID(partition), recordedKey: network.ListValidatorNodes(voterIndex)[0].Key, now: time.Now(),
		heldVotes: map[protocol.PublicKey][]byte{}, sentVotes: map[protocol.PublicKey][]string{},
	}
	if voters.machines, err = committee.newMachines(voters.partition, voters.now); err != nil {
		return err
	}
	if voters.stream, err = createStream(network.Path, partition); err != nil {
		return err
	}
	voters.runMembers(ctx)
	return voters.stream.Close()
}

func runLoad(ctx context.Context, network *localnet.Network, options RecordOptions, summary *Summary) error {
	err := waitForPartitions(ctx, network, leaderIndex, func(status *cairnv1.PartitionStatus) bool {
		return status.Ready && status.BatchHeight > steadyHeight
	})
	if err != nil {
		return err
	}
	target, err := loadgen.OpenTarget(ctx, network.Path, loadgen.TargetOptions{})
	if err != nil {
		return err
	}
	defer target.Close()
	accounts, err := target.ListAccounts(ctx)
	if err != nil {
		return err
	}
	profile := options.Profile
	profile.Duration += options.Warmup
	workload, err := loadgen.NewSynthetic(profile, accounts)
	if err != nil {
		return err
	}
	report := loadgen.Start(ctx, target, workload, loadgen.Options{Wait: client.WaitCredited}).Wait()
	if err := cmp.Or(ctx.Err(), report.CheckFailures()); err != nil {
		return err
	}
	summary.MeasuredFrom, summary.MeasuredUntil = report.StartedAt.Add(options.Warmup), report.StartedAt.Add(profile.Duration)
	end := min(int(profile.Duration/time.Second), len(report.Seconds))
	measured := report.Seconds[min(int(options.Warmup/time.Second), end):end]
	summary.Latency = loadgen.SummarizeLatency(measured)
	for _, second := range measured {
		summary.Payments += second.Settled
	}
	if summary.Payments == 0 {
		return fmt.Errorf("no payment settled in the measured %s", options.Profile.Duration)
	}
	// The stream must extend beyond the measured period.
	return waitForPartitions(ctx, network, leaderIndex, func(status *cairnv1.PartitionStatus) bool {
		return status.BatchTimestampMs > summary.MeasuredUntil.UnixMilli()
	})
}

// waitForPartitions returns when every partition of validator index satisfies condition.
func waitForPartitions(ctx context.Context, network *localnet.Network, index int, condition func(*cairnv1.PartitionStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	directory, err := netdir.Open(network.Path)
	if err != nil {
		return err
	}
	connection, err := netclient.Connect(ctx, directory)
	if err != nil {
		return err
	}
	defer connection.Close()
	node := network.ListValidatorNodes(index)[0]
	err = async.PollUntil(ctx, statusInterval, func() (bool, error) {
		if !node.IsRunning() {
			return true, localnet.ErrNotRunning
		}
		status, _ := connection.GetNodeStatus(ctx, netclient.ConvertNode(node.BuildEntry())) // It fails until the node listens.
		partitions := status.GetPartitions()
		return len(partitions) > 0 && len(slices.DeleteFunc(partitions, condition)) == 0, nil
	})
	if err != nil {
		return fmt.Errorf("wait for %s, which logs to %s: %w", node, node.GetPath(localnet.LogFile), err)
	}
	return nil
}
