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
	type loader = func() (engine.MessageState, error)
	loaders, position, err := readStreams(ctx, p, request.Options, func(streams engine.StreamReader) (loaders []loader, _ error) {
		for _, query := range request.Queries {
			load, err := streams.ReadMessageState(convertChannelQuery(query))
			if err != nil {
				load = func() (engine.MessageState, error) { return engine.MessageState{}, err }
			}
			loaders = append(loaders, load)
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
		response.States = append(response.States, describeMessageState(load()))
	}
	return response, nil
}

func convertChannelQuery(query *cairnv1.ChannelQuery) engine.MessageQuery {
	converted := engine.MessageQuery{
		Chain: protocol.ChainID(query.Chain), Sender: (*protocol.ChainID)(query.Sender), Recipient: (*protocol.ChainID)(query.Recipient),
	}
	if len(query.OperationId) == len(protocol.OperationID{}) && query.Leg < protocol.MaxLegs {
		converted.Leg = &protocol.LegID{
			Payer: protocol.ChainID(query.Payer), OperationID: protocol.OperationID(query.OperationId), Index: uint16(query.Leg),
		}
	}
	return converted
}

func describeMessageState(state engine.MessageState, err error) *cairnv1.ChannelState {
	if err != nil {
		return &cairnv1.ChannelState{Error: convertError(err)}
	}
	return &cairnv1.ChannelState{
		Kind: apiconv.DescribeChainKind(state.Kind), ParkedMessages: state.ParkedCount,
		Received: uint64(state.Received), Sent: uint64(state.Sent),
		CreditSequence: uint64(state.CreditSequence), CreditSentMs: int64(state.SendTime),
		CreditRefunded: state.IsRefunded, LastRefundMs: int64(state.UnknownUntil),
	}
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
