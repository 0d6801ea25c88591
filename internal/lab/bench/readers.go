package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
)

// ReaderOptions add balance reads and watch streams to each measured load.
type ReaderOptions struct {
	ReadsPerPayment float64
	// VerifyReads asks f+1 members for each balance.
	VerifyReads bool
	// WatchStreams chains have a WatchChain stream each, and WatchedChains share those of WatchChains. Both start with the merchants.
	WatchStreams, WatchedChains int
	// WatchOutage, if positive, is how long all streams are disconnected, from watchOutageStart on.
	WatchOutage time.Duration
}

// Validate reports the first option that is out of range.
func (o *ReaderOptions) Validate() error {
	switch {
	case !(o.ReadsPerPayment >= 0) || math.IsInf(o.ReadsPerPayment, 0):
		return fmt.Errorf("reads per payment is %g, expected 0 or more", o.ReadsPerPayment)
	case o.VerifyReads && o.ReadsPerPayment == 0:
		return errors.New("verified reads need a positive number of reads per payment")
	case min(o.WatchStreams, o.WatchedChains) < 0:
		return fmt.Errorf("there are %d watch streams and %d watched chains, expected 0 or more", o.WatchStreams, o.WatchedChains)
	case o.WatchOutage < 0 || o.WatchOutage > 0 && o.WatchStreams+o.WatchedChains == 0:
		return fmt.Errorf("watch outage is %s, expected 0, or more with watch streams or watched chains", o.WatchOutage)
	}
	return nil
}

// ReaderReport describes the readers of one load. Each field is nil without its option.
type ReaderReport struct {
	Reads   *ReadReport  `json:"reads,omitempty"`
	Watches *WatchReport `json:"watches,omitempty"`
}

// readerState collects what the readers of a session's loads have found. It changes only within Session.loadTasks.
type readerState struct {
	latest ReaderReport
	// missedLimit is why the readers of the latest load were served too slowly, or nil.
	missedLimit  error
	wrongAnswers failureCount
}

// takeMissedLimit returns and clears missedLimit.
func (r *readerState) takeMissedLimit() (err error) {
	err, r.missedLimit = r.missedLimit, nil
	return err
}

// endReaders waits for the readers of the latest load, and keeps later loads from having any.
func (s *Session) endReaders() {
	s.loadTasks.Wait()
	s.config.Readers = ReaderOptions{}
}

// openReaders opens the watch streams of a load. The caller must pass the load, once that has started, to runReaders.
func (s *Session) openReaders(ctx context.Context, workload *loadgen.Synthetic, rate float64) (runReaders func(*loadgen.Run), err error) {
	options := s.config.Readers
	if options == (ReaderOptions{}) {
		return func(*loadgen.Run) {}, nil
	}
	var clients []*client.Client
	closeClients := func() {
		for _, each := range clients {
			each.Close()
		}
	}
	connect := func(count int, verifies bool) ([]*client.Client, error) {
		config := netclient.BuildConfig(s.directory)
		config.TrustNodes = !verifies
		for range count {
			connected, err := client.New(ctx, config)
			if err != nil {
				return nil, err
			}
			clients = append(clients, connected)
		}
		return clients[len(clients)-count:], nil
	}
	var reads *balanceReader
	var watches *chainWatcher
	if options.ReadsPerPayment > 0 {
		reads = newBalanceReader(workload, s.config.Profile.Seed, &s.readers.wrongAnswers)
		reads.clients, err = connect(max(s.config.ClientCount, 1), options.VerifyReads)
	}
	if err == nil && options.WatchStreams+options.WatchedChains > 0 {
		s.printStep("Opening %d watch streams, and streams for %d watched chains", options.WatchStreams, options.WatchedChains)
		watches = &chainWatcher{options: options, reference: s.client, wrongAnswers: &s.readers.wrongAnswers, lags: newLatencyRecorder()}
		if watches.clients, err = connect(options.WatchStreams/streamsPerClient+1, false); err == nil {
			err = watches.openStreams(ctx, workload.ListChains())
		}
	}
	if err != nil {
		closeClients()
		return nil, err
	}
	return func(run *loadgen.Run) {
		defer closeClients()
		var report ReaderReport
		var readErr, watchErr error
		var tasks sync.WaitGroup
		if reads != nil {
			tasks.Go(func() {
				report.Reads, readErr = reads.runReads(ctx, run.Done(), rate*options.ReadsPerPayment, s.config.LatencyLimit)
			})
		}
		if watches != nil {
			tasks.Go(func() { report.Watches, watchErr = watches.followLoad(ctx, run.Done()) })
		}
		tasks.Wait()
		s.readers.latest, s.readers.missedLimit = report, cmp.Or(readErr, watchErr)
	}, nil
}

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func newLatencyRecorder() *latencyRecorder {
	return &latencyRecorder{histogram: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

func (r *latencyRecorder) recordLatency(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.histogram.RecordValue(min(max(latency, 0), time.Hour).Microseconds()) // The value is in range.
}

// computeSummary returns the count, and the median and the 99th percentile in milliseconds.
func (r *latencyRecorder) computeSummary() (count int64, p50, p99 float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.histogram.TotalCount(), float64(r.histogram.ValueAtQuantile(50)) / 1000, float64(r.histogram.ValueAtQuantile(99)) / 1000
}
