package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// statusTimeout bounds one status request.
	statusTimeout = 5 * time.Second
	// statusInterval is the least time between two requests to a node that is awaited.
	// A measured time is late by up to one interval, and never early.
	statusInterval = 200 * time.Millisecond
	// maxStartupPollRate bounds the requests per second to all starting nodes together.
	maxStartupPollRate = 1000
)

// startup is what was observed of one start of a node.
type startup struct {
	// restoredAt is when the last partition had its snapshots, and readyAt when the
	// last one was ready and, on a validator, voting.
	startedAt, restoredAt, readyAt         time.Time
	downloadedBytes, rebuiltOutboxMessages uint64
	invalidItems                           uint64
	stages                                 []Stages
}

// observeStartups waits until each of nodes is ready. since is the time at which the
// session started them or, if the operator starts them, a time before that.
func (s *Session) observeStartups(ctx context.Context, nodes []netdir.Node, since time.Time) ([]startup, error) {
	startups := make([]startup, len(nodes))
	interval := max(statusInterval, time.Duration(len(nodes))*time.Second/maxStartupPollRate)
	group, ctx := errgroup.WithContext(ctx)
	for index, node := range nodes {
		group.Go(func() error {
			if err := s.observeStartup(ctx, node, since, interval, &startups[index]); err != nil {
				return fmt.Errorf("%s at %s: %w", node.Name, node.APIAddress, err)
			}
			return nil
		})
	}
	return startups, group.Wait()
}

func (s *Session) observeStartup(ctx context.Context, node netdir.Node, since time.Time, interval time.Duration, observed *startup) error {
	lastReason := errors.New("no status received")
	for async.Sleep(ctx, interval) == nil {
		requestedAt := time.Now()
		status, err := s.fetchStatus(ctx, node)
		if err == nil {
			if s.controller != nil {
				observed.startedAt = since // A node's own start time omits the loading of its executable.
			} else {
				// The node's uptime gives its start time without comparing two clocks. Every
				// estimate is early by at most a round trip, so the latest is the closest.
				uptime := time.Duration(status.TimeMs-status.StartTimeMs) * time.Millisecond
				observed.startedAt = selectLatest(observed.startedAt, requestedAt.Add(-uptime))
			}
			if observed.startedAt.Before(since) {
				err = errors.New("the node has not restarted")
			} else if err = observed.recordStatus(status, node.Archive, time.Now()); err == nil || errors.Is(err, errPartitionStopped) {
				return err
			}
		}
		if ctx.Err() == nil {
			lastReason = err
		}
	}
	return fmt.Errorf("%w: %w", ctx.Err(), lastReason)
}

// fetchStatus also passes the node's timing records to the collector, so that they need no request of their own.
func (s *Session) fetchStatus(ctx context.Context, node netdir.Node) (*cairnv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, requestedAt := s.collector.NewRequest(node), time.Now()
	response, err := s.client.QueryNodeStatus(ctx, netclient.ConvertNode(node), request)
	if err != nil {
		return nil, err
	}
	s.collector.AddResponse(node, request, response, requestedAt, time.Now())
	return response.Status, nil
}

var errPartitionStopped = errors.New("has stopped")

// recordStatus returns nil if status shows that the startup is complete, and otherwise why not.
func (o *startup) recordStatus(status *cairnv1.NodeStatus, isArchive bool, now time.Time) error {
	isRestored := len(status.Partitions) > 0
	o.downloadedBytes, o.rebuiltOutboxMessages = 0, 0
	o.invalidItems = 0
	if len(o.stages) != len(status.Partitions) {
		o.stages = make([]Stages, len(status.Partitions))
	}
	for index, partition := range status.Partitions {
		o.stages[index].recordStatus(partition, now.Sub(o.startedAt).Seconds())
		o.downloadedBytes += partition.GetRestore().GetDownloadedBytes()
		o.rebuiltOutboxMessages += partition.GetLedger().GetRebuiltOutboxMessages()
		for _, count := range partition.GetRestore().GetInvalidItems() {
			o.invalidItems += count
		}
		phase := replica.Phase(partition.Phase)
		isRestored = isRestored && phase != replica.PhaseStarting && phase != replica.PhaseRestoring
	}
	if isRestored && o.restoredAt.IsZero() {
		o.restoredAt = now
	}
	o.readyAt = now
	return checkReady(status, isArchive)
}

// checkReady returns nil if every partition is ready, serves every chain and, on a validator, votes.
func checkReady(status *cairnv1.NodeStatus, isArchive bool) (reason error) {
	if !status.Ready || len(status.Partitions) == 0 {
		reason = fmt.Errorf("not ready: %q", status.Warnings)
	}
	for _, partition := range status.Partitions {
		switch err := checkChains(partition); {
		case errors.Is(err, errPartitionStopped):
			return err
		case !partition.Ready:
			reason = fmt.Errorf("partition %d is %s: %q", partition.Partition, partition.Phase, partition.Reasons)
		case err != nil:
			reason = err
		case !isArchive && !partition.GetConsensus().GetVoting():
			reason = fmt.Errorf("partition %d is not voting", partition.Partition)
		}
	}
	return reason
}

// checkChains returns an error if partition, or one of its chains, has stopped.
func checkChains(partition *cairnv1.PartitionStatus) error {
	if partition.Failure != "" {
		return fmt.Errorf("partition %d %w: %s", partition.Partition, errPartitionStopped, partition.Failure)
	}
	if count := partition.GetLedger().GetUnavailableChainCount(); count > 0 {
		return fmt.Errorf("partition %d has %d unavailable chains", partition.Partition, count)
	}
	return nil
}

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
