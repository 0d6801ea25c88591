package api

import (
	"context"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// StoreReservations implements cairnv1.CairnServiceHandler.
func (s *Server) StoreReservations(_ context.Context, request *cairnv1.StoreReservationsRequest) (*cairnv1.StoreReservationsResponse, error) {
	held, err := s.config.StoreReservations(request.Reservations)
	if err != nil {
		return nil, err
	}
	return &cairnv1.StoreReservationsResponse{Reservations: held}, nil
}
