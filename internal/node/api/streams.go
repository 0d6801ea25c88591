package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// From protocol version 4 on, chains have no channels. This file answers the same questions from the partition's streams,
// inbox and outcome log. Each answer is from one batch: the kind of a chain tells what it has done with a consumed credit.

// hasStreams reports whether the partition is at protocol version 4 or later.
func (p *partition) hasStreams() bool {
	applied := p.replica.Status().Applied
	return applied != nil && applied.Header.HasVersion(protocol.Version4)
}

// readStreams is readState for an engine.StreamReader.
func readStreams[T any](ctx context.Context, p *partition, options *cairnv1.ReadOptions, read func(engine.StreamReader) (T, error),
) (T, *cairnv1.Position, error) {
	return readState(ctx, p, options, func(view *replica.View) (value T, _ error) {
		streams, hasStreams := view.ChainReader.(engine.StreamReader)
		if !hasStreams {
			return value, errVersionChanged
		}
		return read(streams)
	})
}

// readMessageStates is getChannels for a partition with streams.
func (p *partition) readMessageStates(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	type loader = func() *cairnv1.ChannelState
	loaders, position, err := readStreams(ctx, p, request.Options, func(streams engine.StreamReader) (loaders []loader, _ error) {
		for _, query := range request.Queries {
			loaders = append(loaders, startChannelQuery(streams, query))
		}
		return loaders, nil
	})
	if err != nil {
		return nil, err
	}
	response := &cairnv1.GetChannelsResponse{Position: position}
	for _, load := range loaders {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		response.States = append(response.States, load())
	}
	return response, nil
}

// startChannelQuery runs on the replica's loop. Its result may read the store.
func startChannelQuery(streams engine.StreamReader, query *cairnv1.ChannelQuery) (load func() *cairnv1.ChannelState) {
	loadState, err := streams.ReadMessageState(convertChannelQuery(query))
	if err != nil {
		return func() *cairnv1.ChannelState { return &cairnv1.ChannelState{Error: convertError(err)} }
	}
	var congestion error
	if query.Recipient != nil && len(query.OperationId) == 0 {
		leg := protocol.Leg{Recipient: protocol.ChainID(*query.Recipient), HasVia: query.Via != nil, Via: protocol.ChainID(query.GetVia())}
		congestion = streams.CheckCongestion(protocol.ChainID(query.Chain), leg)
	}
	return func() *cairnv1.ChannelState {
		state, err := loadState()
		if err != nil {
			return &cairnv1.ChannelState{Error: convertError(err)}
		}
		return describeMessageState(state, congestion)
	}
}

func convertChannelQuery(query *cairnv1.ChannelQuery) engine.MessageQuery {
	converted := engine.MessageQuery{
		Chain: protocol.ChainID(query.Chain), Sender: (*protocol.ChainID)(query.Sender), Recipient: (*protocol.ChainID)(query.Recipient),
		CountsParked: len(query.OperationId) == 0,
	}
	if len(query.OperationId) == len(protocol.OperationID{}) && query.Leg < protocol.MaxLegs {
		converted.Leg = &protocol.LegID{
			Payer: protocol.ChainID(query.Payer), OperationID: protocol.OperationID(query.OperationId), Index: uint16(query.Leg),
		}
	}
	return converted
}

func describeMessageState(state engine.MessageState, congestion error) *cairnv1.ChannelState {
	described := &cairnv1.ChannelState{
		Kind: apiconv.DescribeChainKind(state.Kind), ParkedMessages: state.ParkedCount, ParkedFromSender: state.ParkedFromSender,
		Received: uint64(state.Received), Sent: uint64(state.Sent),
		CreditSequence: uint64(state.CreditSequence), CreditSentMs: int64(state.SendTime),
		Closed: state.IsClosed, CreditRefunded: state.IsRefunded, LastRefundMs: int64(state.UnknownUntil),
		HasStreams: true, ConvertedMs: int64(state.ConvertedAt),
	}
	if state.OldestParked != nil {
		described.OldestParked = apiconv.DescribeOutboxEntry(state.OldestParked)
	}
	if congestion != nil {
		described.Backpressure = congestion.Error()
	}
	return described
}

// listStreamOutbox returns up to limit entries for request from a partition with streams.
func (p *partition) listStreamOutbox(ctx context.Context, request *cairnv1.ListOutboxRequest, limit int,
) ([]protocol.OutboxEntry, *cairnv1.Position, error) {
	if _, _, err := p.readChain(ctx, request.Chain, request.Options); err != nil { // It refuses an unknown chain.
		return nil, nil, err
	}
	return readStreams(ctx, p, request.Options, func(streams engine.StreamReader) ([]protocol.OutboxEntry, error) {
		return streams.ListOutbox(protocol.ChainID(request.Chain),
			protocol.ChainID(request.StartRecipient), protocol.Sequence(request.StartSequence), limit)
	})
}
