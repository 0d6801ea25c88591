package api

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/node/budget"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The approximate CPU time of the parts of a read, in microseconds. The throttle corrects an error that they share.
const (
	readCallCost = 200
	balanceCost  = 1
	chainCost    = 4
	proofCost    = 50
)

const (
	throttleInterval = 100 * time.Millisecond
	// maxBusyShare is the part of its cores above which a node slows reads, and minReadShare the part that they always get.
	maxBusyShare = 0.8
	minReadShare = 0.1
	// readRateFactor is the growth of the permitted rate in an interval with spare CPU time.
	readRateFactor = 1.1
	// maxReadDelay is how long the waiting reads take at minReadShare, and how long a further one waits to join them.
	maxReadDelay = 200 * time.Millisecond
	// maxReadCost is the most that one call is charged, and the size of the token bucket.
	maxReadCost = 20_000

	microsecondsPerSecond = 1e6
)

// readThrottle gives reads of chains only the CPU time that the rest of the node leaves, so that they do not slow voting.
// A read above the permitted rate waits, and is refused if its client's share of the waiting reads is used up.
type readThrottle struct {
	cores float64
	// limiter and backlog count the microseconds of estimateReadCost.
	limiter *rate.Limiter
	backlog *budget.Budget
	// admittedCost is the sum since the latest adjustRate.
	admittedCost atomic.Int64
}

// newReadThrottle returns a throttle that admits every read if cores is 0.
func newReadThrottle(cores float64) *readThrottle {
	backlogCost := int64(cores * minReadShare * float64(maxReadDelay.Microseconds()))
	return &readThrottle{
		cores: cores, limiter: rate.NewLimiter(rate.Inf, maxReadCost), backlog: budget.New("waiting_reads", max(backlogCost, 2*maxReadCost)),
	}
}

// estimateReadCost returns 0 for a request that is not throttled.
func estimateReadCost(request any) int {
	estimateChainCost := func(options *cairnv1.ReadOptions) int {
		if options.GetIncludeProof() {
			return chainCost + proofCost
		}
		return chainCost
	}
	switch request := request.(type) {
	case *cairnv1.GetBalancesRequest:
		return min(readCallCost+len(request.Chains)*balanceCost, maxReadCost)
	case *cairnv1.GetChainRequest:
		return readCallCost + estimateChainCost(request.Options)
	case *cairnv1.GetChainsRequest:
		return min(readCallCost+len(request.Chains)*estimateChainCost(request.Options), maxReadCost)
	default:
		return 0
	}
}

// admitRead returns once client may make request, or with an error that wraps budget.ErrExhausted.
func (t *readThrottle) admitRead(ctx context.Context, client string, request any) error {
	cost := estimateReadCost(request)
	if cost == 0 {
		return nil
	}
	if !t.limiter.AllowN(time.Now(), cost) {
		waiting := t.backlog.NewReservation(client)
		if err := waiting.ResizeOrWait(ctx, int64(cost), maxReadDelay); err != nil {
			return err
		}
		defer waiting.Release()
		if err := t.limiter.WaitN(ctx, cost); err != nil {
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node is short of CPU time for reads: %v", err)
		}
	}
	t.admittedCost.Add(int64(cost))
	return nil
}

// adjustRate sets the permitted rate after an interval of length elapsed in which the process has used cpuTime.
func (t *readThrottle) adjustRate(now time.Time, elapsed, cpuTime time.Duration) {
	admittedRate := float64(t.admittedCost.Swap(0)) / elapsed.Seconds()
	capacity := t.cores * microsecondsPerSecond
	limit := min(float64(t.limiter.Limit()), capacity) * readRateFactor
	if excessCores := cpuTime.Seconds()/elapsed.Seconds() - t.cores*maxBusyShare; excessCores > 0 {
		// The bound keeps one garbage collection from ending most reads.
		limit = max(admittedRate-excessCores*microsecondsPerSecond, admittedRate/readRateFactor/readRateFactor, capacity*minReadShare)
	}
	t.limiter.SetLimitAt(now, rate.Limit(limit))
}

// followCPUTime calls adjustRate until ctx ends.
func (t *readThrottle) followCPUTime(ctx context.Context, measureCPUTime func() time.Duration) {
	previousTime, previousCPUTime := time.Now(), measureCPUTime()
	for async.Sleep(ctx, throttleInterval) == nil {
		now, cpuTime := time.Now(), measureCPUTime()
		t.adjustRate(now, now.Sub(previousTime), cpuTime-previousCPUTime)
		previousTime, previousCPUTime = now, cpuTime
	}
}
