package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetPosition implements cairnv1.CairnServiceHandler.
func (s *Server) GetPosition(ctx context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	to, err := s.locatePartition(request.Partition, takeReadRouting(&request.Options))
	if err != nil {
		return nil, err
	}
	to.coversChain = func(protocol.ChainID) bool { return false }
	return routeCall(ctx, s, to, request, (*partition).getPosition, cairnv1.CairnServiceClient.GetPosition)
}

func (p *partition) getPosition(ctx context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	mayHaveCommitted, position, err := readState(ctx, p, request.Options, func(view *replica.View) (bool, error) {
		return view.MayHaveCommittedNext(), nil
	})
	return &cairnv1.GetPositionResponse{Position: position, HasNoLaterCommitVote: !mayHaveCommitted}, err
}
