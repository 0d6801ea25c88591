package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// WaitCredits implements cairnv1.CairnServiceHandler.
func (s *Server) WaitCredits(ctx context.Context, request *cairnv1.WaitCreditsRequest) (*cairnv1.WaitCreditsResponse, error) {
	// The credit of an old payment has left the index, so waiting for it there only delays
	// the answer. Forwarded queries are exempt: under overload, all of them are old.
	indexedFrom := protocol.NewTimestamp(time.Now().Add(-creditRetention))
	for _, query := range request.Queries {
		if request.Routing != cairnv1.Routing_ROUTING_LOCAL && len(query.OperationId) == len(protocol.OperationID{}) {
			query.Retry = query.Retry || protocol.OperationID(query.OperationId).Timestamp() < indexedFrom
		}
	}
	results, err := collectResults(ctx, s, len(request.Queries), func(done func(int, *cairnv1.CreditResult)) {
		s.startCreditQueries(ctx, request.Queries, request.Routing, done)
	})
	return &cairnv1.WaitCreditsResponse{Results: results}, err
}

// startCreditQueries hands each query to a node that hosts its recipient. It
// returns without blocking, and calls done once for each query.
func (s *Server) startCreditQueries(ctx context.Context, queries []*cairnv1.CreditQuery, routing cairnv1.Routing,
	done func(index int, result *cairnv1.CreditResult),
) {
	s.startWaiters(ctx, queries, routing, false, func(index int, result *cairnv1.CreditResult) {
		if result.Error != nil {
			result.Error = s.addOtherNodes(s.locateChain(queries[index].Recipient, routing), result.Error)
		}
		done(index, result)
	})
}

// startWaiters is startCreditQueries with the value of creditWaiter.isSent.
func (s *Server) startWaiters(ctx context.Context, queries []*cairnv1.CreditQuery, routing cairnv1.Routing, isSent bool,
	done func(index int, result *cairnv1.CreditResult),
) {
	waiters := make([]*creditWaiter, 0, len(queries))
	for index, query := range queries {
		waiter := &creditWaiter{ctx: ctx, query: query, index: index, done: done, isSent: isSent}
		if size := len(query.OperationId); size != len(protocol.OperationID{}) {
			waiter.resolve(&cairnv1.CreditResult{Error: newRequestError("query %d: operation_id has %d bytes, expected 16", index, size)})
			continue
		}
		waiters = append(waiters, waiter)
	}
	for id, group := range groupByPartition(s.network, waiters, func(w *creditWaiter) protocol.ChainID { return protocol.ChainID(w.query.Recipient) }) {
		to := destination{partition: id, routing: routing}
		p, err := s.findPartition(to)
		if err == nil {
			err = p.checkServing()
		}
		if err == nil {
			s.waitLocally(ctx, p, queries, group)
		} else {
			failure := convertError(err)
			s.startTask(func() { s.forwardCreditQueries(ctx, to, group, failure) })
		}
	}
}

// waitLocally hands waiters, which share one callback, to the tracker of p. Each of its results passes
// the check of the recipient here (P2, P3).
func (s *Server) waitLocally(ctx context.Context, p *partition, queries []*cairnv1.CreditQuery, waiters []*creditWaiter) {
	done := waiters[0].done
	// The tracker keeps the waiters of a canceled call until its next pass, so they have their own budget.
	reservation := s.budgets.creditWaiters.NewReservation(getClient(ctx))
	if err := reservation.Resize(int64(len(waiters))); err != nil {
		failure := convertError(err)
		for _, waiter := range waiters {
			waiter.resolve(&cairnv1.CreditResult{Error: failure})
		}
		return
	}
	var resultCount atomic.Int64
	waiterCount := int64(len(waiters))
	checkResult := func(index int, result *cairnv1.CreditResult) {
		if resultCount.Add(1) == waiterCount {
			reservation.Release()
		}
		if err := p.replica.CheckChain(protocol.ChainID(queries[index].Recipient)); err != nil {
			result = &cairnv1.CreditResult{Tag: result.Tag, Error: convertError(err)}
		}
		p.floor.raiseTo(result.BatchHeight)
		done(index, result)
	}
	for _, waiter := range waiters {
		waiter.done = checkResult
	}
	p.credits.addWaiters(waiters, time.Now())
}

// forwardCreditQueries sends waiters to the validator's host, or fails them with localFailure if that is this node.
func (s *Server) forwardCreditQueries(ctx context.Context, to destination, waiters []*creditWaiter, localFailure *cairnv1.Error) {
	request := &cairnv1.WaitCreditsRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	for _, waiter := range waiters {
		request.Queries = append(request.Queries, waiter.query)
	}
	forwardContext, cancel := context.WithCancel(ctx)
	var tracing sync.WaitGroup
	if waiters[0].isSent && waiters[0].query.Retry {
		tracing.Go(func() {
			s.traceOverdueCredits(forwardContext, slices.Clone(waiters))
			cancel()
		})
	}
	results, failure := forwardItems(forwardContext, s, to, len(waiters), localFailure,
		func(ctx context.Context, endpoint *nodepool.Endpoint) ([]*cairnv1.CreditResult, error) {
			response, err := endpoint.Service.WaitCredits(ctx, request)
			return response.GetResults(), err
		})
	cancel()
	tracing.Wait()
	var pruned, unavailable []*creditWaiter
	var refusals []*cairnv1.CreditResult
	for index, waiter := range waiters {
		result := &cairnv1.CreditResult{Error: failure}
		if failure == nil {
			result = results[index]
		} else if err := s.checkChainNotStopped(protocol.ChainID(waiter.query.Recipient)); err != nil {
			result.Error = convertError(err)
		}
		switch reason := result.Error.GetReason(); {
		case waiter.isResolved():
		case waiter.isSent && reason == cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN:
			pruned = append(pruned, waiter)
		case waiter.isSent && reason == cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE && ctx.Err() == nil:
			unavailable, refusals = append(unavailable, waiter), append(refusals, result)
		default:
			waiter.resolve(result)
		}
	}
	// An archive that is down may have the blocks. So unless one trace finds the credit, the caller must retry.
	s.resolveSettledCredits(unavailable)
	for index, waiter := range unavailable {
		waiter.resolve(refusals[index])
	}
	s.traceSentCredits(ctx, pruned)
}

// traceOverdueCredits answers waiters from state while their forwarded call searches history, which may wait
// for a paused node. It returns when ctx ends or all are resolved. It modifies waiters, which must have isSent.
func (s *Server) traceOverdueCredits(ctx context.Context, waiters []*creditWaiter) {
	for len(waiters) > 0 && async.Sleep(ctx, historySearchTimeout) == nil {
		s.resolveSettledCredits(waiters)
		waiters = slices.DeleteFunc(waiters, (*creditWaiter).isResolved)
	}
}

// resolveSettledCredits answers those of waiters whose credit or refund one trace finds.
func (s *Server) resolveSettledCredits(waiters []*creditWaiter) {
	creditTracer{s.network.OperationTTL, s.lookUpChannels}.traceCredits(waiters, func(waiter *creditWaiter, result *cairnv1.CreditResult) {
		if result.Error == nil && !waiter.progress.isIndirect {
			resolveTracedCredit(waiter, result)
		}
	})
}

func resolveTracedCredit(waiter *creditWaiter, result *cairnv1.CreditResult) {
	if waiter.progress.isIndirect {
		result = &cairnv1.CreditResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"this validator cannot read a chain on the route of leg %d", waiter.query.Leg)}
	}
	result.BatchHeight = 0 // It is that of the lookup, and not of the credit's block.
	waiter.resolve(result)
}

// traceSentCredits answers waiters from channel sequence numbers. The node that hosts their
// recipient cannot do that, because only this node has seen that their operations were executed.
func (s *Server) traceSentCredits(ctx context.Context, waiters []*creditWaiter) {
	tracer := creditTracer{s.network.OperationTTL, s.lookUpChannels}
	for {
		tracer.traceCredits(waiters, resolveTracedCredit)
		if waiters = slices.DeleteFunc(waiters, (*creditWaiter).isResolved); len(waiters) == 0 {
			return
		}
		if err := cmp.Or(s.ctx.Err(), async.Sleep(ctx, traceInterval)); err != nil {
			for _, waiter := range waiters {
				waiter.resolve(&cairnv1.CreditResult{Error: convertError(err)})
			}
			return
		}
	}
}
