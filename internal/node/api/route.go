package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Only the host of a partition answers for its validator, so its heights are the validator's (P5). The validator's
// other nodes forward to it (own_host.go). The host passes on an answer of another validator or an archive only if it
// has verified a proof of the whole answer (proven.go). Otherwise it fails with an error that names other nodes
// (other_nodes.go).

// destination says which nodes may answer a request.
type destination struct {
	partition protocol.PartitionID
	routing   cairnv1.Routing
	// submission excludes archives, which accept no operations.
	submission bool
	// coversChain selects the chains that a client's request is for. It is nil for the server's own lookups.
	coversChain chainFilter
}

// allowsOtherValidators reports whether the request may involve nodes with another key.
func (d destination) allowsOtherValidators() bool {
	return d.routing == cairnv1.Routing_ROUTING_UNSPECIFIED || d.routing == cairnv1.Routing_ROUTING_HOST
}

// takeRouting returns a request's routing option, and replaces it with the one for the validator's host.
// That node does not forward the request to another of the validator's nodes, whatever its nodes file says.
func takeRouting(routing *cairnv1.Routing) cairnv1.Routing {
	original := *routing
	*routing = cairnv1.Routing_ROUTING_LOCAL
	if original == cairnv1.Routing_ROUTING_UNSPECIFIED {
		*routing = cairnv1.Routing_ROUTING_HOST
	}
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
	chain := protocol.ChainID(id)
	return destination{partition: s.network.PartitionOf(chain), routing: routing, coversChain: matchChain(chain)}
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

// groupByPartition splits items by the partition of their chain, keeping their order.
func groupByPartition[T any](network *protocol.Network, items []T, getChain func(T) protocol.ChainID) map[protocol.PartitionID][]T {
	groups := map[protocol.PartitionID][]T{}
	for _, item := range items {
		id := network.PartitionOf(getChain(item))
		groups[id] = append(groups[id], item)
	}
	return groups
}

// listOwnHosts returns the validator's other nodes to which a request may be forwarded.
func (s *Server) listOwnHosts(to destination) []*nodepool.Endpoint {
	mayForward := to.routing == cairnv1.Routing_ROUTING_UNSPECIFIED || to.routing == cairnv1.Routing_ROUTING_VALIDATOR
	if !mayForward || s.partitions[to.partition] != nil || s.hasFailedToOpen(to.partition) {
		return nil
	}
	return s.listHosts(to, true)
}

// listOtherHosts returns the nodes of other validators and archives that a request may involve.
func (s *Server) listOtherHosts(to destination) []*nodepool.Endpoint {
	if !to.allowsOtherValidators() {
		return nil
	}
	return s.listHosts(to, false)
}

func (s *Server) listHosts(to destination, hasOwnKey bool) []*nodepool.Endpoint {
	return slices.DeleteFunc(s.pool.ListCandidates(to.partition), func(endpoint *nodepool.Endpoint) bool {
		return to.submission && endpoint.Archive || (endpoint.Key == s.config.Self.Key) != hasOwnKey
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

// route holds the ways to answer one request.
type route struct {
	// serve answers from the local partition.
	serve func(*partition) error
	// forward passes the request to the validator's host of the partition.
	forward func(hosts []*nodepool.Endpoint) error
	// askOthers, which may be nil, runs after serve has failed for a reason that is particular to this node.
	askOthers func(*proofSearch) error
}

// routeRequest answers a request in one of the ways of r, or returns an error that names other nodes if those can help.
func (s *Server) routeRequest(to destination, r route) error {
	p, err := s.findPartition(to)
	if p != nil {
		err = s.serveOnHost(p, to, r)
	} else if hosts := s.listOwnHosts(to); len(hosts) > 0 {
		err = r.forward(hosts)
	}
	if failure := s.addOtherNodes(to, convertError(err)); len(failure.GetOtherNodes()) > 0 {
		return failure
	}
	return err
}

func (s *Server) serveOnHost(p *partition, to destination, r route) error {
	err := r.serve(p)
	if errors.Is(err, engine.ErrUnknownChain) {
		err = cmp.Or(p.checkFreshness(nil), err) // An error cannot be marked as stale.
	}
	failure := convertError(err)
	if !isNodeFailure(failure) {
		return err
	}
	if to.coversChain != nil && to.allowsOtherValidators() {
		if failure.Reason == cairnv1.ErrorReason_ERROR_REASON_STOPPED {
			return err
		}
		if err := p.checkNotStopped(to.coversChain); err != nil {
			return err
		}
	}
	sources := s.listOtherHosts(to)
	if r.askOthers == nil || len(sources) == 0 {
		return err
	}
	return r.askOthers(newProofSearch(s, p, sources, failure))
}

// unaryMethod is a method expression of cairnv1.CairnServiceClient.
type unaryMethod[Request, Response any] = func(cairnv1.CairnServiceClient, context.Context, *Request) (*Response, error)

// routeCall answers a unary request that has no proof: locally with serve, or on the validator's host with method.
func routeCall[Request, Response any](ctx context.Context, s *Server, to destination, request *Request,
	serve func(*partition, context.Context, *Request) (*Response, error), method unaryMethod[Request, Response],
) (*Response, error) {
	return routeProvableCall(ctx, s, to, request, serve, method, nil)
}

// routeProvableCall is routeCall for a request whose answer fetchProof, if not nil, gets and verifies on another validator or an archive.
func routeProvableCall[Request, Response any](ctx context.Context, s *Server, to destination, request *Request,
	serve func(*partition, context.Context, *Request) (*Response, error), method unaryMethod[Request, Response],
	fetchProof func(context.Context, *proofSearch, *nodepool.Endpoint) (*Response, error),
) (response *Response, err error) {
	runCharged := func(fetch func(context.Context) (*Response, error)) error {
		if err := reserveForwardedBlock(ctx, request); err != nil {
			return err
		}
		return runChargedForwarding(ctx, reserveUnaryMessage, true, func(ctx context.Context) (err error) {
			response, err = fetch(ctx)
			return err
		})
	}
	r := route{
		serve: func(p *partition) (err error) {
			response, err = serve(p, ctx, request)
			return err
		},
		forward: func(hosts []*nodepool.Endpoint) error {
			return runCharged(func(ctx context.Context) (*Response, error) { return forwardCall(ctx, s, hosts, request, method) })
		},
	}
	if fetchProof != nil {
		r.askOthers = func(search *proofSearch) error {
			return runCharged(func(ctx context.Context) (*Response, error) { return callSources(ctx, search, fetchProof) })
		}
	}
	err = s.routeRequest(to, r)
	return response, err
}
