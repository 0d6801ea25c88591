package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A denial is a non-retryable answer without a proof, such as "expired", "not found" or "unknown chain".
// The server passes one on only from its own validator, or from f+1 members of the current committee.

// denialCounter counts the denials that one forwarded read receives. It is safe for concurrent use.
type denialCounter struct {
	server    *Server
	partition protocol.PartitionID

	mutex sync.Mutex
	keys  map[denialKind][]protocol.PublicKey
	// unconfirmed is the latest denial that was not passed on.
	unconfirmed error
}

type denialKind struct {
	reason    cairnv1.ErrorReason
	isNoBlock bool
}

func (s *Server) newDenialCounter(id protocol.PartitionID) *denialCounter {
	return &denialCounter{server: s, partition: id, keys: map[denialKind][]protocol.PublicKey{}}
}

// checkError returns the error that stands for err, with which endpoint has answered and which may be nil.
// For a denial, that is nodepool.ErrUnconfirmed until enough members have given it.
func (c *denialCounter) checkError(endpoint *nodepool.Endpoint, err error) error {
	s := c.server
	if err == nil || endpoint.Key == s.config.Self.Key {
		return err
	}
	failure := reclassifyError(cairnv1.ConvertError(err))
	if failure.Retryable || isNodeFailure(failure) || failure.Reason == cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED {
		return failure
	}
	kind := denialKind{failure.Reason, isNoBlock(err)}
	c.mutex.Lock()
	keys := append(slices.Clone(c.keys[kind]), endpoint.Key)
	c.keys[kind], c.unconfirmed = keys, endpoint.WrapError(failure)
	c.mutex.Unlock()
	committee, syncErr := s.fetchCommittee(c.partition)
	if count := countMembers(committee, keys); syncErr != nil || count <= committee.FaultLimit() {
		return errors.Join(fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"%d nodes answer %v, expected f+1 members of the current committee", len(keys), failure.Reason)), syncErr)
	}
	if kind.isNoBlock {
		return errNoBlock
	}
	// An expiry or a deleted record shows a later state, without naming its height.
	if failure.Reason == cairnv1.ErrorReason_ERROR_REASON_EXPIRED || failure.Reason == cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND {
		if err := s.acknowledgeLatestHeight(c.partition, endpoint); err != nil {
			return err
		}
	}
	return failure
}

// explainError returns the error of a read whose candidates have ended with err, which may be nil.
func (c *denialCounter) explainError(err error) error {
	if c.unconfirmed == nil || cairnv1.ConvertError(err).GetReason() != cairnv1.ErrorReason_ERROR_REASON_PRUNED {
		return err
	}
	if cairnv1.ConvertError(c.unconfirmed).Reason == cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST {
		return c.unconfirmed // It claims nothing about the ledger, and no other node can answer.
	}
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "too few members have the history to confirm an answer: %v", c.unconfirmed)
}

// reclassifyError returns another node's failure with the effect and the retry advice that its reason implies.
func reclassifyError(failure *cairnv1.Error) *cairnv1.Error {
	classified := cairnv1.NewError(failure.Reason, "%s", failure.Message)
	classified.FirstAvailableBatchHeight = failure.FirstAvailableBatchHeight
	return classified
}

// forwardRead is nodepool.Call for an answer that the server passes on to a client.
func forwardRead[T any](ctx context.Context, s *Server, id protocol.PartitionID, candidates []*nodepool.Endpoint, hedgeDelay time.Duration,
	invoke func(context.Context, *nodepool.Endpoint) (T, error),
) (zero T, _ error) {
	denials := s.newDenialCounter(id)
	value, err := nodepool.Call(ctx, candidates, hedgeDelay, func(ctx context.Context, endpoint *nodepool.Endpoint) (T, error) {
		value, err := invoke(ctx, endpoint)
		return value, denials.checkError(endpoint, err)
	})
	if !isNodeFailure(cairnv1.ConvertError(err)) {
		if err := s.publishFloor(ctx, id); err != nil {
			return zero, err
		}
	}
	return value, denials.explainError(err)
}

// confirmItems reports for each of count items whether f+1 current members agree with it. compare
// asks one member about all items. source, which may be zero, is the key of a node that has already agreed.
func (s *Server) confirmItems(ctx context.Context, to destination, source protocol.PublicKey, count int, hedgeDelay time.Duration,
	compare func(context.Context, *nodepool.Endpoint) ([]bool, error),
) []bool {
	committee, err := s.fetchCommittee(to.partition)
	requiredCount := committee.FaultLimit() + 1 - countMembers(committee, []protocol.PublicKey{source})
	isConfirmed := slices.Repeat([]bool{err == nil && requiredCount == 0}, count)
	if err != nil || requiredCount == 0 {
		return isConfirmed
	}
	agreementCounts := make([]int, count)
	for answer := range nodepool.CallKeys(ctx, s.listOtherMembers(to, source), requiredCount, hedgeDelay, compare) {
		for index, agrees := range answer.Value {
			if agrees {
				agreementCounts[index]++
				isConfirmed[index] = agreementCounts[index] >= requiredCount
			}
		}
		if !slices.Contains(isConfirmed, false) {
			break
		}
	}
	return isConfirmed
}

// listOtherMembers returns the candidates that belong to a member other than source.
func (s *Server) listOtherMembers(to destination, source protocol.PublicKey) []*nodepool.Endpoint {
	return slices.DeleteFunc(s.listCandidates(to), func(other *nodepool.Endpoint) bool { return other.Key == source || !s.isMember(other.Key) })
}
