package nodepool

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Identity is equal for the nodes of one validator or archive. Each address without a key has its own.
type Identity struct {
	key     protocol.PublicKey
	address string
}

// Identity returns the Identity of the node.
func (n *Node) Identity() Identity {
	if n.Key.IsZero() {
		return Identity{address: n.Address}
	}
	return Identity{key: n.Key}
}

// denialTimeout is how long CallKeys waits for the last nodes after several have denied the permission.
const denialTimeout = time.Second

// CallKeys yields at most one answer for each Identity of candidates, so that a validator with several
// nodes counts once. It starts width calls at once, and one more after each failure, after each
// hedgeDelay without an answer, and whenever the caller needs more than the started ones.
//
// No single node's error ends it. If the candidates run out after a failure, the last Answer has
// an error, whose effect is never final. Once more than a third of the identities, and at least two, have denied
// the permission, it calls all the others, which may have a wider scope. Once all but a third of the validators have failed, it ends
// with the denial after denialTimeout, because a narrow scope must not wait for a paused node. CallKeys may reorder candidates.
func CallKeys[T any](ctx context.Context, candidates []*Endpoint, width int, hedgeDelay time.Duration,
	invoke func(context.Context, *Endpoint) (T, error),
) iter.Seq[Answer[T]] {
	return func(yield func(Answer[T]) bool) {
		type attempt struct {
			endpoint *Endpoint
			value    T
			err      error
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		attempts := make(chan attempt, len(candidates))
		running, answered := map[*Endpoint]bool{}, map[Identity]bool{}
		identities, validators, denied := map[Identity]bool{}, map[Identity]bool{}, map[Identity]bool{}
		for _, endpoint := range candidates {
			if identities[endpoint.Identity()] = true; !endpoint.Archive {
				validators[endpoint.Identity()] = true
			}
		}
		startCall := func() {
			for len(candidates) > 0 && answered[candidates[0].Identity()] {
				candidates = candidates[1:]
			}
			if len(candidates) == 0 {
				return
			}
			endpoint := candidates[0]
			candidates, running[endpoint] = candidates[1:], true
			calls.Go(func() {
				value, err := invoke(ctx, endpoint)
				attempts <- attempt{endpoint, value, err}
			})
		}
		for range width {
			startCall()
		}
		var failures []nodeFailure
		var denial error
		minorityCount := max(1, len(identities)/3)
		var denialDeadline <-chan time.Time
		for delay := hedgeDelay; len(running) > 0; {
			select {
			case <-time.After(delay):
				delay = min(2*delay, maxHedgeFactor*hedgeDelay)
				for endpoint := range running {
					endpoint.MarkFailed()
				}
				startCall()
			case <-denialDeadline:
				if len(attempts) > 0 { // They arrived while the caller processed an answer.
					denialDeadline = time.After(denialTimeout)
					continue
				}
				yield(Answer[T]{Err: denial})
				return
			case result := <-attempts:
				delete(running, result.endpoint)
				isCounted := result.err == nil && !answered[result.endpoint.Identity()]
				if result.err != nil {
					failures = append(failures, recordFailure(ctx, result.endpoint, result.err, candidates))
					if isPermissionDenied(cairnv1.ConvertError(result.err)) {
						if denied[result.endpoint.Identity()] = true; denial == nil && len(denied) > minorityCount {
							denial = failures[len(failures)-1].err
							for len(candidates) > 0 {
								startCall()
							}
						}
					}
				}
				if denial != nil && denialDeadline == nil && !isCounted && countUsableValidators(validators, running, answered) <= max(1, len(validators)/3) {
					denialDeadline = time.After(denialTimeout)
				}
				if isCounted {
					answered[result.endpoint.Identity()] = true
					if !yield(Answer[T]{Key: result.endpoint.Key, Value: result.value}) {
						return
					}
				}
				if !isCounted || len(answered) >= width {
					startCall()
				}
			}
		}
		switch {
		case denial != nil:
			yield(Answer[T]{Err: denial})
		case len(failures) > 0:
			yield(Answer[T]{Err: slices.MaxFunc(failures, func(a, b nodeFailure) int { return a.priority - b.priority }).err})
		case len(answered) == 0:
			yield(Answer[T]{Err: errNoCandidates})
		}
	}
}

// countUsableValidators counts those of validators that have answered or have a running call. Any number of archives may be paused.
func countUsableValidators(validators map[Identity]bool, running map[*Endpoint]bool, answered map[Identity]bool) int {
	usable := maps.Clone(answered)
	for endpoint := range running {
		usable[endpoint.Identity()] = true
	}
	maps.DeleteFunc(usable, func(identity Identity, _ bool) bool { return !validators[identity] })
	return len(usable)
}

// The priorities with which failures are reported, lowest first.
const (
	priorityConnection = iota
	priorityPruned
	// priorityArchiveConnection is higher because that archive may have what is pruned.
	priorityArchiveConnection
	priorityRefusal
)

type nodeFailure struct {
	err      error
	priority int
}

// recordFailure updates the health of endpoint and the order of the remaining candidates.
func recordFailure(ctx context.Context, endpoint *Endpoint, err error, remaining []*Endpoint) nodeFailure {
	cause, priority := cairnv1.ConvertError(err), priorityRefusal
	if cause.Effect == cairnv1.ErrorEffect_ERROR_EFFECT_FINAL {
		cause = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "unconfirmed answer: %v", cause)
	}
	switch {
	case cause.Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED:
		priority = priorityPruned
		PreferArchives(remaining)
	case cause.Reason == cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE && endpoint.Archive:
		priority = priorityArchiveConnection
	case cause.Reason == cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
		priority = priorityConnection
	}
	if cause.Retryable && ctx.Err() == nil {
		endpoint.MarkFailed()
	}
	return nodeFailure{endpoint.WrapError(cause), priority}
}
