package api

import (
	"context"
	"time"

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
	waiters := make([]*creditWaiter, 0, len(queries))
	for index, query := range queries {
		waiter := &creditWaiter{ctx: ctx, query: query, index: index, done: done}
		if size := len(query.OperationId); size != len(protocol.OperationID{}) {
			waiter.resolve(&cairnv1.CreditResult{Error: newRequestError("query %d: operation_id has %d bytes, expected 16", index, size)})
			continue
		}
		waiters = append(waiters, waiter)
	}
	for id, group := range groupByPartition(s.network, waiters, func(w *creditWaiter) protocol.ChainID { return protocol.ChainID(w.query.Recipient) }) {
		to := destination{partition: id, routing: routing}
		if p, err := s.findPartition(to); err == nil {
			p.credits.addWaiters(group, time.Now())
		} else {
			s.startTask(func() { s.forwardCreditQueries(ctx, to, group, convertError(err)) })
		}
	}
}

func (s *Server) forwardCreditQueries(ctx context.Context, to destination, waiters []*creditWaiter, localFailure *cairnv1.Error) {
	request := &cairnv1.WaitCreditsRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	for _, waiter := range waiters {
		request.Queries = append(request.Queries, waiter.query)
	}
	results, failure := forwardItems(ctx, s, to, len(waiters), localFailure,
		func(ctx context.Context, endpoint *nodepool.Endpoint) ([]*cairnv1.CreditResult, error) {
			response, err := endpoint.Service.WaitCredits(ctx, request)
			for _, result := range response.GetResults() {
				result.Indirect = result.Indirect || endpoint.Key != s.config.Self.Key
			}
			return response.GetResults(), err
		})
	for index, waiter := range waiters {
		if failure != nil {
			waiter.resolve(&cairnv1.CreditResult{Error: failure})
		} else {
			waiter.resolve(results[index])
		}
	}
}
