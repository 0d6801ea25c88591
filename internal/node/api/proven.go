package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// historyProbeTimeout is how long a node may take to report that it has pruned the history of a stream.
const historyProbeTimeout = time.Second

// provenError is an answer in the form of an error, such as an expiry, whose proof the server has verified.
type provenError struct{ error }

func (e provenError) Unwrap() error { return e.error }

// errUnproven stands for an answer without a proof. It is not retryable, so it ends a search.
var errUnproven = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "the answer has no proof")

// proofSearch is a host's attempt to get from other validators and archives what it cannot answer itself.
// The client gets a proven answer or the host's own failure, and never the error of a source.
type proofSearch struct {
	server    *Server
	partition *partition
	sources   []*nodepool.Endpoint
	failure   *cairnv1.Error

	mutex sync.Mutex
	// unprovenSources have answered without a proof. The client can ask them itself.
	unprovenSources []*nodepool.Endpoint
	prunedSources   []*nodepool.Endpoint
	// hasRefusal reports that a source has given a retryable reason, and so may have the history.
	hasRefusal  bool
	provenError error
}

func newProofSearch(s *Server, p *partition, sources []*nodepool.Endpoint, failure *cairnv1.Error) *proofSearch {
	search := &proofSearch{server: s, partition: p, sources: sources, failure: failure}
	if search.isPruned() {
		nodepool.PreferArchives(sources)
	}
	return search
}

// isPruned reports whether the host has failed for lack of history.
func (s *proofSearch) isPruned() bool {
	return s.failure.Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED
}

// recordError returns the error that tells package nodepool how to continue after source has ended with err, which may be nil.
func (s *proofSearch) recordError(source *nodepool.Endpoint, err error) error {
	if err == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isProven := errors.AsType[provenError](err); isProven {
		s.provenError = err
		return errUnproven
	}
	// Only the reason counts, because a faulty source chooses the other fields freely.
	failure := cairnv1.NewError(cairnv1.ConvertError(err).Reason, "%s", truncateErrorMessage(err.Error()))
	switch {
	case failure.Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED:
		s.prunedSources = append(s.prunedSources, source)
		return failure
	case failure.Retryable:
		s.hasRefusal = s.hasRefusal || failure.Reason != cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
		return failure
	}
	// A faulty source must not hide a proof. But after f+1 such answers, another call is unlikely to find one.
	s.unprovenSources = append(s.unprovenSources, source)
	if len(s.unprovenSources) > s.server.config.Verifier.LatestEpoch().FaultLimit() {
		return errUnproven
	}
	return fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", failure))
}

// explainError returns the client's error for a search that has ended with err, which may be nil.
func (s *proofSearch) explainError(err error) error {
	switch {
	case err == nil:
		return nil
	case s.provenError != nil:
		return s.provenError
	case !s.isPruned():
		return s.failure
	case len(s.unprovenSources) > 0:
		return s.nameSources(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "its answer has no proof that this node could verify")
	case cairnv1.ConvertError(err).Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED && !s.hasRefusal:
		return s.failure
	default:
		return s.nameSources(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, err.Error())
	}
}

// nameSources returns a retryable error in place of ERROR_REASON_PRUNED, after which a client would skip the history.
func (s *proofSearch) nameSources(reason cairnv1.ErrorReason, cause string) error {
	others := slices.DeleteFunc(slices.Clone(s.sources), func(source *nodepool.Endpoint) bool {
		return slices.Contains(s.unprovenSources, source) || slices.Contains(s.prunedSources, source)
	})
	failure := cairnv1.NewError(reason, "%v; call another node, which may have it: %s", s.failure, cause)
	return copyWithOtherNodes(failure, slices.Concat(s.unprovenSources, others))
}

// callSources returns the first answer that fetchProof has verified.
func callSources[T any](ctx context.Context, search *proofSearch,
	fetchProof func(context.Context, *proofSearch, *nodepool.Endpoint) (T, error),
) (T, error) {
	value, err := nodepool.Call(ctx, search.sources, nodepool.ReadHedgeDelay, func(ctx context.Context, source *nodepool.Endpoint) (T, error) {
		value, err := fetchProof(ctx, search, source)
		return value, search.recordError(source, err)
	})
	return value, search.explainError(err)
}

// probeHistory returns the route.askOthers of a stream without a proof. It passes on no response. It only decides whether pruned
// history is lost, or names the first node on which the request of buildRequest gets a response that hasHistory accepts.
func probeHistory[Request, Response any](ctx context.Context, buildRequest func() *Request, method streamMethod[Request, Response],
	hasHistory func(*Response) bool,
) func(*proofSearch) error {
	probeSource := func(ctx context.Context, source *nodepool.Endpoint) error {
		ctx, cancel := context.WithTimeout(ctx, historyProbeTimeout)
		defer cancel()
		err := nodepool.Stream[Response]{
			Open: func(ctx context.Context, source *nodepool.Endpoint) (*connect.ServerStreamForClient[Response], error) {
				return method(source.Service, ctx, buildRequest())
			},
			Handle: func(response *Response) error {
				if hasHistory(response) {
					return errUnproven
				}
				return nil
			},
		}.Receive(ctx, []*nodepool.Endpoint{source})
		if err == nil || ctx.Err() != nil {
			return errUnproven
		}
		return err
	}
	return func(search *proofSearch) error {
		if !search.isPruned() {
			return search.failure
		}
		expectGrowingResponse(ctx)
		return runChargedForwarding(ctx, reserveStreamMessage, false, func(ctx context.Context) error {
			var err error
			for _, source := range search.sources {
				sourceErr := search.recordError(source, probeSource(ctx, source))
				if err == nil || cairnv1.ConvertError(sourceErr).Reason != cairnv1.ErrorReason_ERROR_REASON_PRUNED {
					err = sourceErr
				}
				if len(search.unprovenSources) > 0 || ctx.Err() != nil {
					break
				}
			}
			return search.explainError(err)
		})
	}
}
