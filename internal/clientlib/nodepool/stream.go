package nodepool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// streamIdleTimeout ends a history stream that carries neither a message nor progressBytes. A healthy node
// sends about one per second even when its partition is idle.
const streamIdleTimeout = 3 * time.Second

var errStreamIdle = fmt.Errorf("idle timeout: the stream received no data for %v", streamIdleTimeout)

// Stream is a server stream that can resume on any node.
type Stream[T any] struct {
	// Open starts the stream at the cursor that Handle last advanced to.
	Open func(context.Context, *Endpoint) (*connect.ServerStreamForClient[T], error)
	// Handle consumes one message. A retryable error moves on to the next node.
	Handle func(*T) error
	// CheckError, if not nil, replaces the result of each node's stream.
	CheckError func(*Endpoint, error) error
}

// Receive reads the stream to its end, trying each candidate once. It moves on
// when a node fails, is silent, or has pruned the cursor. The error is
// ERROR_REASON_PRUNED only if no candidate can still have the cursor. It may reorder
// candidates.
func (s Stream[T]) Receive(ctx context.Context, candidates []*Endpoint) error {
	var pruned, transient error
	for index, endpoint := range candidates {
		err := s.receiveFrom(ctx, endpoint)
		if s.CheckError != nil {
			err = s.CheckError(endpoint, err)
		}
		switch cause := cairnv1.ConvertError(err); {
		case cause == nil:
			return nil
		case cause.Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED:
			pruned = endpoint.WrapError(cause)
			PreferArchives(candidates[index+1:])
		case !allowsFailover(cause) || ctx.Err() != nil:
			return endpoint.WrapError(cause)
		case errors.Is(err, ErrUnconfirmed) || isPermissionDenied(cause):
			transient = endpoint.WrapError(cause)
		default:
			endpoint.MarkFailed()
			transient = endpoint.WrapError(cause)
		}
	}
	switch {
	case transient != nil:
		return transient
	case pruned != nil:
		return pruned
	default:
		return errNoCandidates
	}
}

func (s Stream[T]) receiveFrom(ctx context.Context, endpoint *Endpoint) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(streamIdleTimeout, func() { cancel(errStreamIdle) })
	defer watchdog.Stop()
	explainError := func(err error) error {
		if err != nil && errors.Is(context.Cause(ctx), errStreamIdle) {
			return errStreamIdle
		}
		return err
	}
	stream, err := s.Open(WithProgress(ctx, func() { watchdog.Reset(streamIdleTimeout) }), endpoint)
	if err != nil {
		return explainError(err)
	}
	defer func() {
		cancel(nil) // Close would otherwise wait for the end of the stream.
		_ = stream.Close()
	}()
	for stream.Receive() {
		watchdog.Stop()
		if err := s.Handle(stream.Msg()); err != nil {
			return err
		}
		watchdog.Reset(streamIdleTimeout)
	}
	return explainError(stream.Err())
}
