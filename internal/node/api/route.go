package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// destination says which nodes may answer a request.
type destination struct {
	partition protocol.PartitionID
	routing   cairnv1.Routing
	// submission excludes archives, which accept no operations.
	submission bool
	// coversChain selects the chains that a client's request is for. It is nil for the server's own lookups.
	coversChain chainFilter
}

// takeRouting returns a request's routing option and changes it to ROUTING_LOCAL,
// so that the request can be forwarded as it is, and only once.
func takeRouting(routing *cairnv1.Routing) cairnv1.Routing {
	original := *routing
	*routing = cairnv1.Routing_ROUTING_LOCAL
	return original
}

// takeReadRouting is takeRouting for read options, which it creates if absent.
func takeReadRouting(options **cairnv1.ReadOptions) cairnv1.Routing {
	if *options == nil {
		*options = &cairnv1.ReadOptions{}
	}
	return takeRouting(&(*options).Routing)
}

// locateChain returns the destination of a request about chain id.
func (s *Server) locateChain(id uint64, routing cairnv1.Routing) destination {
	return destination{partition: s.network.PartitionOf(protocol.ChainID(id)), routing: routing, coversChain: matchChain(protocol.ChainID(id))}
}

// locatePartition returns the destination of a request that names a partition.
func (s *Server) locatePartition(id uint32, routing cairnv1.Routing) (destination, error) {
	if id >= uint32(s.network.PartitionCount) {
		return destination{}, newRequestError("partition %d does not exist: the network has %d", id, s.network.PartitionCount)
	}
	return destination{partition: protocol.PartitionID(id), routing: routing, coversChain: matchEveryChain}, nil
}

// checkReadItems refuses too many items, and an item whose chain is outside partition.
func checkReadItems[T any](network *protocol.Network, partition protocol.PartitionID, items []T, getChain func(T) uint64) error {
	if len(items) > cairnv1.MaxReadItems {
		return newRequestError("request has %d items, more than the limit of %d", len(items), cairnv1.MaxReadItems)
	}
	for _, item := range items {
		if actual := network.PartitionOf(protocol.ChainID(getChain(item))); actual != partition {
			return newRequestError("chain %d is in partition %d, not %d", getChain(item), actual, partition)
		}
	}
	return nil
}

// listCandidates returns the other nodes to which a request may be forwarded.
func (s *Server) listCandidates(to destination) []*nodepool.Endpoint {
	if to.routing == cairnv1.Routing_ROUTING_LOCAL {
		return nil
	}
	return slices.DeleteFunc(s.pool.ListCandidates(to.partition), func(endpoint *nodepool.Endpoint) bool {
		if to.submission && endpoint.Archive {
			return true
		}
		if endpoint.Key == s.config.Self.Key {
			return s.partitions[to.partition] != nil || s.hasFailedToOpen(to.partition)
		}
		return to.routing == cairnv1.Routing_ROUTING_VALIDATOR
	})
}

func (s *Server) hasFailedToOpen(id protocol.PartitionID) bool {
	return s.config.StorageFailure != nil && slices.Contains(s.config.Self.Partitions, id)
}

// findPartition returns the local partition that can take a request.
func (s *Server) findPartition(to destination) (*partition, error) {
	if to.submission && s.config.Self.Archive {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "%s is an archive and accepts no operations", s.config.Self.Name)
	}
	if p := s.partitions[to.partition]; p != nil {
		return p, nil
	}
	if s.hasFailedToOpen(to.partition) {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_STOPPED, "partition %d is stopped: %v", to.partition, s.config.StorageFailure)
	}
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "this node of %s does not host partition %d", s.config.Self.Name, to.partition)
}

// serveOrForward calls serve on the local partition. If this node cannot answer
// and another may, it calls forward, unless the request is for a stopped chain.
func (s *Server) serveOrForward(to destination, serve func(*partition) error, forward func([]*nodepool.Endpoint) error) error {
	p, err := s.findPartition(to)
	if err == nil {
		err = serve(p)
	}
	if errors.Is(err, ledger.ErrUnknownChain) {
		err = cmp.Or(p.checkFreshness(nil), err) // An error cannot be marked as stale.
	}
	failure := convertError(err)
	if !isNodeFailure(failure) {
		return err
	}
	candidates := s.listCandidates(to)
	if len(candidates) == 0 {
		return err
	}
	if to.coversChain != nil {
		if failure.Reason == cairnv1.ErrorReason_ERROR_REASON_STOPPED {
			return err
		}
		if err := s.checkNotStopped(to.partition, to.coversChain); err != nil {
			return err
		}
	}
	if failure.Reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED {
		nodepool.PreferArchives(candidates)
	}
	forwardErr := forward(candidates)
	if pruned := convertError(forwardErr); pruned.GetReason() == cairnv1.ErrorReason_ERROR_REASON_PRUNED && failure.Retryable &&
		s.mayHoldEarlierBatches(to.partition, pruned.FirstAvailableBatchHeight) {
		return err
	}
	return forwardErr
}

// mayHoldEarlierBatches reports whether this node, once it serves, may have batches of partition id below height.
func (s *Server) mayHoldEarlierBatches(id protocol.PartitionID, height uint64) bool {
	p := s.partitions[id]
	if s.config.Self.Archive {
		return p != nil || s.hasFailedToOpen(id)
	}
	return p != nil && slices.ContainsFunc(p.replica.ListReadableRanges(), func(held protocol.BatchRange) bool { return uint64(held.First) < height })
}

// unaryMethod is a method expression of cairnv1.CairnServiceClient.
type unaryMethod[Request, Response any] = func(cairnv1.CairnServiceClient, context.Context, *Request) (*Response, error)

// routeCall answers a unary request locally with serve, or on another node with method.
func routeCall[Request, Response any](ctx context.Context, s *Server, to destination, request *Request,
	serve func(*partition, context.Context, *Request) (*Response, error), method unaryMethod[Request, Response],
) (response *Response, err error) {
	hedgeDelay := nodepool.ReadHedgeDelay
	if to.submission {
		hedgeDelay = nodepool.WaitHedgeDelay
	}
	err = s.serveOrForward(to,
		func(p *partition) (err error) {
			response, err = serve(p, ctx, request)
			return err
		},
		func(candidates []*nodepool.Endpoint) error {
			if err := reserveForwardedBlock(ctx, request); err != nil {
				return err
			}
			return runChargedForwarding(ctx, reserveUnaryMessage, true, func(ctx context.Context) (err error) {
				response, err = forwardRead(ctx, s, to.partition, candidates, hedgeDelay, buildCheckedCall(ctx, s, to, request, method))
				return err
			})
		})
	return response, err
}

// buildForwardedCall returns a function that sends request to one node, and keeps the server's heights from decreasing.
func buildForwardedCall[Request, Response any](ctx context.Context, s *Server, to destination, request *Request, method unaryMethod[Request, Response],
) func(context.Context, *nodepool.Endpoint) (*Response, error) {
	arrivedAt := getArrivalTime(ctx)
	return func(ctx context.Context, endpoint *nodepool.Endpoint) (*Response, error) {
		prepared, err := prepareRequest(s, to.partition, endpoint, arrivedAt, request)
		if err != nil {
			return nil, err
		}
		response, err := method(endpoint.Service, ctx, prepared)
		if err != nil {
			return nil, err
		}
		if err := checkMinimumHeight(prepared, response); err != nil {
			return nil, err
		}
		return response, s.acknowledgeResponse(to.partition, endpoint, request, response)
	}
}

// forwardQueue collects the items that this node has failed to serve. Refusals come
// in bursts, so the first one forwards all that follow within flushInterval.
type forwardQueue[T any] struct {
	forward func(items []T, localFailure *cairnv1.Error)
	mutex   sync.Mutex
	items   []T
}

func (q *forwardQueue[T]) addItem(item T, failure *cairnv1.Error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	if len(q.items) == 1 {
		time.AfterFunc(flushInterval, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.forward(q.items, failure)
			q.items = nil
		})
	}
}

// groupByPartition splits items by the partition of their chain, keeping their order.
func groupByPartition[T any](network *protocol.Network, items []T, getChain func(T) protocol.ChainID) map[protocol.PartitionID][]T {
	groups := map[protocol.PartitionID][]T{}
	for _, item := range items {
		id := network.PartitionOf(getChain(item))
		groups[id] = append(groups[id], item)
	}
	return groups
}

// itemResult is the answer to one item of a batched request.
type itemResult interface {
	GetError() *cairnv1.Error
	GetBatchHeight() uint64
}

// forwardItems returns the count results that invoke gets from the first candidate
// that can serve any item. Without candidates it returns localFailure.
func forwardItems[T itemResult](ctx context.Context, s *Server, to destination, count int, localFailure *cairnv1.Error,
	invoke func(context.Context, *nodepool.Endpoint) ([]T, error),
) ([]T, *cairnv1.Error) {
	candidates := s.listCandidates(to)
	if len(candidates) == 0 {
		return nil, localFailure
	}
	slots := s.budgets.forwardedCreditWaits
	if to.submission {
		slots = s.budgets.forwardedSubmissions
	}
	slot := slots.NewReservation(getClient(ctx))
	if err := slot.Resize(1); err != nil {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "%v; use a node that serves partition %d", err, to.partition)
	}
	defer slot.Release()
	results, err := nodepool.Call(ctx, candidates, nodepool.WaitHedgeDelay, func(ctx context.Context, endpoint *nodepool.Endpoint) ([]T, error) {
		results, err := invoke(ctx, endpoint)
		if err == nil {
			err = checkItemResults(results, count)
		} else if endpoint.Key != s.config.Self.Key {
			err = convertCallFailure(err)
		}
		if err != nil {
			return nil, err
		}
		var highest uint64
		for _, result := range results {
			highest = max(highest, result.GetBatchHeight())
		}
		return results, s.acknowledgeHeight(to.partition, endpoint, highest)
	})
	if err == nil {
		err = s.publishFloor(ctx, to.partition)
	}
	return results, cairnv1.ConvertError(err)
}

// checkItemResults returns an error if another node did not return count results,
// which must be positive, or could serve none of the items.
func checkItemResults[T interface{ GetError() *cairnv1.Error }](results []T, count int) error {
	if len(results) != count {
		return fmt.Errorf("node returned %d results for %d items", len(results), count)
	}
	if slices.ContainsFunc(results, func(result T) bool { return !isNodeFailure(result.GetError()) }) {
		return nil
	}
	return results[0].GetError()
}
