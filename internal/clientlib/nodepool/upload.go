package nodepool

import (
	"context"
	"sync"
	"time"
)

// LimitUploads wraps invoke for one hedged call with a large request, whose copies may share a slow link. Socket buffers hide
// their progress. So only limit calls start, and one more for each failure, until twice the time of the first answer has passed.
// limit must exceed the number of nodes that may be silent.
func LimitUploads[T any](limit int, invoke func(context.Context, *Endpoint) (T, error)) func(context.Context, *Endpoint) (T, error) {
	startedAt, slots, unlimited := time.Now(), make(chan struct{}, limit), make(chan struct{})
	scheduleRelease := sync.OnceFunc(func() { time.AfterFunc(time.Since(startedAt), func() { close(unlimited) }) })
	return func(ctx context.Context, endpoint *Endpoint) (value T, err error) {
		select {
		case slots <- struct{}{}:
		case <-unlimited:
			return invoke(ctx, endpoint)
		case <-ctx.Done():
			return value, ctx.Err()
		}
		if value, err = invoke(ctx, endpoint); err == nil {
			scheduleRelease()
		} else {
			<-slots
		}
		return value, err
	}
}
