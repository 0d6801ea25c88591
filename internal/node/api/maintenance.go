package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// StoreReservations implements cairnv1.CairnServiceHandler.
func (s *Server) StoreReservations(ctx context.Context, request *cairnv1.StoreReservationsRequest) (*cairnv1.StoreReservationsResponse, error) {
	if info, isRemote := connect.CallInfoForHandlerContext(ctx); isRemote {
		if err := getCall(ctx).caller.RequireSignature(info.RequestHeader(), s.config.Self.Key, nodepool.EncodeSignedReservations(request)); err != nil {
			return nil, err
		}
	}
	held, err := s.config.StoreReservations(request.Reservations)
	if err != nil {
		return nil, err
	}
	return &cairnv1.StoreReservationsResponse{Reservations: held}, nil
}
