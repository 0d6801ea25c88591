package nodepool

import (
	"context"

	"connectrpc.com/connect"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// positionFallback lets GetPosition succeed on a node of 0e0bb7a, which lacks that method, during a rolling upgrade.
type positionFallback struct{ cairnv1.CairnServiceClient }

// GetPosition implements cairnv1.CairnServiceClient.
func (f positionFallback) GetPosition(ctx context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	response, err := f.CairnServiceClient.GetPosition(ctx, request)
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		return response, err
	}
	channels, err := f.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: request.Partition, Options: request.Options})
	if err != nil {
		return nil, err
	}
	return &cairnv1.GetPositionResponse{Position: channels.Position}, nil
}
