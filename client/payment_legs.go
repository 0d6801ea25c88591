package client

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetSentPayment is GetPayment without the fate of the legs, so each leg of an applied transfer has StatusSent or a later
// status. From protocol version 2 on, it reads only one leg and the sender's block, whatever the number of recipients.
func (c *Client) GetSentPayment(ctx context.Context, sender ChainID, id OperationID) (*cairnv1.Payment, error) {
	payment, err := c.fetchSentPayment(ctx, sender, id)
	if errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrPruned) && c.LatestEpoch().Epoch > 0 {
		response, err := c.GetPayment(ctx, sender, id)
		return response.GetPayment(), err
	}
	return payment, err
}

// fetchSentPayment returns what the sender's block proves. It returns ErrInvalidRequest unless one leg has a receipt.
func (c *Client) fetchSentPayment(ctx context.Context, sender ChainID, id OperationID) (*cairnv1.Payment, error) {
	first, err := c.fetchPaymentLeg(ctx, sender, id, 0)
	if err != nil || first.Digest != "" { // Only the receipt of a transfer with one leg and no idempotency key has the digest.
		return first, err
	}
	proof, err := c.GetBlock(ctx, sender, BlockHeight(first.BlockHeight), BatchHeight(first.BatchHeight))
	if err != nil {
		return nil, err
	}
	evidence := receipt.NewEvidence(sender, id)
	evidence.AddBlock(proof)
	payment, _, err := evidence.DerivePayment(nil)
	return payment, err
}

// fetchPaymentLeg returns the payment with only the leg at index.
func (c *Client) fetchPaymentLeg(ctx context.Context, sender ChainID, id OperationID, index uint32) (*cairnv1.Payment, error) {
	response, err := c.GetReceipt(ctx, sender, id, ReceiptOptions{Leg: &index, FirstEpoch: uint64(c.LatestEpoch().Epoch)})
	if err == nil && len(response.GetPayment().GetLegs()) != 1 {
		err = newProofError("the lookup of leg %d of operation %v returned %d legs", index, id, len(response.GetPayment().GetLegs()))
	}
	return response.GetPayment(), err
}

// fetchPaymentByLegs proves a transfer with one receipt for each leg, which needs only the permission to read sender.
func (c *Client) fetchPaymentByLegs(ctx context.Context, sender ChainID, id OperationID) (*cairnv1.Payment, error) {
	payment, err := c.fetchSentPayment(ctx, sender, id)
	if err != nil || payment.Status != cairnv1.Status_STATUS_SENT {
		return payment, err
	}
	credits := make([]*cairnv1.CreditResult, len(payment.Legs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLegLookups)
	for index := range payment.Legs {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			proven, err := c.fetchPaymentLeg(ctx, sender, id, uint32(index))
			if err == nil {
				payment.Legs[index], credits[index] = proven.Legs[0], describeCredit(proven.Legs[0])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	payment.Status, _ = apiconv.CombineCredits(credits)
	return payment, nil
}
