package historystore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

var errTooSlow = errors.New("the store is too slow for the start")

// limiterGroup is the state that the results of one LimitRequests share.
type limiterGroup struct {
	timeout     time.Duration
	mutex       sync.Mutex
	activeCount int
}

// requestLimiter drops one store after its first timeout.
type requestLimiter struct {
	group *limiterGroup
	// dropErr is the timeout. group.mutex guards it.
	dropErr error
}

// LimitRequests returns views of stores for a caller that can do without any of them. A store that needs longer
// than timeout for a listing or a small object fails every later listing and read at once. So does one that
// needs longer than requestTimeout for a segment, unless it is the last. Snapshots have no such limit.
func LimitRequests(stores []*Store, timeout time.Duration) []*Store {
	group, limited := &limiterGroup{timeout: timeout, activeCount: len(stores)}, make([]*Store, len(stores))
	for index, store := range stores {
		limited[index] = new(*store)
		limited[index].limiter = &requestLimiter{group: group}
	}
	return limited
}

// runLimited calls request within the limits of limiter, which may be nil.
func runLimited[T any](ctx context.Context, limiter *requestLimiter, isSegment bool, request func(context.Context) (T, error)) (zero T, _ error) {
	if limiter == nil {
		return request(ctx)
	}
	group := limiter.group
	group.mutex.Lock()
	dropErr, isLast, timeout := limiter.dropErr, group.activeCount == 1, group.timeout
	group.mutex.Unlock()
	if dropErr != nil {
		return zero, dropErr
	}
	if isSegment {
		timeout = requestTimeout
	}
	if !isSegment || !isLast {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errTooSlow)
		defer cancel()
	}
	value, err := request(ctx)
	if err == nil || !errors.Is(err, errStalled) && !errors.Is(context.Cause(ctx), errTooSlow) {
		return value, err
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if limiter.dropErr == nil {
		limiter.dropErr = fmt.Errorf("%w: a request has exceeded %v", errTooSlow, timeout)
		group.activeCount--
	}
	return zero, limiter.dropErr
}
