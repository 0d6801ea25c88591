package api

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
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
	// isIndirect reports that the state may be from another validator or an archive.
	isIndirect bool
	// needsMembers requests memberAnswers if the lookup is indirect. The caller must then disregard state.
	needsMembers  bool
	memberAnswers []*channelLookup
	// faultLimit is the number of memberAnswers that may be false.
	faultLimit int
}

func (l *channelLookup) hasState() bool { return l.state != nil && l.state.Error == nil }

// deniesChain reports whether the answer says that the chain, or the relay that the query expects, has not been opened.
func (l *channelLookup) deniesChain() bool {
	// A query about a payer also has a recipient, but names an operation and no sender.
	expectsRelay := l.query.Recipient != nil && (l.query.Sender != nil || len(l.query.OperationId) == 0)
	return l.hasState() && (l.state.Kind == cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER || expectsRelay && l.state.Kind != cairnv1.ChainKind_CHAIN_KIND_RELAY)
}

// lookUpChannels answers lookups, with concurrent calls to their partitions. It returns
// within lookupTimeout, and one more for each kind of confirmation that another validator's answers need.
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
	indirect := slices.DeleteFunc(slices.Clone(lookups), func(lookup *channelLookup) bool { return !lookup.isIndirect })
	s.collectMemberAnswers(slices.DeleteFunc(slices.Clone(indirect), func(lookup *channelLookup) bool { return !lookup.needsMembers }))
	s.confirmChainKinds(slices.DeleteFunc(indirect, func(lookup *channelLookup) bool { return lookup.needsMembers || !lookup.deniesChain() }))
}

// collectMemberAnswers repeats lookups on a quorum, of which f+1 are honest, and keeps what arrives within lookupTimeout.
func (s *Server) collectMemberAnswers(lookups []*channelLookup) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for id, group := range groupByPartition(s.network, lookups, func(l *channelLookup) protocol.ChainID { return protocol.ChainID(l.query.Chain) }) {
		calls.Go(func() {
			committee, err := s.fetchCommittee(id)
			if err != nil {
				return
			}
			for chunk := range slices.Chunk(group, cairnv1.MaxReadItems) {
				s.collectChunkAnswers(id, committee, chunk)
			}
		})
	}
}

func (s *Server) collectChunkAnswers(id protocol.PartitionID, committee *protocol.EpochRecord, chunk []*channelLookup) {
	ctx, cancel := context.WithTimeout(s.ctx, lookupTimeout)
	defer cancel()
	request := s.buildChannelsRequest(id, chunk)
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (*cairnv1.GetChannelsResponse, error) {
		ctx, _ = newProbeContext(ctx)
		response, err := endpoint.Service.GetChannels(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, checkItemResults(response.States, len(chunk))
	}
	members, answerCount := s.listOtherMembers(destination{partition: id}, protocol.PublicKey{}), 0
	for answer := range nodepool.CallKeys(ctx, members, committee.Quorum(), lookupHedgeDelay, invoke) {
		if answer.Err != nil {
			return
		}
		for index, lookup := range chunk {
			lookup.faultLimit = committee.FaultLimit()
			lookup.memberAnswers = append(lookup.memberAnswers,
				&channelLookup{query: lookup.query, state: answer.Value.States[index], batchHeight: answer.Value.Position.GetBatchHeight()})
		}
		if answerCount++; answerCount == committee.Quorum() {
			return
		}
	}
}

func (s *Server) buildChannelsRequest(id protocol.PartitionID, lookups []*channelLookup) *cairnv1.GetChannelsRequest {
	options := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, MinBatchHeight: s.getFloor(id).acknowledged.Load()}
	request := &cairnv1.GetChannelsRequest{Partition: uint32(id), Options: options}
	for _, lookup := range lookups {
		request.Queries = append(request.Queries, lookup.query)
	}
	return request
}

// confirmChainKinds fails each of lookups whose chain's kind f+1 members do not confirm within lookupTimeout.
func (s *Server) confirmChainKinds(lookups []*channelLookup) {
	ctx, cancel := context.WithTimeout(s.ctx, lookupTimeout)
	defer cancel()
	for id, group := range groupByPartition(s.network, lookups, func(l *channelLookup) protocol.ChainID { return protocol.ChainID(l.query.Chain) }) {
		for chunk := range slices.Chunk(group, cairnv1.MaxReadItems) {
			request := s.buildChannelsRequest(id, chunk)
			compare := func(ctx context.Context, endpoint *nodepool.Endpoint) (agreements []bool, err error) {
				ctx, _ = newProbeContext(ctx)
				response, err := endpoint.Service.GetChannels(ctx, request)
				if err == nil {
					err = checkItemResults(response.States, len(chunk))
				}
				for index := 0; err == nil && index < len(chunk); index++ {
					agreements = append(agreements, response.States[index].Error == nil && response.States[index].Kind == chunk[index].state.Kind)
				}
				return agreements, err
			}
			for index, isConfirmed := range s.confirmItems(ctx, destination{partition: id}, protocol.PublicKey{}, len(chunk), lookupHedgeDelay, compare) {
				if !isConfirmed {
					chunk[index].state.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "fewer than f+1 members confirm the chain's kind")
				}
			}
		}
	}
}

func (s *Server) fetchChannels(ctx context.Context, id protocol.PartitionID, lookups []*channelLookup,
) (response *cairnv1.GetChannelsResponse, isIndirect bool, err error) {
	request := s.buildChannelsRequest(id, lookups)
	var hasIndirectAnswer atomic.Bool
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (*cairnv1.GetChannelsResponse, error) {
		ctx, _ = newProbeContext(ctx)
		response, err := endpoint.Service.GetChannels(ctx, request)
		if err != nil {
			return nil, err
		}
		if endpoint.Key != s.config.Self.Key {
			hasIndirectAnswer.Store(true)
		}
		return response, checkItemResults(response.States, len(lookups))
	}
	err = s.serveOrForward(destination{partition: id},
		func(p *partition) (err error) {
			if response, err = p.getChannels(exemptFromLease(ctx, exemptAlways), request); err != nil {
				return err
			}
			return checkItemResults(response.States, len(lookups))
		},
		func(candidates []*nodepool.Endpoint) (err error) {
			// Only this validator's own answer is direct, so its node goes first even after a recent failure.
			if own := slices.IndexFunc(candidates, func(endpoint *nodepool.Endpoint) bool { return endpoint.Key == s.config.Self.Key }); own > 0 {
				candidates = slices.Concat(candidates[own:own+1], candidates[:own], candidates[own+1:])
			}
			response, err = nodepool.Call(ctx, candidates[:min(len(candidates), maxLookupNodes)], lookupHedgeDelay, invoke)
			return err
		})
	return response, hasIndirectAnswer.Load(), err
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
	info, isRemote := connect.CallInfoForHandlerContext(ctx)
	if s.acceptFloor(ctx, to.partition, request.Options.MinBatchHeight) {
		if request.Options.MinBatchHeight == leaseRequestHeight {
			return s.answerLeaseRequest(to.partition, info)
		}
		return &cairnv1.GetChannelsResponse{}, nil
	}
	if isRemote && info.RequestHeader().Get(probeHeader) != "" {
		ctx = exemptFromLease(ctx, exemptAlways)
		if p := s.partitions[to.partition]; p != nil && len(request.Queries) == 0 {
			return p.answerHeightProbe(ctx, request.Options, info)
		}
	}
	// A chain that this node cannot read fails only its own queries, unless another node can answer.
	var local *cairnv1.GetChannelsResponse
	serve := func(p *partition, ctx context.Context, request *cairnv1.GetChannelsRequest) (_ *cairnv1.GetChannelsResponse, err error) {
		if local, err = p.getChannels(ctx, request); err == nil {
			local.MaxChannelBacklog = s.config.Limits.RelayBacklog
		}
		for _, state := range local.GetStates() {
			if isNodeFailure(state.Error) {
				return nil, state.Error
			}
		}
		return local, err
	}
	to.coversChain = func(id protocol.ChainID) bool {
		return slices.ContainsFunc(request.Queries, func(query *cairnv1.ChannelQuery) bool { return query.Chain == uint64(id) })
	}
	response, err := routeCall(ctx, s, to, request, serve, cairnv1.CairnServiceClient.GetChannels)
	if err != nil && local != nil {
		return local, nil
	}
	return response, err
}

// getChannels takes only handles from the loop. The queries read stored heads and
// pages, and their number grows with the backlog that the loop has to drain.
func (p *partition) getChannels(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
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
		current, loadErr := loadChainOrPlaceholder(id, &handles[chainIndex])
		countSubscriberBacklog := sync.OnceValues(func() (uint64, error) { return current.CountSubscriberBacklog() })
		for _, index := range queryIndexes[id] {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			query := request.Queries[index]
			if err = loadErr; err == nil {
				states[index], err = describeChannels(current, query)
			}
			if err == nil && current.State().Kind == protocol.ChainRelay && query.Recipient != nil && len(query.OperationId) == 0 {
				states[index].StalledSubscriberEvents = p.replica.Status().StalledEvents[id]
				states[index].SubscriberBacklog, err = countSubscriberBacklog()
				if err == nil {
					states[index].RemovedSubscriberEvents, err = p.removedSubscribers.CountEvents(current, time.Now())
				}
			}
			if err != nil {
				states[index] = &cairnv1.ChannelState{Error: convertError(err)}
			}
		}
	}
	return &cairnv1.GetChannelsResponse{Position: position, States: states}, nil
}

func describeChannels(current *chain.Chain, query *cairnv1.ChannelQuery) (*cairnv1.ChannelState, error) {
	state := &cairnv1.ChannelState{Kind: apiconv.DescribeChainKind(current.State().Kind), OutboxMessages: current.OutboxCount()}
	if query.Sender != nil {
		incoming, err := current.ReadChannel(protocol.ChainID(*query.Sender))
		if err != nil {
			return nil, err
		}
		state.Received, state.LastRefundMs = uint64(incoming.Received), int64(incoming.RefundedAt)
	}
	if query.Recipient == nil {
		return state, nil
	}
	recipient := protocol.ChainID(*query.Recipient)
	outgoing, err := current.ReadChannel(recipient)
	if err != nil {
		return nil, err
	}
	backlog, err := current.CountBacklog(recipient)
	if err != nil {
		return nil, err
	}
	state.Sent, state.Backlog = uint64(outgoing.Sent), backlog
	if len(query.OperationId) > 0 {
		state.CreditSequence, err = boundCreditSequence(current, query, state)
	}
	return state, err
}

// boundCreditSequence returns the credit's sequence number if a short search finds
// it, the last acknowledged one if it has left the outbox, and else the last sent.
func boundCreditSequence(sender *chain.Chain, query *cairnv1.ChannelQuery, state *cairnv1.ChannelState) (uint64, error) {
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
