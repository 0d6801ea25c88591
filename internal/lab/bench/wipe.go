package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/lab/breakdown"
	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// startTimeout bounds the creation of the nodes' processes.
const startTimeout = time.Minute

// Wipe is the measurement of one simultaneous wipe or restart.
type Wipe struct {
	// Seconds is the longest time of any wiped node from its start until it had
	// verified every chain and was voting in every partition.
	Seconds float64 `json:"rejoin_seconds"`
	// RestoreSeconds is the longest time from a start to the end of the snapshot download.
	RestoreSeconds float64 `json:"restore_seconds"`
	// DrainedSeconds runs from the last start until the nodes were ready and no more
	// payments were pending than are submitted within the latency limit.
	DrainedSeconds float64 `json:"drained_seconds"`
	// OffsetSeconds is the time of the last start within the load.
	OffsetSeconds float64 `json:"offset_seconds"`
	// HistoryPayments is the number of payments that the load had sent before the wipe.
	HistoryPayments int64 `json:"history_payments"`
	// DownloadedBytes and RebuiltOutboxMessages are totals of the wiped nodes.
	DownloadedBytes       uint64 `json:"downloaded_bytes"`
	RebuiltOutboxMessages uint64 `json:"rebuilt_outbox_messages"`
	// Latency describes the payments scheduled from the wipe to the rejoin.
	loadgen.Latency

	// NodeSeconds has the rejoin time of each wiped node, in the order of the nodes file.
	NodeSeconds []float64 `json:"node_seconds"`
	// Stages has the timeline of each partition of the slowest node.
	Stages []Stages `json:"stages"`
	// Breakdown covers the time from the kill until the last node was ready.
	Breakdown *breakdown.Report `json:"breakdown"`

	// PeakMemoryBytes is the highest resident size of a wiped node, and CPUSeconds
	// their mean CPU time. Both are absent if the operator wipes the nodes.
	PeakMemoryBytes uint64  `json:"peak_memory_bytes,omitempty"`
	CPUSeconds      float64 `json:"cpu_seconds,omitempty"`
	// VotingCPUSeconds estimates the part of CPUSeconds that partitions used once they were ready, at the nodes' rate before the wipe.
	VotingCPUSeconds float64 `json:"voting_cpu_seconds,omitempty"`
	// PlainWriteSeconds is the time to copy DownloadedBytes to the same disks, likewise.
	PlainWriteSeconds float64 `json:"plain_write_seconds,omitempty"`
	// ReplaySeconds is the time of an archive from an empty disk to ready.
	ReplaySeconds float64 `json:"genesis_replay_seconds,omitempty"`

	startedAt time.Time
	// bytesByAddress divides DownloadedBytes by the nodes' API addresses.
	bytesByAddress map[string]uint64
}

func (s *Session) listJoiners(options RejoinOptions) (joiners []netdir.Node) {
	validators := s.listValidators()
	for _, nodes := range validators[len(validators)-options.JoinerCount:] {
		if options.SingleNode {
			nodes = nodes[:1]
		}
		joiners = append(joiners, nodes...)
	}
	return joiners
}

// sleepAndMeasureCores waits for duration, and returns the mean number of cores that one of nodes has used meanwhile, or 0.
func (s *Session) sleepAndMeasureCores(ctx context.Context, nodes []netdir.Node, duration time.Duration) (float64, error) {
	startedAt, before := time.Now(), s.measureUsage(ctx, nodes)
	if err := async.Sleep(ctx, duration-time.Since(startedAt)); err != nil {
		return 0, err
	}
	return max(s.measureUsage(ctx, nodes).CPUSeconds-before.CPUSeconds, 0) / time.Since(startedAt).Seconds() / float64(len(nodes)), nil
}

func (s *Session) measureWipe(ctx context.Context, run *loadgen.Run, options RejoinOptions, pausedNodes []netdir.Node, usualCores float64) (Wipe, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	joiners := s.listJoiners(options)
	wipe := Wipe{HistoryPayments: run.GetProgress().Sent, bytesByAddress: map[string]uint64{}}
	s.collector.StartRecording(time.Now())
	var startups []startup
	var readyAt time.Time
	var usage deploy.Usage
	err := s.runWhilePaused(ctx, pausedNodes, func() (err error) {
		if startups, err = s.restartNodes(ctx, joiners, options.KeepData); err == nil {
			readyAt, usage = time.Now(), s.measureUsage(ctx, joiners)
		}
		return err
	})
	if err != nil {
		return wipe, err
	}
	var described []breakdown.Joiner
	for index, node := range startups {
		if node.downloadedBytes == 0 && !options.KeepData {
			return wipe, fmt.Errorf("%s became ready without a download, so its data directory was not empty", joiners[index].Name)
		}
		described = append(described, node.describeJoiner(joiners[index]))
		wipe.startedAt = selectLatest(wipe.startedAt, node.startedAt)
		seconds := node.readyAt.Sub(node.startedAt).Seconds()
		wipe.NodeSeconds = append(wipe.NodeSeconds, seconds)
		if seconds > wipe.Seconds {
			wipe.Seconds, wipe.Stages = seconds, node.stages
		}
		for _, stages := range node.stages {
			readySeconds := readyAt.Sub(node.startedAt).Seconds() - stages.ReadySeconds
			wipe.VotingCPUSeconds += usualCores * readySeconds / float64(len(node.stages)*len(joiners))
		}
		wipe.bytesByAddress[joiners[index].APIAddress] = node.downloadedBytes
		wipe.RestoreSeconds = max(wipe.RestoreSeconds, node.restoredAt.Sub(node.startedAt).Seconds())
		wipe.DownloadedBytes += node.downloadedBytes
		wipe.RebuiltOutboxMessages += node.rebuiltOutboxMessages
	}
	wipe.PeakMemoryBytes, wipe.CPUSeconds = usage.PeakMemoryBytes, usage.CPUSeconds/float64(len(joiners))
	wipe.VotingCPUSeconds = min(wipe.VotingCPUSeconds, wipe.CPUSeconds)
	s.printStep("Rejoined in %.2f s", wipe.Seconds)

	var recordReads errgroup.Group
	recordReads.Go(func() error { return s.records.readSamples(ctx, joiners, s.listValidators()[0]) })
	err = s.waitUntilDrained(ctx, run)
	wipe.DrainedSeconds = time.Since(wipe.startedAt).Seconds()
	async.Sleep(ctx, min(s.config.LatencyLimit, time.Second)) // The last payments of the rejoin may still be pending.
	wipe.Breakdown = s.finishBreakdown(ctx, readyAt, described)
	return wipe, errors.Join(err, recordReads.Wait())
}

func (s *Session) waitUntilDrained(ctx context.Context, run *loadgen.Run) error {
	maxPending := int64(s.config.Profile.Rate*s.config.LatencyLimit.Seconds()) + 1
	for run.GetProgress().Pending > maxPending {
		if err := async.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%d payments are pending, expected at most %d: %w", run.GetProgress().Pending, maxPending, err)
		}
	}
	return nil
}

// addLoadReport sets the fields that need the final report of the load.
func (w *Wipe) addLoadReport(report *loadgen.Report) {
	w.OffsetSeconds = w.startedAt.Sub(report.StartedAt).Seconds()
	// The range begins a second early, to include the payments that the kill delayed.
	end := min(int(w.OffsetSeconds+w.Seconds)+1, len(report.Seconds))
	w.Latency = loadgen.SummarizeLatency(report.Seconds[min(max(int(w.OffsetSeconds)-1, 0), end):end])
}

// measureReplay wipes the last archive and returns the seconds until it is ready.
func (s *Session) measureReplay(ctx context.Context) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	archives := s.config.Local.ListArchiveNodes()
	startups, err := s.restartNodes(ctx, []netdir.Node{archives[len(archives)-1].BuildEntry()}, false)
	if err != nil {
		return 0, err
	}
	seconds := startups[0].readyAt.Sub(startups[0].startedAt).Seconds()
	s.printStep("Replayed from genesis in %.2f s", seconds)
	return seconds, nil
}

// restartNodes kills nodes, erases their disks unless keepData is set, and starts
// them, or asks the operator to. It observes their startups.
func (s *Session) restartNodes(ctx context.Context, nodes []netdir.Node, keepData bool) ([]startup, error) {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	names = slices.Compact(names)
	step, request := "Wiping", "wipe and restart"
	if keepData {
		step, request = "Restarting", "restart"
	}
	if s.controller == nil {
		s.monitor.setStopped(nodes, true)
		defer s.monitor.setStopped(nodes, false)
		s.printStep("Waiting for you to %s %v", request, names)
		startups, err := s.observeStartups(ctx, nodes, s.observedUntil)
		s.observedUntil = time.Now()
		return startups, err
	}
	s.printStep("%s %v", step, names)
	return s.runWhileStopped(ctx, nodes, func() error {
		if keepData {
			return nil
		}
		return applyToNodes(ctx, nodes, s.controller.EraseData)
	})
}

// runWhileStopped kills nodes, calls action, starts them and observes their
// startups. It starts them even after a failure or a cancellation.
func (s *Session) runWhileStopped(ctx context.Context, nodes []netdir.Node, action func() error) ([]startup, error) {
	s.monitor.setStopped(nodes, true)
	defer s.monitor.setStopped(nodes, false)
	err := applyToNodes(ctx, nodes, s.controller.Kill)
	if err == nil {
		err = action()
	}
	startContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), startTimeout)
	defer cancel()
	startedAt := time.Now()
	if err := errors.Join(err, applyToNodes(startContext, nodes, s.controller.Start)); err != nil {
		return nil, err
	}
	return s.observeStartups(ctx, nodes, startedAt)
}

// measurePlainCopy copies to the disks of all wiped nodes at once as many bytes as each downloaded.
func (s *Session) measurePlainCopy(ctx context.Context, wipe *Wipe, options RejoinOptions) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	joiners := s.listJoiners(options)
	times, err := collectFromNodes(ctx, joiners, func(ctx context.Context, node netdir.Node) (time.Duration, error) {
		return s.controller.MeasurePlainCopy(ctx, node, int64(wipe.bytesByAddress[node.APIAddress]))
	})
	if err != nil {
		return fmt.Errorf("plain copy: %w", err)
	}
	wipe.PlainWriteSeconds = slices.Max(times).Seconds()
	for index, node := range joiners {
		wipe.Breakdown.Rejoin.LowerLimit(float64(wipe.bytesByAddress[node.APIAddress])/times[index].Seconds(), "the fastest plain copy")
	}
	s.printStep("Copied %.0f MB in %.2f s", float64(wipe.DownloadedBytes)/1e6, wipe.PlainWriteSeconds)
	return nil
}
