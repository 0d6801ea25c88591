package api

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// creditRetention is the least time for which a credit stays in the index. It covers a client's
	// change of nodes, or a stall of its process, after which tracing thousands of credits would take seconds.
	creditRetention = 3 * time.Second
	// minReusedCredits is the size from which a generation of the index passes its memory on.
	minReusedCredits = 1024
	// traceDelay is the wait before a credit is first traced. The wait between
	// further attempts doubles from traceInterval up to maxTraceDelay.
	traceDelay    = time.Second
	maxTraceDelay = 4 * time.Second
	// traceInterval is the time between two passes over the waiters, and
	// minTraceInterval the time when a retry asks for an early pass.
	traceInterval    = 250 * time.Millisecond
	minTraceInterval = 10 * time.Millisecond
	// tracePausePerWaiter keeps the scans of many waiters to a small share of the time.
	tracePausePerWaiter = 10 * time.Microsecond
	// A pass traces minTracesPerPass waiters, and two more for each that the previous
	// pass answered. Tracing the credits of a backlog would only slow their execution.
	minTracesPerPass = 128
	maxTracesPerPass = 4096
	maxQueuedBatches = 16
)

// creditWaiter is one unanswered CreditQuery.
type creditWaiter struct {
	ctx      context.Context
	query    *cairnv1.CreditQuery
	index    int
	done     func(index int, result *cairnv1.CreditResult)
	resolved atomic.Bool
	// isSent reports that the server built the query from an operation whose outcome it has seen.
	isSent bool
	// keyIndex is the index in creditTracker.waiters of the query's key. The tracker's mutex guards it.
	keyIndex int

	// The remaining fields belong to the goroutine that traces.
	traceAt    time.Time
	traceDelay time.Duration
	progress   traceProgress
	// searchDueTime is the start of the first pass that had to search history for the waiter, or zero.
	searchDueTime time.Time
}

func (w *creditWaiter) isResolved() bool { return w.resolved.Load() }

// resolve delivers the first result and ignores any other.
func (w *creditWaiter) resolve(result *cairnv1.CreditResult) {
	if w.resolved.CompareAndSwap(false, true) {
		result.Tag = w.query.Tag
		w.done(w.index, result)
	}
}

// creditTracker answers credit queries for the recipients of one partition.
//
// Nearly every query arrives within milliseconds of its credit, so it is answered
// by matching it against the applied batches, with no work on the replica's loop.
// That index may miss a credit: an old one, one in a batch that a restore skipped,
// or a refund by a relay. So a query that stays unanswered also goes to a creditLookup.
type creditTracker struct {
	batches    chan *engine.Batch
	traceEarly chan struct{}
	// orderMutex makes concurrent calls index batches in the order of the queue.
	orderMutex sync.Mutex

	mutex sync.Mutex
	// recent and older are two generations of the index.
	recent, older cpucache.Map[apiconv.CreditKey, indexedCredit]
	rotatedAt     time.Time
	waiters       map[apiconv.CreditKey][]*creditWaiter
	// untraced holds the waiters that traceWaiters has not seen, and tracedCount
	// counts those that it holds.
	untraced    []*creditWaiter
	tracedCount int
}

type indexedCredit struct {
	blockHeight protocol.BlockHeight
	batchHeight protocol.BatchHeight
	status      cairnv1.Status
}

func (c indexedCredit) buildResult() *cairnv1.CreditResult {
	return &cairnv1.CreditResult{Status: c.status, BlockHeight: uint64(c.blockHeight), BatchHeight: uint64(c.batchHeight)}
}

func newCreditTracker() *creditTracker {
	return &creditTracker{
		batches:    make(chan *engine.Batch, maxQueuedBatches),
		traceEarly: make(chan struct{}, 1),
		waiters:    map[apiconv.CreditKey][]*creditWaiter{},
	}
}

// addBatch queues batch for indexNextBatch, or reports false if the queue is full.
func (t *creditTracker) addBatch(batch *engine.Batch) bool {
	select {
	case t.batches <- batch:
		return true
	default:
		return false
	}
}

// indexNextBatch must be called once for each queued batch.
func (t *creditTracker) indexNextBatch() {
	t.orderMutex.Lock()
	defer t.orderMutex.Unlock()
	t.indexBatch(<-t.batches, time.Now())
}

func (t *creditTracker) indexBatch(batch *engine.Batch, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.rotatedAt) > creditRetention {
		if t.older.Len() < minReusedCredits {
			t.older = cpucache.Map[apiconv.CreditKey, indexedCredit]{} // It may still have the capacity of a burst.
		}
		t.older.Clear()
		t.recent, t.older, t.rotatedAt = t.older, t.recent, now
	}
	for message := range batch.Body.IterateConsumed {
		if key, _, isCredit := apiconv.DescribeCredit(message); isCredit {
			t.recent.Prefetch(key)
		}
	}
	for message := range batch.Body.IterateConsumed {
		key, status, isCredit := apiconv.DescribeCredit(message)
		if !isCredit {
			continue
		}
		credit := indexedCredit{message.BlockHeight, batch.Certificate.Header.Height, status}
		t.recent.Set(key, credit)
		if waiters, ok := t.waiters[key]; ok {
			delete(t.waiters, key)
			for _, waiter := range waiters {
				waiter.resolve(credit.buildResult())
			}
		}
	}
}

// addWaiters resolves each waiter now or later.
func (t *creditTracker) addWaiters(waiters []*creditWaiter, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, waiter := range waiters {
		t.recent.Prefetch(apiconv.GetCreditKey(waiter.query))
		t.older.Prefetch(apiconv.GetCreditKey(waiter.query))
	}
	for _, waiter := range waiters {
		key := apiconv.GetCreditKey(waiter.query)
		credit, found := t.recent.Get(key)
		if !found {
			credit, found = t.older.Get(key)
		}
		switch {
		case found:
			waiter.resolve(credit.buildResult())
		case t.tracedCount+len(t.untraced) >= maxCreditWaiters:
			waiter.resolve(&cairnv1.CreditResult{
				Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "partition has %d unanswered credit queries", maxCreditWaiters),
			})
		default:
			waiter.keyIndex = len(t.waiters[key])
			t.waiters[key] = append(t.waiters[key], waiter)
			t.untraced = append(t.untraced, waiter)
			if waiter.query.Retry {
				async.SendSignal(t.traceEarly)
			} else {
				waiter.traceAt = now.Add(traceDelay)
			}
		}
	}
}

// traceWaiters traces overdue waiters and drops cancelled ones until ctx ends.
func (t *creditTracker) traceWaiters(ctx context.Context, lookup creditLookup) {
	var waiters []*creditWaiter
	var pause time.Duration
	limit := minTracesPerPass
	for ticks := time.Tick(traceInterval); ; async.Sleep(ctx, pause) {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-t.traceEarly:
		}
		t.mutex.Lock()
		waiters, t.untraced = append(waiters, t.untraced...), nil
		t.tracedCount = len(waiters)
		t.mutex.Unlock()
		lookup.refuseWaiters(waiters)
		var overdue []*creditWaiter
		waiters, overdue = t.selectOverdue(waiters, limit, time.Now())
		lookup.resolveWaiters(overdue)
		resolvedCount := len(overdue) - len(slices.DeleteFunc(slices.Clone(overdue), (*creditWaiter).isResolved))
		limit, pause = min(minTracesPerPass+2*resolvedCount, maxTracesPerPass), minTraceInterval
		switch {
		case len(overdue) < minTracesPerPass:
		case 2*resolvedCount < len(overdue):
			pause = max(traceInterval, time.Duration(len(waiters))*tracePausePerWaiter)
		default:
			async.SendSignal(t.traceEarly)
		}
	}
}

// selectOverdue returns the unresolved waiters, and up to limit of them to trace now.
// It schedules the next attempt of those and moves them to the end, so that all get a turn.
func (t *creditTracker) selectOverdue(waiters []*creditWaiter, limit int, now time.Time) (unresolved, overdue []*creditWaiter) {
	waiters = slices.DeleteFunc(waiters, func(waiter *creditWaiter) bool {
		switch {
		case waiter.resolved.Load():
		case waiter.ctx.Err() != nil:
			t.resolveWaiter(waiter, &cairnv1.CreditResult{Error: convertError(waiter.ctx.Err())})
		case len(overdue) < limit && !now.Before(waiter.traceAt):
			waiter.traceDelay = min(max(2*waiter.traceDelay, traceInterval), maxTraceDelay)
			waiter.traceAt, overdue = now.Add(waiter.traceDelay), append(overdue, waiter)
		default:
			return false
		}
		return true
	})
	return append(waiters, overdue...), overdue
}

// resolveWaiter removes a waiter that the index has not answered, and resolves it.
func (t *creditTracker) resolveWaiter(waiter *creditWaiter, result *cairnv1.CreditResult) {
	key := apiconv.GetCreditKey(waiter.query)
	t.mutex.Lock()
	if shared, index := t.waiters[key], waiter.keyIndex; index < len(shared) && shared[index] == waiter {
		last := len(shared) - 1
		shared[last].keyIndex = index
		shared[index], shared[last] = shared[last], nil
		if t.waiters[key] = shared[:last]; last == 0 {
			delete(t.waiters, key)
		}
	}
	t.mutex.Unlock()
	waiter.resolve(result)
}
