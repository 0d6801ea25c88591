package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ListQueue implements cairnv1.CairnServiceHandler.
func (s *Server) ListQueue(ctx context.Context, request *cairnv1.ListQueueRequest) (*cairnv1.ListQueueResponse, error) {
	to, err := s.locatePartition(request.Partition, takeReadRouting(&request.Options))
	if err != nil {
		return nil, err
	}
	if int64(request.GetDestination()) >= int64(s.network.PartitionCount) {
		return nil, newRequestError("destination is %d, expected a partition below %d", request.GetDestination(), s.network.PartitionCount)
	}
	return routeCall(ctx, s, to, request, (*partition).listQueue, cairnv1.CairnServiceClient.ListQueue)
}

func (p *partition) listQueue(ctx context.Context, request *cairnv1.ListQueueRequest) (*cairnv1.ListQueueResponse, error) {
	var destination *protocol.PartitionID
	if request.Destination != nil {
		destination = new(protocol.PartitionID(*request.Destination))
	}
	load, position, err := readState(ctx, p, request.Options, func(view *replica.View) (func() (engine.QueuePage, error), error) {
		// A queue holds the messages of every chain.
		if unavailable := p.replica.Status().UnavailableChains; len(unavailable) > 0 {
			return nil, unavailable[0].BuildError()
		}
		queues, hasQueues := view.ChainReader.(engine.QueueReader)
		if !hasQueues {
			return nil, newRequestError("partition %d has no streams and no inbox: those need protocol version %d", p.id, protocol.Version4)
		}
		return queues.OpenQueuePage(destination, request.PageToken, resolvePageLimit(request.Limit)), nil
	})
	if err != nil {
		return nil, err
	}
	page, err := load()
	if err != nil {
		return nil, err
	}
	response := apiconv.DescribeQueuePage(&page)
	response.Position = position
	return response, nil
}
