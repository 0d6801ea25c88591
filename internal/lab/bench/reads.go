package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
)

const (
	// readsPerScheduler is the highest rate of one readScheduler, which has at most maxReadWorkers reads in progress.
	// A read that waits for a worker counts as late.
	readsPerScheduler = 20_000
	maxReadWorkers    = 2000
	// readDrainTimeout is how long reads may take after the end of the load.
	readDrainTimeout = 10 * time.Second
	// minReadShare is the part of the reads that must have started when the load ends.
	minReadShare = 0.95
)

// ReadReport describes the balance reads of a load. Latencies start at the time for which a read was scheduled.
type ReadReport struct {
	Count          int64   `json:"count"`
	Failed         int64   `json:"failed"`
	ReadsPerSecond float64 `json:"reads_per_second"`
	P50            float64 `json:"p50_ms"`
	P99            float64 `json:"p99_ms"`
}

// balanceReader calls GetBalance at a constant rate, from a goroutine for each read in progress.
type balanceReader struct {
	workload *loadgen.Synthetic
	seed     uint64
	clients  []*client.Client
	// heights has the highest block height that a read of each chain has returned. Its keys never change.
	heights      map[client.ChainID]*atomic.Uint64
	failures     failureCount
	wrongAnswers *failureCount
}

func newBalanceReader(workload *loadgen.Synthetic, seed uint64, wrongAnswers *failureCount) *balanceReader {
	r := &balanceReader{workload: workload, seed: seed, heights: map[client.ChainID]*atomic.Uint64{}, wrongAnswers: wrongAnswers}
	for _, chain := range workload.ListChains() {
		r.heights[chain] = new(atomic.Uint64)
	}
	return r
}

// runReads reads until done is closed. The error says that a read has failed, or that they were slower than latencyLimit allows.
func (r *balanceReader) runReads(ctx context.Context, done <-chan struct{}, rate float64, latencyLimit time.Duration) (*ReadReport, error) {
	var tasks sync.WaitGroup
	start, schedulers := time.Now(), make([]readScheduler, int(rate/readsPerScheduler)+1)
	for index := range schedulers {
		schedulers[index] = readScheduler{
			reader: r, random: rand.New(rand.NewPCG(r.seed, uint64(index))), reads: make(chan scheduledRead), latencies: newLatencyRecorder(),
		}
		tasks.Go(func() { schedulers[index].scheduleReads(ctx, done, rate/float64(len(schedulers))) })
	}
	<-done
	duration := time.Since(start)
	tasks.Wait()
	latencies := newLatencyRecorder()
	for index := range schedulers {
		latencies.histogram.Merge(schedulers[index].latencies.histogram)
	}
	report := &ReadReport{Failed: r.failures.getCount()}
	report.Count, report.P50, report.P99 = latencies.computeSummary()
	report.ReadsPerSecond = float64(report.Count) / duration.Seconds()
	switch {
	case report.Failed > 0:
		return report, r.failures.buildError("balance reads failed")
	case report.P99 > latencyLimit.Seconds()*1000:
		return report, fmt.Errorf("the p99 of the balance reads is %.0f ms, expected at most %s", report.P99, latencyLimit)
	case float64(report.Count) < minReadShare*rate*(duration-latencyLimit).Seconds():
		return report, fmt.Errorf("%.0f balance reads/s were answered, expected %.0f", report.ReadsPerSecond, rate)
	}
	return report, nil
}

// checkBalance makes one read, and reports whether it was answered. Each chain has one client, whose reads must be monotonic.
func (r *balanceReader) checkBalance(ctx context.Context, chain client.ChainID) bool {
	highest := r.heights[chain]
	minHeight := highest.Load()
	balance, err := r.clients[uint64(chain)%uint64(len(r.clients))].GetBalance(ctx, chain, client.ReadOptions{})
	switch height := uint64(balance.Height); {
	case err != nil:
		r.failures.addFailure(err)
	case height < minHeight:
		r.wrongAnswers.addFailure(fmt.Errorf("a read of chain %d returned height %d, after one of height %d", chain, height, minHeight))
	case height > minHeight:
		highest.CompareAndSwap(minHeight, height)
	}
	return err == nil
}

// readScheduler starts a part of the reads. Schedulers share no lock, so that the generator does not limit the rate.
type readScheduler struct {
	reader      *balanceReader
	random      *rand.Rand
	reads       chan scheduledRead
	latencies   *latencyRecorder
	workers     sync.WaitGroup
	workerCount int
}

type scheduledRead struct {
	chain client.ChainID
	time  time.Time
}

func (s *readScheduler) scheduleReads(ctx context.Context, done <-chan struct{}, rate float64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start, startedCount := time.Now(), 0.0
	repeatUntilDone(done, time.Millisecond, func() {
		for dueCount := time.Since(start).Seconds() * rate; startedCount < dueCount; startedCount++ {
			read := scheduledRead{s.reader.workload.DrawReadChain(s.random), start.Add(time.Duration(startedCount / rate * float64(time.Second)))}
			if !s.startRead(ctx, done, read) {
				return
			}
		}
	})
	close(s.reads)
	defer time.AfterFunc(readDrainTimeout, cancel).Stop()
	s.workers.Wait()
}

// startRead reports false if done was closed before a worker became free.
func (s *readScheduler) startRead(ctx context.Context, done <-chan struct{}, read scheduledRead) bool {
	select {
	case s.reads <- read:
		return true
	default:
	}
	if s.workerCount == maxReadWorkers {
		select {
		case s.reads <- read:
			return true
		case <-done:
			return false
		}
	}
	s.workerCount++
	s.workers.Go(func() {
		ctx, cancel := context.WithCancel(ctx) // A wait locks the channel of its context.
		defer cancel()
		for isOpen := true; isOpen; read, isOpen = <-s.reads {
			if s.reader.checkBalance(ctx, read.chain) {
				s.latencies.recordLatency(time.Since(read.time))
			}
		}
	})
	return true
}
