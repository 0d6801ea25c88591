// Package async holds the cancellable waits and the channel signal that goroutines
// outside an event loop share. It imports no other package of the module.
package async

import (
	"context"
	"time"
)

// Sleep returns after delay or when ctx ends, with the error of ctx.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}

// PollUntil calls isDone immediately and then after each interval, until it returns
// true or an error. If ctx ends first, PollUntil returns the cause.
func PollUntil(ctx context.Context, interval time.Duration, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if Sleep(ctx, interval) != nil {
			return context.Cause(ctx)
		}
	}
}

// SendSignal sends on channel without blocking. With a capacity of 1, signals that
// the receiver has not yet taken coalesce.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
