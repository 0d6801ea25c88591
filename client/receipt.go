package client

import (
	"context"
	"errors"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ReceiptOptions selects what a receipt proves.
type ReceiptOptions struct {
	// Leg is the index of the leg to prove. It may be nil if the transfer has only one.
	Leg *uint32
	// DiscloseBlocks asks for whole blocks, which reveal other payments. Only such a receipt proves
	// all legs at once, an operation other than a transfer, or a batch of protocol version 1.
	DiscloseBlocks bool
	// FirstEpoch is the earliest trust root from which the receipt must verify. 0 is genesis.
	FirstEpoch uint64
}

// getPaymentStatus proves any operation by its blocks, and discards them. If the credential
// may not read them all, it proves a transfer one leg at a time.
func (c *Client) getPaymentStatus(ctx context.Context, sender ChainID, id OperationID) (*cairnv1.GetPaymentResponse, error) {
	response, err := c.GetReceipt(ctx, sender, id, ReceiptOptions{DiscloseBlocks: true, FirstEpoch: uint64(c.LatestEpoch().Epoch)})
	if errors.Is(err, ErrPermissionDenied) {
		payment, legErr := c.fetchPaymentByLegs(ctx, sender, id)
		if legErr == nil {
			return &cairnv1.GetPaymentResponse{Payment: payment}, nil
		}
		if !errors.Is(legErr, ErrInvalidRequest) { // Otherwise only whole blocks can prove it.
			err = legErr
		}
	}
	if err != nil {
		return nil, err
	}
	response.Receipt = nil
	return response, nil
}

// checkReceiptScope refuses a valid receipt that reveals more than request allows, or proves another leg.
func checkReceiptScope(request *cairnv1.GetPaymentRequest, response *cairnv1.GetPaymentResponse) error {
	if (response.Receipt.Version == receipt.VersionBlocks) != request.DiscloseBlocks {
		return newProofError("receipt has version %d, but disclose_blocks is %t", response.Receipt.Version, request.DiscloseBlocks)
	}
	if !request.DiscloseBlocks {
		if index := response.Payment.Legs[0].Index; index != request.GetLeg() || request.Leg == nil && response.Payment.HasOtherLegs {
			return newProofError("receipt proves only leg %d, which was not requested", index)
		}
	}
	return nil
}
