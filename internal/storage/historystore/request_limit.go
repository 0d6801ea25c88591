package historystore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var errTooSlow = errors.New("the store is too slow for the start")

// limiterGroup is the state that the results of one LimitRequests share.
type limiterGroup struct {
	timeout     time.Duration
	storeCount  int
	mutex       sync.Mutex
	activeCount int
}

// requestLimiter drops one store after its first timeout.
type requestLimiter struct {
	group *limiterGroup
	// dropErr is the timeout. group.mutex guards it.
	dropErr error
	// isSegmentSlow reports that dropErr is from a segment, so the listings may be fast. group.mutex guards it.
	isSegmentSlow bool
}

// LimitRequests returns views of stores for a caller that can do without any of them. A store that needs longer
// than timeout for a listing or a small object fails every later listing and read at once. So does one that
// needs longer than requestTimeout for a segment, unless it is the last. Snapshots have no such limit.
func LimitRequests(stores []*Store, timeout time.Duration) []*Store {
	group, limited := &limiterGroup{timeout: timeout, storeCount: len(stores), activeCount: len(stores)}, make([]*Store, len(stores))
	for index, store := range stores {
		limited[index] = new(*store)
		limited[index].limiter = &requestLimiter{group: group}
	}
	return limited
}

// reopenAfterSlowSegment returns s, unless a slow segment has dropped it. It then returns a view that limits everything but segments.
func (s *Store) reopenAfterSlowSegment() *Store {
	if s.limiter == nil {
		return s
	}
	s.limiter.group.mutex.Lock()
	defer s.limiter.group.mutex.Unlock()
	if !s.limiter.isSegmentSlow {
		return s
	}
	return LimitRequests([]*Store{s}, s.limiter.group.timeout)[0]
}

// findSlowLastSegment reads the last segment of a store that a slow segment has dropped, if
// no store in use lists its last batch. After the loss of every disk, no peer has that batch either.
func findSlowLastSegment(ctx context.Context, stores []*Store, slow *Store, partition protocol.PartitionID) (*Segment, error) {
	reopened := slow.reopenAfterSlowSegment()
	if reopened == slow {
		return nil, nil
	}
	var lastHeight protocol.BatchHeight
	err := reopened.visitSegmentsBackward(ctx, partition, func(heights protocol.BatchRange) bool {
		lastHeight = heights.Last
		return false
	})
	if err != nil || lastHeight == 0 {
		return nil, err
	}
	for _, other := range stores {
		if other.reopenAfterSlowSegment() != other {
			continue
		}
		if isListed, _ := other.HasSegmentAfter(ctx, partition, lastHeight-1); isListed {
			return nil, nil
		}
	}
	return FindLastSegment(ctx, []*Store{reopened}, partition)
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
		limiter.isSegmentSlow = isSegment
		group.activeCount--
	}
	return zero, limiter.dropErr
}
