package api

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxScannedMessages bounds the search for one credit in a channel's backlog.
const maxScannedMessages = 64

// channelLookup is a query and its answer. state stays nil if no node answers.
type channelLookup struct {
	query       *cairnv1.ChannelQuery
	state       *cairnv1.ChannelState
	batchHeight uint64
	// isIndirect reports that the state may be from another validator or an archive. It has no proof, so it is only a hint.
	isIndirect bool
}

func (l *channelLookup) hasState() bool { return l.state != nil && l.state.Error == nil }

// deniesChain reports whether the answer says that the chain, or the relay that the query expects, has not been opened.
func (l *channelLookup) deniesChain() bool {
	// A query about a payer also has a recipient, but names an operation and no sender.
	expectsRelay := l.query.Recipient != nil && (l.query.Sender != nil || len(l.query.OperationId) == 0)
	return l.hasState() && (l.state.Kind == cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER || expectsRelay && l.state.Kind != cairnv1.ChainKind_CHAIN_KIND_RELAY)
}

// lookUpChannels answers lookups, with concurrent calls to their partitions. It returns within lookupTimeout.
func (s *Server) lookUpChannels(lookups []*channelLookup) {
	ctx, cancel := context.WithTimeout(s.ctx, lookupTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for id, group := range groupByPartition(s.network, lookups, func(l *channelLookup) protocol.ChainID { return protocol.ChainID(l.query.Chain) }) {
		calls.Go(func() {
			for chunk := range slices.Chunk(group, cairnv1.MaxReadItems) {
				response, isIndirect, err := s.fetchChannels(ctx, id, chunk)
				if err != nil {
					s.config.Logger.Debug("channel lookup failed", "partition", id, "error", err)
					return
				}
				for index, lookup := range chunk {
					lookup.state, lookup.batchHeight, lookup.isIndirect = response.States[index], response.Position.GetBatchHeight(), isIndirect
				}
			}
		})
	}
	calls.Wait()
}

// fetchChannels asks the validator's host of partition id and, if that fails, other nodes.
func (s *Server) fetchChannels(ctx context.Context, id protocol.PartitionID, lookups []*channelLookup,
) (response *cairnv1.GetChannelsResponse, isIndirect bool, err error) {
	request := &cairnv1.GetChannelsRequest{Partition: uint32(id), Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL}}
	for _, lookup := range lookups {
		request.Queries = append(request.Queries, lookup.query)
	}
	if p := s.partitions[id]; p != nil {
		if response, err = p.getChannels(ctx, request); err == nil && checkItemResults(response.States, len(lookups)) == nil {
			return response, false, nil
		}
	}
	type answer struct {
		response   *cairnv1.GetChannelsResponse
		isIndirect bool
	}
	to := destination{partition: id}
	candidates, hedgeDelay := s.listOwnHosts(to), lookupHedgeDelay
	if len(candidates) > 0 && !candidates[0].HasRecentFailure() {
		hedgeDelay = lookupTimeout / 2 // Only its answer is more than a hint.
	}
	candidates = append(candidates, s.listOtherHosts(to)...)
	first, err := nodepool.Call(ctx, candidates[:min(len(candidates), maxLookupNodes)], hedgeDelay,
		func(ctx context.Context, endpoint *nodepool.Endpoint) (answer, error) {
			response, err := endpoint.Service.GetChannels(ctx, request)
			if err == nil {
				err = checkItemResults(response.States, len(lookups))
			}
			return answer{response, endpoint.Key != s.config.Self.Key}, err
		})
	return first.response, first.isIndirect, err
}

// GetChannels implements cairnv1.CairnServiceHandler.
func (s *Server) GetChannels(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	to, err := s.locatePartition(request.Partition, takeReadRouting(&request.Options))
	if err != nil {
		return nil, err
	}
	if err := checkReadItems(s.network, to.partition, request.Queries, (*cairnv1.ChannelQuery).GetChain); err != nil {
		return nil, err
	}
	to.coversChain = func(id protocol.ChainID) bool {
		return slices.ContainsFunc(request.Queries, func(query *cairnv1.ChannelQuery) bool { return query.Chain == uint64(id) })
	}
	serve := func(p *partition, ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
		response, err := p.getChannels(ctx, request)
		if err != nil {
			return nil, err
		}
		response.MaxChannelBacklog = s.config.Limits.RelayBacklog
		// A chain that this node cannot read fails only its own queries.
		for _, state := range response.States {
			state.Error = s.addOtherNodes(to, state.Error)
		}
		return response, nil
	}
	return routeCall(ctx, s, to, request, serve, cairnv1.CairnServiceClient.GetChannels)
}

// getChannels takes only handles from the loop. The queries read stored heads and
// pages, and their number grows with the backlog that the loop has to drain.
func (p *partition) getChannels(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	if p.hasStreams() {
		return p.readMessageStates(ctx, request)
	}
	var ids []protocol.ChainID
	queryIndexes := map[protocol.ChainID][]int{}
	for index, query := range request.Queries {
		id := protocol.ChainID(query.Chain)
		if queryIndexes[id] = append(queryIndexes[id], index); len(queryIndexes[id]) == 1 {
			ids = append(ids, id)
		}
	}
	handles, position, err := p.readChainHandles(ctx, ids, request.Options)
	if err != nil {
		return nil, err
	}
	states := make([]*cairnv1.ChannelState, len(request.Queries))
	for chainIndex, id := range ids {
		current, loadErr := loadChainOrPlaceholder(handles, chainIndex)
		channels, hasChannels := current.(engine.ChannelView)
		countSubscriberBacklog := sync.OnceValues(func() (uint64, error) { return channels.CountSubscriberBacklog() })
		for _, index := range queryIndexes[id] {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			query := request.Queries[index]
			if err = loadErr; err == nil {
				states[index], err = describeChannels(current, query)
			}
			if err == nil && hasChannels && current.State().Kind == protocol.ChainRelay && query.Recipient != nil && len(query.OperationId) == 0 {
				states[index].StalledSubscriberEvents = p.replica.Status().Delivery.StalledEvents[id]
				states[index].SubscriberBacklog, err = countSubscriberBacklog()
				if err == nil {
					states[index].RemovedSubscriberEvents, err = channels.CountRemovedSubscriberEvents(time.Now())
				}
			}
			if err != nil {
				states[index] = &cairnv1.ChannelState{Error: convertError(err)}
			}
		}
	}
	return &cairnv1.GetChannelsResponse{Position: position, States: states}, nil
}

func describeChannels(current engine.Chain, query *cairnv1.ChannelQuery) (*cairnv1.ChannelState, error) {
	state := &cairnv1.ChannelState{Kind: apiconv.DescribeChainKind(current.State().Kind), OutboxMessages: current.CountUndelivered()}
	if query.Sender == nil && query.Recipient == nil {
		return state, nil
	}
	channels, err := getChannelView(current)
	if err != nil {
		return nil, err
	}
	if query.Sender != nil {
		incoming, err := channels.ReadChannel(protocol.ChainID(*query.Sender))
		if err != nil {
			return nil, err
		}
		state.Received, state.LastRefundMs = uint64(incoming.Received), int64(incoming.RefundedAt)
	}
	if query.Recipient == nil {
		return state, nil
	}
	recipient := protocol.ChainID(*query.Recipient)
	outgoing, err := channels.ReadChannel(recipient)
	if err != nil {
		return nil, err
	}
	backlog, err := channels.CountBacklog(recipient)
	if err != nil {
		return nil, err
	}
	state.Sent, state.Backlog = uint64(outgoing.Sent), backlog
	if len(query.OperationId) > 0 {
		state.CreditSequence, err = boundCreditSequence(channels, query, state)
	}
	return state, err
}

// boundCreditSequence returns the credit's sequence number if a short search finds
// it, the last acknowledged one if it has left the outbox, and else the last sent.
func boundCreditSequence(sender engine.ChannelView, query *cairnv1.ChannelQuery, state *cairnv1.ChannelState) (uint64, error) {
	if state.Backlog == 0 {
		return state.Sent, nil
	}
	bound, remaining := state.Sent-state.Backlog, state.Backlog
	if remaining > maxScannedMessages {
		bound, remaining = state.Sent, maxScannedMessages
	}
	err := sender.IterateOutbox(protocol.ChainID(*query.Recipient), 0, func(entry *protocol.OutboxEntry) bool {
		message := &entry.Message
		if message.Kind == protocol.MessageCredit && bytes.Equal(message.OperationID[:], query.OperationId) &&
			uint64(message.Payer) == query.Payer && uint32(message.Leg) == query.Leg {
			bound = uint64(message.Sequence)
			return false
		}
		remaining--
		return remaining > 0
	})
	return bound, err
}
