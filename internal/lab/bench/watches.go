package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
)

const (
	// streamsPerClient spreads the streams over the validators, because a client prefers one for each partition.
	streamsPerClient = 100
	// watchOutageStart is the time from the start of the load to ReaderOptions.WatchOutage.
	watchOutageStart = 5 * time.Second
	// maxCurrentLag is the age of a block, at its delivery, up to which a stream counts as current.
	maxCurrentLag = time.Second
	// maxWatchRecovery is how long streams may take to be current, after an outage and after the load.
	maxWatchRecovery = 10 * time.Second
)

// WatchReport describes the watch streams of a load. A lag is the time from a batch's timestamp to the delivery of its block.
type WatchReport struct {
	Streams int     `json:"streams"`
	Chains  int     `json:"watched_chains"`
	Updates int64   `json:"updates"`
	P50     float64 `json:"lag_p50_ms"`
	P99     float64 `json:"lag_p99_ms"`
	// RecoverySeconds is the time from the end of the outage to the last delivery with a lag above one second.
	RecoverySeconds float64 `json:"recovery_seconds,omitempty"`
}

// chainWatcher follows chains, and checks that it gets each of their blocks once and in order.
type chainWatcher struct {
	options ReaderOptions
	clients []*client.Client
	// reference reads the heights that the streams must reach.
	reference *client.Client
	// The first options.WatchStreams have a stream each.
	chains       []*watchedChain
	lags         *latencyRecorder
	failures     failureCount
	wrongAnswers *failureCount
	// lateDeliveryAt is the time of the latest delivery above maxCurrentLag, in Unix nanoseconds.
	lateDeliveryAt atomic.Int64

	streams     sync.WaitGroup
	stopStreams context.CancelFunc
}

type watchedChain struct {
	cursor client.ChainCursor
	height atomic.Uint64
}

// openStreams returns once each single-chain stream has had an answer.
func (w *chainWatcher) openStreams(ctx context.Context, ids []client.ChainID) error {
	if count := max(w.options.WatchStreams, w.options.WatchedChains); count > len(ids) {
		return fmt.Errorf("%d chains are to be watched, but the load has only %d", count, len(ids))
	}
	for _, count := range []int{w.options.WatchStreams, w.options.WatchedChains} {
		for _, id := range ids[:count] {
			w.chains = append(w.chains, &watchedChain{cursor: client.ChainCursor{Chain: id}})
		}
	}
	balances, err := w.readBalances(ctx)
	if err != nil {
		return err
	}
	for index, chain := range w.chains {
		chain.cursor.After = client.BatchHeight(balances[index].Position.BatchHeight)
		chain.height.Store(uint64(balances[index].Height))
	}
	answeredCount := w.startStreams(ctx)
	if !waitForCondition(ctx, maxWatchRecovery, func() bool { return answeredCount.Load() == int64(w.options.WatchStreams) }) {
		w.closeStreams()
		return fmt.Errorf("only %d of %d watch streams were opened: %w", answeredCount.Load(), w.options.WatchStreams,
			cmp.Or(w.failures.buildError("failed"), ctx.Err(), context.DeadlineExceeded))
	}
	return nil
}

func (w *chainWatcher) readBalances(ctx context.Context) ([]client.Balance, error) {
	ids := make([]client.ChainID, len(w.chains))
	for index, chain := range w.chains {
		ids[index] = chain.cursor.Chain
	}
	ctx, cancel := context.WithTimeout(ctx, maxWatchRecovery)
	defer cancel()
	return w.reference.GetBalances(ctx, ids, client.ReadOptions{})
}

func waitForCondition(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !condition() {
		if async.Sleep(ctx, pollInterval) != nil {
			return false
		}
	}
	return true
}

// startStreams resumes every chain at its cursor. The result counts the single-chain streams that have had an answer.
func (w *chainWatcher) startStreams(ctx context.Context) (answeredCount *atomic.Int64) {
	ctx, w.stopStreams = context.WithCancel(ctx)
	answeredCount = new(atomic.Int64)
	recordEnd := func(err error) {
		if ctx.Err() == nil {
			w.failures.addFailure(err)
		}
	}
	for index, chain := range w.chains[:w.options.WatchStreams] {
		w.streams.Go(func() {
			countAnswer := sync.OnceFunc(func() { answeredCount.Add(1) })
			options := client.StreamOptions{After: chain.cursor.After, ResumeToken: chain.cursor.ResumeToken, Follow: true}
			recordEnd(w.clients[index%len(w.clients)].WatchChain(ctx, chain.cursor.Chain, options, func(update client.ChainUpdate) error {
				countAnswer()
				w.checkUpdate(chain, update)
				return nil
			}))
		})
	}
	var cursors []client.ChainCursor
	shared := map[client.ChainID]*watchedChain{}
	for _, chain := range w.chains[w.options.WatchStreams:] {
		cursors, shared[chain.cursor.Chain] = append(cursors, chain.cursor), chain
	}
	w.streams.Go(func() {
		recordEnd(w.clients[0].WatchChains(ctx, cursors, client.StreamOptions{Follow: true}, func(id client.ChainID, update client.ChainUpdate) error {
			w.checkUpdate(shared[id], update)
			return nil
		}))
	})
	return answeredCount
}

func (w *chainWatcher) closeStreams() {
	w.stopStreams()
	w.streams.Wait()
}

func (w *chainWatcher) checkUpdate(chain *watchedChain, update client.ChainUpdate) {
	chain.cursor.After, chain.cursor.ResumeToken = 0, update.ResumeToken
	for _, block := range update.Blocks {
		if previous := chain.height.Swap(block.Height); block.Height != previous+1 {
			w.wrongAnswers.addFailure(fmt.Errorf("the stream of chain %d has block %d after block %d", chain.cursor.Chain, block.Height, previous))
		}
	}
	if len(update.Blocks) > 0 {
		lag := time.Since(update.Timestamp)
		w.lags.recordLatency(lag)
		if lag > maxCurrentLag {
			w.lateDeliveryAt.Store(time.Now().UnixNano())
		}
	}
}

// followLoad closes the streams once done is closed and they are complete. The error says that one has failed or was slow.
func (w *chainWatcher) followLoad(ctx context.Context, done <-chan struct{}) (*WatchReport, error) {
	var resumedAt time.Time
	if w.options.WatchOutage > 0 {
		select {
		case <-done:
			w.failures.addFailure(fmt.Errorf("the load ended before the outage, which starts after %s", watchOutageStart))
		case <-time.After(watchOutageStart):
			w.closeStreams()
			async.Sleep(ctx, w.options.WatchOutage)
			resumedAt = time.Now()
			w.startStreams(ctx)
		}
	}
	<-done
	err := w.waitForLatestBlocks(ctx)
	w.closeStreams()
	report := &WatchReport{Streams: w.options.WatchStreams, Chains: w.options.WatchedChains}
	report.Updates, report.P50, report.P99 = w.lags.computeSummary()
	if !resumedAt.IsZero() {
		report.RecoverySeconds = max(time.Unix(0, w.lateDeliveryAt.Load()).Sub(resumedAt), 0).Seconds()
	}
	if err == nil && report.RecoverySeconds > maxWatchRecovery.Seconds() {
		err = fmt.Errorf("the watch streams recovered after %.1f s, expected at most %s", report.RecoverySeconds, maxWatchRecovery)
	}
	return report, cmp.Or(w.failures.buildError("watch streams failed"), err)
}

func (w *chainWatcher) waitForLatestBlocks(ctx context.Context) error {
	balances, err := w.readBalances(ctx)
	if err != nil {
		return err
	}
	index := 0
	isComplete := waitForCondition(ctx, maxWatchRecovery, func() bool {
		for index < len(w.chains) && w.chains[index].height.Load() >= uint64(balances[index].Height) {
			index++
		}
		return index == len(w.chains)
	})
	if !isComplete {
		return fmt.Errorf("%s after the load, the stream of chain %d is at height %d, expected %d",
			maxWatchRecovery, w.chains[index].cursor.Chain, w.chains[index].height.Load(), balances[index].Height)
	}
	return nil
}
