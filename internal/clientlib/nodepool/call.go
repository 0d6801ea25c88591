package nodepool

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Hedge delays for Call.
const (
	// ReadHedgeDelay suits calls that a healthy node answers immediately.
	ReadHedgeDelay = 250 * time.Millisecond
	// WaitHedgeDelay suits calls that wait for a certificate.
	WaitHedgeDelay = time.Second
	// maxHedgeFactor caps the growth of the hedge delay.
	maxHedgeFactor = 8
)

var errNoCandidates = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "no eligible node hosts the partition")

// ErrUnconfirmed marks the error of a healthy node whose answer counts only if more nodes give it.
var ErrUnconfirmed = errors.New("unconfirmed answer")

// Call returns the first success or non-retryable error that invoke gets from
// candidates, which it may reorder. It starts the next candidate when one fails or
// has pruned the data or, without cancelling the earlier ones, when none has answered
// for hedgeDelay. So a paused node costs hedgeDelay, and a slow answer is never
// discarded. The delay doubles each time to bound the extra load. Every error wraps
// a *cairnv1.Error. Each ErrUnconfirmed starts two candidates, so n answers take log n round trips.
// So does a denied permission, which is final once more than a third of the validators among candidates have denied it.
func Call[T any](ctx context.Context, candidates []*Endpoint, hedgeDelay time.Duration,
	invoke func(context.Context, *Endpoint) (T, error),
) (T, error) {
	return callHedged(ctx, candidates, hedgeDelay, 1, invoke)
}

// CallWidely is Call for a cheap request to candidates of which most may be silent. Each hedge starts twice as many as the one before.
func CallWidely[T any](ctx context.Context, candidates []*Endpoint, hedgeDelay time.Duration,
	invoke func(context.Context, *Endpoint) (T, error),
) (T, error) {
	return callHedged(ctx, candidates, hedgeDelay, 2, invoke)
}

func callHedged[T any](ctx context.Context, candidates []*Endpoint, hedgeDelay time.Duration, widthFactor int,
	invoke func(context.Context, *Endpoint) (T, error),
) (T, error) {
	type answer struct {
		index int
		value T
		err   error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var (
		answers              = make(chan answer, len(candidates))
		answered             = make([]bool, len(candidates))
		delay                = hedgeDelay
		failure        error = errNoCandidates
		archiveFailure error
		zero           T
	)
	started, width, denialCount := 0, 1, 0
	startCall := func() {
		if index := started; index < len(candidates) {
			started++
			attempts.Go(func() {
				value, err := invoke(ctx, candidates[index])
				answers <- answer{index, value, err}
			})
		}
	}
	for finished := 0; finished < len(candidates); {
		startCall()
		select {
		case <-time.After(delay):
			delay = min(2*delay, maxHedgeFactor*hedgeDelay)
			for range width - 1 {
				startCall()
			}
			width = min(widthFactor*width, len(candidates))
		case result := <-answers:
			finished++
			answered[result.index] = true
			if result.err == nil {
				for index, slower := range candidates[:result.index] {
					if !answered[index] {
						slower.MarkFailed()
					}
				}
				return result.value, nil
			}
			endpoint, cause := candidates[result.index], cairnv1.ConvertError(result.err)
			// A node's own refusal says more than another node's connection failure.
			if finished == 1 || cause.Reason != cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE {
				failure = endpoint.WrapError(cause)
			}
			if cause.Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED {
				PreferArchives(candidates[started:])
				continue
			}
			if !allowsFailover(cause) || ctx.Err() != nil {
				return zero, failure
			}
			// That is the usual answer to a narrow scope, so it must not wait for every node. Any number of archives may be faulty.
			if isPermissionDenied(cause) && !endpoint.Archive {
				if denialCount++; 3*denialCount > countValidators(candidates) {
					return zero, failure
				}
			}
			if errors.Is(result.err, ErrUnconfirmed) || isPermissionDenied(cause) {
				startCall()
				continue
			}
			endpoint.MarkFailed()
			if endpoint.Archive {
				archiveFailure = endpoint.WrapError(cause)
			}
		}
	}
	if archiveFailure != nil && cairnv1.ConvertError(failure).Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED {
		return zero, archiveFailure // That archive may have the data, so a retry can succeed.
	}
	return zero, failure
}

func countValidators(candidates []*Endpoint) (count int) {
	for _, endpoint := range candidates {
		if !endpoint.Archive {
			count++
		}
	}
	return count
}

// Answer is the Value from a node with Key, or the error of a Call.
type Answer[T any] struct {
	Key   protocol.PublicKey
	Value T
	Err   error
}

// WrapError converts err to a *cairnv1.Error and prefixes the node's name and address.
func (e *Endpoint) WrapError(err error) error {
	return fmt.Errorf("%s at %s: %w", e.Name, e.Address, cairnv1.ConvertError(err))
}
