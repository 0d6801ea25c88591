package api

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// submission is an operation on its way to a replica.
type submission struct {
	request   *cairnv1.Submission
	operation *protocol.Operation
	// deliver receives the result exactly once, possibly on a replica's loop.
	deliver func(*cairnv1.SubmitResult)
	// hasLocalResult lets only the first of the replica's result and an interruption take effect.
	hasLocalResult atomic.Bool
	// deferredRefusals, if not nil, receives the submission if the local state refuses it.
	deferredRefusals *itemQueue[*submission]
	// refusal is why the submission is in such a queue.
	refusal *cairnv1.Error
	// waivedRefusal is what a new payment would have got instead of this repeat. It replaces any other permanent
	// refusal, so that a caller without the chain's signature does not learn which idempotency keys are in use.
	waivedRefusal atomic.Pointer[cairnv1.Error]
}

func (s *submission) fail(failure *cairnv1.Error) {
	if waived := s.waivedRefusal.Load(); waived != nil && !failure.Retryable && failure.Effect == cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED {
		failure = waived
	}
	if s.deferredRefusals != nil && dependsOnState(failure) {
		s.deferredRefusals.addItem(&submission{request: s.request, operation: s.operation, deliver: s.deliver, refusal: failure})
		return
	}
	s.deliver(&cairnv1.SubmitResult{Error: failure})
}

// Submit implements cairnv1.CairnServiceHandler.
func (s *Server) Submit(ctx context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	results, err := collectResults(ctx, s, len(request.Submissions), func(done func(int, *cairnv1.SubmitResult)) {
		s.startSubmissions(ctx, request.Submissions, request.Routing, done)
	})
	if err != nil {
		return nil, err
	}
	if request.IncludeProofs {
		s.attachProofs(ctx, request, results)
	}
	return &cairnv1.SubmitResponse{Results: results}, nil
}

// collectResults admits a unary call with count items, and waits until start has
// reported a result for each.
func collectResults[T any](ctx context.Context, s *Server, count int, start func(done func(index int, result T))) ([]T, error) {
	if err := checkItemCount(count); err != nil {
		return nil, err
	}
	if failure := s.limiter.admitOperations(getPeerAddress(ctx), time.Now(), count); failure != nil {
		return nil, failure
	}
	results := make([]T, count)
	completions := make(chan struct{}, count)
	start(func(index int, result T) {
		results[index] = result
		completions <- struct{}{}
	})
	for range count {
		select {
		case <-completions:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
}

// startSubmissions returns without blocking, and calls done once for each request.
func (s *Server) startSubmissions(ctx context.Context, requests []*cairnv1.Submission, routing cairnv1.Routing,
	done func(index int, result *cairnv1.SubmitResult),
) {
	submissions := make([]*submission, 0, len(requests))
	legCount := 0
	for index, request := range requests {
		operation, err := decodeSubmission(request)
		finish := func(result *cairnv1.SubmitResult) {
			if result.Error != nil && operation != nil {
				to := destination{partition: s.network.PartitionOf(operation.Chain), routing: routing, submission: true}
				result.Error = s.addOtherNodes(to, result.Error)
			}
			result.Tag = request.Tag
			done(index, result)
		}
		waitsForCredits := err == nil && request.Wait == cairnv1.Wait_WAIT_CREDITED && operation.Kind.CanPay()
		if waitsForCredits {
			if legCount += max(len(operation.Legs), 1); legCount > maxRequestLegs {
				err = fmt.Errorf("request waits for the credits of more than %d legs", maxRequestLegs)
			}
		}
		if err != nil {
			finish(&cairnv1.SubmitResult{Error: newRequestError("submission %d: %v", index, err)})
			continue
		}
		entry := &submission{request: request, operation: operation, deliver: finish}
		if waitsForCredits {
			// This node waits for the credits even if it forwards the submission.
			request.Wait, request.IncludePayout = cairnv1.Wait_WAIT_SENT, operation.Kind.HasPayout()
			entry.deliver = func(result *cairnv1.SubmitResult) { s.waitForLegs(ctx, operation, routing, result, finish) }
		}
		submissions = append(submissions, entry)
	}
	for id, group := range groupByPartition(s.network, submissions, func(entry *submission) protocol.ChainID { return entry.operation.Chain }) {
		to := destination{partition: id, routing: routing, submission: true}
		p, err := s.findPartition(to)
		if err == nil {
			err = p.checkServing()
		}
		if err == nil {
			s.deferRefusals(ctx, p, group)
			s.admitSubmissions(ctx, p, group, func(admitted []*submission) { s.submitLocally(ctx, p, admitted) })
		} else {
			s.forwardSubmissions(ctx, to, group, convertError(err))
		}
	}
}

func decodeSubmission(request *cairnv1.Submission) (*protocol.Operation, error) {
	if (request.Operation == nil) == (len(request.EncodedOperation) == 0) {
		return nil, errors.New("exactly one of operation and encoded_operation must be set")
	}
	if request.Operation != nil {
		return apiconv.ParseOperation(request.Operation)
	}
	return codec.Decode[protocol.Operation](request.EncodedOperation)
}

// submitLocally hands submissions to the replica.
func (s *Server) submitLocally(ctx context.Context, p *partition, submissions []*submission) {
	if len(submissions) == 0 {
		return // Only the last result stops the watch below, which retains ctx.
	}
	operations := make([]*protocol.Operation, len(submissions))
	for index, entry := range submissions {
		operations[index] = entry.operation
	}
	weakMatches, payouts := s.newWeakMatchQueue(ctx, p), s.newPayoutQueue(ctx, p)
	handleResult := func(entry *submission, result replica.Result) {
		if entry.hasLocalResult.Swap(true) {
			return
		}
		if result.Err == nil {
			p.floor.raiseTo(uint64(result.Outcome.BatchHeight))
			switch {
			case result.MayConflict:
				weakMatches.addItem(executedSubmission{entry, result})
			case entry.needsPayout(result):
				payouts.addItem(executedSubmission{entry, result})
			default:
				entry.deliver(describeOutcome(result))
			}
			return
		}
		entry.fail(convertError(result.Err))
	}
	// The replica keeps an interrupted operation, which may still execute.
	interruption := p.watchInterruption()
	stopWatching := context.AfterFunc(interruption, func() {
		for _, entry := range submissions {
			handleResult(entry, replica.Result{Err: context.Cause(interruption)})
		}
	})
	resultCount := 0 // Only the replica's loop uses it.
	p.replica.Submit(operations, func(index int, result replica.Result) {
		handleResult(submissions[index], result)
		resultCount++
		if resultCount == len(submissions) {
			stopWatching()
		}
	})
}

func describeOutcome(result replica.Result) *cairnv1.SubmitResult {
	described := apiconv.DescribeOutcome(result.Outcome.Result, result.Outcome.FirstID)
	described.BlockHeight, described.BatchHeight = uint64(result.Outcome.BlockHeight), uint64(result.Outcome.BatchHeight)
	described.RetryHint = result.Repeated || described.FirstId != ""
	return described
}

// forwardSubmissions sends submissions to the validator's host in the background, or fails
// them with localFailure if that is this node. It refuses those of stopped chains.
func (s *Server) forwardSubmissions(ctx context.Context, to destination, submissions []*submission, localFailure *cairnv1.Error) {
	s.startTask(func() {
		request := &cairnv1.SubmitRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
		var forwarded []*submission
		for _, entry := range submissions {
			if err := s.checkChainNotStopped(entry.operation.Chain); err != nil {
				entry.fail(convertError(err))
			} else {
				forwarded, request.Submissions = append(forwarded, entry), append(request.Submissions, entry.request)
			}
		}
		if submissions = forwarded; len(submissions) == 0 {
			return
		}
		var attemptCount atomic.Int32
		results, failure := forwardItems(ctx, s, to, len(submissions), localFailure,
			func(ctx context.Context, endpoint *nodepool.Endpoint) ([]*cairnv1.SubmitResult, error) {
				attemptCount.Add(1)
				response, err := endpoint.Service.Submit(ctx, request)
				return response.GetResults(), err
			})
		for index, entry := range submissions {
			result := &cairnv1.SubmitResult{Error: failure}
			if failure == nil {
				result = results[index]
			}
			if attemptCount.Load() > 1 {
				result.Error = result.Error.AssumeEarlierAttempt()
			}
			entry.deliver(result)
		}
	})
}

// waitForLegs adds the credits of a sent transfer to result, and then calls done. ROUTING_LOCAL selects
// only the node that admits the transfer: clients send it to the payer's host, wherever the recipients are.
func (s *Server) waitForLegs(ctx context.Context, operation *protocol.Operation, routing cairnv1.Routing, result *cairnv1.SubmitResult,
	done func(*cairnv1.SubmitResult),
) {
	if routing == cairnv1.Routing_ROUTING_LOCAL {
		routing = cairnv1.Routing_ROUTING_UNSPECIFIED
	}
	transfer := apiconv.FindTransfer(operation, result)
	if result.Status != cairnv1.Status_STATUS_SENT || len(transfer.Legs) == 0 {
		done(result)
		return
	}
	queries := make([]*cairnv1.CreditQuery, len(transfer.Legs))
	for leg := range queries {
		queries[leg] = apiconv.BuildCreditQuery(transfer, leg, protocol.BatchHeight(result.BatchHeight))
		queries[leg].Tag, queries[leg].Retry = uint64(leg), result.RetryHint
	}
	result.Credits = make([]*cairnv1.CreditResult, len(queries))
	var answerCount atomic.Int64
	s.startWaiters(ctx, queries, routing, true, func(leg int, credit *cairnv1.CreditResult) {
		result.Credits[leg] = credit
		if answerCount.Add(1) == int64(len(queries)) {
			result.Status, result.Error = apiconv.CombineCredits(result.Credits)
			done(result)
		}
	})
}
