package api

import (
	"cmp"
	"context"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetRecord implements cairnv1.CairnServiceHandler.
func (s *Server) GetRecord(ctx context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	to := s.locateChain(request.Chain, takeReadRouting(&request.Options))
	return routeCall(ctx, s, to, request, (*partition).getRecord, cairnv1.CairnServiceClient.GetRecord)
}

func (p *partition) getRecord(ctx context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	current, position, err := p.readChain(ctx, request.Chain, request.Options)
	if err != nil {
		return nil, err
	}
	value, found, err := current.ReadRecord(request.Key)
	if err == nil && !found {
		err = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "chain %d has no record %.64q", request.Chain, request.Key)
		err = cmp.Or(p.checkFreshness(nil), err) // An error cannot be marked as stale.
	}
	return &cairnv1.GetRecordResponse{Position: position, Value: value}, err
}

// ListRecords implements cairnv1.CairnServiceHandler.
func (s *Server) ListRecords(ctx context.Context, request *cairnv1.ListRecordsRequest) (*cairnv1.ListRecordsResponse, error) {
	to := s.locateChain(request.Chain, takeReadRouting(&request.Options))
	return routeCall(ctx, s, to, request, (*partition).listRecords, cairnv1.CairnServiceClient.ListRecords)
}

func (p *partition) listRecords(ctx context.Context, request *cairnv1.ListRecordsRequest) (*cairnv1.ListRecordsResponse, error) {
	current, position, err := p.readChain(ctx, request.Chain, request.Options)
	if err != nil {
		return nil, err
	}
	response := &cairnv1.ListRecordsResponse{Position: position}
	limit, size := resolvePageLimit(request.Limit), 0
	err = current.IterateRecords(request.PageToken, func(name, value []byte) bool {
		if len(response.Records) == limit || size >= maxPageBytes {
			response.NextPageToken = name
			return false
		}
		response.Records = append(response.Records, &cairnv1.Record{Key: name, Value: value})
		size += len(name) + len(value)
		return true
	})
	return response, err
}

// ListOutbox implements cairnv1.CairnServiceHandler.
func (s *Server) ListOutbox(ctx context.Context, request *cairnv1.ListOutboxRequest) (*cairnv1.ListOutboxResponse, error) {
	to := s.locateChain(request.Chain, takeReadRouting(&request.Options))
	return routeCall(ctx, s, to, request, (*partition).listOutbox, cairnv1.CairnServiceClient.ListOutbox)
}

func (p *partition) listOutbox(ctx context.Context, request *cairnv1.ListOutboxRequest) (*cairnv1.ListOutboxResponse, error) {
	listEntries, limit := p.listChannelOutbox, resolvePageLimit(request.Limit)
	if p.hasStreams() {
		listEntries = p.listStreamOutbox
	}
	entries, position, err := listEntries(ctx, request, limit+1)
	if err != nil {
		return nil, err
	}
	response := &cairnv1.ListOutboxResponse{Position: position, HasMore: len(entries) > limit}
	for index := range min(len(entries), limit) {
		response.Entries = append(response.Entries, apiconv.DescribeOutboxEntry(&entries[index]))
	}
	return response, nil
}

// listChannelOutbox returns up to limit entries for request from a partition without streams.
func (p *partition) listChannelOutbox(ctx context.Context, request *cairnv1.ListOutboxRequest, limit int,
) (entries []protocol.OutboxEntry, _ *cairnv1.Position, _ error) {
	current, position, err := p.readChain(ctx, request.Chain, request.Options)
	if err != nil {
		return nil, nil, err
	}
	channels, err := getChannelView(current)
	if err != nil {
		return nil, nil, err
	}
	recipient, sequence := protocol.ChainID(request.StartRecipient), protocol.Sequence(request.StartSequence)
	err = channels.IterateOutbox(recipient, sequence, func(entry *protocol.OutboxEntry) bool {
		entries = append(entries, *entry)
		return len(entries) < limit
	})
	return entries, position, err
}
