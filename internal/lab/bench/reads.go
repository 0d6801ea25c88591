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
	// maxPendingReads bounds the goroutines of a balanceReader. A read that waits for one counts as late.
	maxPendingReads = 100_000
	// readDrainTimeout is how long reads may take after the end of the load.
	readDrainTimeout = 10 * time.Second
)

// ReadReport describes the balance reads of a load. Latencies start at the time for which a read was scheduled.
type ReadReport struct {
	Count          int64   `json:"count"`
	Failed         int64   `json:"failed"`
	ReadsPerSecond float64 `json:"reads_per_second"`
	P50            float64 `json:"p50_ms"`
	P99            float64 `json:"p99_ms"`
}

// balanceReader calls GetBalance at a constant rate, whatever the latency.
type balanceReader struct {
	workload *loadgen.Synthetic
	random   *rand.Rand
	clients  []*client.Client
	// heights has the highest block height that a read of each chain has returned. Its keys never change.
	heights      map[client.ChainID]*atomic.Uint64
	latencies    *latencyRecorder
	failures     failureCount
	wrongAnswers *failureCount
}

type scheduledRead struct {
	chain client.ChainID
	time  time.Time
}

func newBalanceReader(workload *loadgen.Synthetic, seed uint64, wrongAnswers *failureCount) *balanceReader {
	r := &balanceReader{
		workload: workload, random: rand.New(rand.NewPCG(seed, 1)), heights: map[client.ChainID]*atomic.Uint64{},
		latencies: newLatencyRecorder(), wrongAnswers: wrongAnswers,
	}
	for _, chain := range workload.ListChains() {
		r.heights[chain] = new(atomic.Uint64)
	}
	return r
}

// runReads reads until done is closed. The error says that a read has failed, or that their p99 exceeds latencyLimit.
func (r *balanceReader) runReads(ctx context.Context, done <-chan struct{}, rate float64, latencyLimit time.Duration) (*ReadReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var workers sync.WaitGroup
	reads, start, workerCount := make(chan scheduledRead), time.Now(), 0
	startRead := func(read scheduledRead) {
		select {
		case reads <- read:
			return
		default:
		}
		if workerCount == maxPendingReads {
			select {
			case reads <- read:
			case <-done:
			}
			return
		}
		workerCount++
		workers.Go(func() {
			for isOpen := true; isOpen; read, isOpen = <-reads {
				r.checkBalance(ctx, read)
			}
		})
	}
	startedCount := 0.0
	repeatUntilDone(done, time.Millisecond, func() {
		for dueCount := time.Since(start).Seconds() * rate; startedCount < dueCount; startedCount++ {
			startRead(scheduledRead{r.workload.DrawReadChain(r.random), start.Add(time.Duration(startedCount / rate * float64(time.Second)))})
		}
	})
	duration := time.Since(start)
	close(reads)
	defer time.AfterFunc(readDrainTimeout, cancel).Stop()
	workers.Wait()

	report := &ReadReport{Failed: r.failures.getCount()}
	report.Count, report.P50, report.P99 = r.latencies.computeSummary()
	report.ReadsPerSecond = float64(report.Count) / duration.Seconds()
	if report.Failed == 0 && report.P99 > latencyLimit.Seconds()*1000 {
		return report, fmt.Errorf("the p99 of the balance reads is %.0f ms, expected at most %s", report.P99, latencyLimit)
	}
	return report, r.failures.buildError("balance reads failed")
}

// checkBalance makes one read. Each chain has one client, whose reads must be monotonic.
func (r *balanceReader) checkBalance(ctx context.Context, read scheduledRead) {
	highest := r.heights[read.chain]
	minHeight := highest.Load()
	balance, err := r.clients[uint64(read.chain)%uint64(len(r.clients))].GetBalance(ctx, read.chain, client.ReadOptions{})
	if err != nil {
		r.failures.addFailure(err)
		return
	}
	r.latencies.recordLatency(time.Since(read.time))
	if height := uint64(balance.Height); height < minHeight {
		r.wrongAnswers.addFailure(fmt.Errorf("a read of chain %d returned height %d, after one of height %d", read.chain, height, minHeight))
	} else {
		highest.CompareAndSwap(minHeight, height)
	}
}
