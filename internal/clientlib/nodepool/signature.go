package nodepool

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// EncodeSignedReservations returns what a signing token signs of request.
func EncodeSignedReservations(request *cairnv1.StoreReservationsRequest) (encoded []byte) {
	for _, reservation := range request.Reservations {
		encoded = fmt.Appendf(encoded, "reservation %x %x %d %d\n", reservation.Id, reservation.Key, reservation.State, reservation.RemainingMs)
	}
	return encoded
}

// newReservationSigner returns an interceptor that signs each StoreReservations request for the node with key recipient.
func newReservationSigner(token string, recipient protocol.PublicKey) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if reservations, needsSignature := request.Any().(*cairnv1.StoreReservationsRequest); needsSignature {
				if signature := apitls.SignRequest(token, recipient, EncodeSignedReservations(reservations)); signature != "" {
					request.Header().Set(apitls.SignatureHeader, signature)
				}
			}
			return next(ctx, request)
		}
	}
}
