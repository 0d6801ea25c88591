package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/loadgen"
	"github.com/corvane-pay/cairn/internal/localnet"
	"github.com/corvane-pay/cairn/internal/netdir"
)

// Wipe is the measurement of one simultaneous wipe.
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

	// PeakMemoryBytes is the highest resident size of a wiped node, on a local network.
	PeakMemoryBytes uint64 `json:"peak_memory_bytes,omitempty"`
	// PlainWriteSeconds is the time to write DownloadedBytes to the same disk, on a local network.
	PlainWriteSeconds float64 `json:"plain_write_seconds,omitempty"`
	// ReplaySeconds is the time of an archive from an empty disk to ready.
	ReplaySeconds float64 `json:"genesis_replay_seconds,omitempty"`

	startedAt time.Time
}

func (s *Session) measureWipe(ctx context.Context, run *loadgen.Run, options RejoinOptions) (Wipe, error) {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	var joiners []netdir.Node
	validators := s.listValidators()
	for _, nodes := range validators[len(validators)-options.JoinerCount:] {
		if options.SingleNode {
			nodes = nodes[:1]
		}
		joiners = append(joiners, nodes...)
	}
	wipe := Wipe{HistoryPayments: run.GetProgress().Sent}
	startups, err := s.wipeNodes(ctx, joiners)
	if err != nil {
		return wipe, err
	}
	for index, node := range startups {
		if node.downloadedBytes == 0 {
			return wipe, fmt.Errorf("%s became ready without a download, so its data directory was not empty", joiners[index].Name)
		}
		wipe.startedAt = selectLatest(wipe.startedAt, node.startedAt)
		wipe.Seconds = max(wipe.Seconds, node.readyAt.Sub(node.startedAt).Seconds())
		wipe.RestoreSeconds = max(wipe.RestoreSeconds, node.restoredAt.Sub(node.startedAt).Seconds())
		wipe.DownloadedBytes += node.downloadedBytes
		wipe.RebuiltOutboxMessages += node.rebuiltOutboxMessages
	}
	wipe.PeakMemoryBytes = measureUsage(ctx, s.findLocalNodes(joiners)).peakMemoryBytes
	s.printStep("Rejoined in %.2f s", wipe.Seconds)

	maxPending := int64(s.config.Profile.Rate*s.config.LatencyLimit.Seconds()) + 1
	for run.GetProgress().Pending > maxPending {
		if err := async.Sleep(ctx, pollInterval); err != nil {
			return wipe, fmt.Errorf("%d payments are pending, expected at most %d: %w", run.GetProgress().Pending, maxPending, err)
		}
	}
	wipe.DrainedSeconds = time.Since(wipe.startedAt).Seconds()
	return wipe, nil
}

// addLoadReport sets the fields that need the final report of the load.
func (w *Wipe) addLoadReport(report *loadgen.Report) {
	w.OffsetSeconds = w.startedAt.Sub(report.StartedAt).Seconds()
	// The range begins a second early, to include the payments that the kill delayed.
	end := min(int(w.OffsetSeconds+w.Seconds)+1, len(report.Seconds))
	w.Latency = loadgen.SummarizeLatency(report.Seconds[min(max(int(w.OffsetSeconds)-1, 0), end):end])
}

// measureReplay wipes the last archive and returns the seconds until it is ready.
func (s *Session) measureReplay(ctx context.Context, timeout time.Duration) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	archives := s.config.Local.ListArchiveNodes()
	startups, err := s.wipeNodes(ctx, []netdir.Node{archives[len(archives)-1].BuildEntry()})
	if err != nil {
		return 0, err
	}
	seconds := startups[0].readyAt.Sub(startups[0].startedAt).Seconds()
	s.printStep("Replayed from genesis in %.2f s", seconds)
	return seconds, nil
}

// wipeNodes restarts nodes with empty disks, or asks the operator to, and observes their startups.
func (s *Session) wipeNodes(ctx context.Context, nodes []netdir.Node) ([]startup, error) {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	names = slices.Compact(names)
	if s.config.Local == nil {
		s.printStep("Waiting for you to wipe and restart %v", names)
		startups, err := s.observeStartups(ctx, nodes, s.observedUntil)
		s.observedUntil = time.Now()
		return startups, err
	}
	s.printStep("Wiping %v", names)
	localNodes := s.findLocalNodes(nodes)
	if err := s.config.Local.EraseData(ctx, localNodes); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	if err := s.config.Local.Start(ctx, localNodes); err != nil {
		return nil, err
	}
	startups, err := s.observeStartups(ctx, nodes, time.Time{})
	// A node's own start time omits the loading of its executable.
	for index := range startups {
		startups[index].startedAt = startedAt
	}
	return startups, err
}

// findLocalNodes returns the processes of nodes, or nil if the network is not local.
func (s *Session) findLocalNodes(nodes []netdir.Node) []localnet.Node {
	if s.config.Local == nil {
		return nil
	}
	return slices.DeleteFunc(s.config.Local.ListNodes(), func(local localnet.Node) bool {
		return !slices.ContainsFunc(nodes, func(node netdir.Node) bool { return node.APIAddress == local.BuildEntry().APIAddress })
	})
}
