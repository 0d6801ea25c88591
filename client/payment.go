package client

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetPayment returns the status of operation id of chain sender through relays and
// refunds, after verifying it. It returns ErrNotFound if the operation has
// not executed but still can, ErrExpired if it never will, and ErrPruned if no node
// has the blocks. These errors, and a leg's StatusSent, have no proof, so a verifying client
// needs the first two from f+1 members. The answer reflects every batch that the client has seen.
//
// The response has a Receipt only if one proves the whole payment and reveals no other: that of
// a payment with one leg, from protocol version 2 on. GetReceipt covers the other cases.
func (c *Client) GetPayment(ctx context.Context, sender ChainID, id OperationID) (*cairnv1.GetPaymentResponse, error) {
	response, err := c.GetReceipt(ctx, sender, id, ReceiptOptions{})
	if errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrPruned) && c.LatestEpoch().Epoch > 0 {
		return c.getPaymentStatus(ctx, sender, id)
	}
	return response, err
}

// GetReceipt is GetPayment with the receipt that options select. It returns
// ErrInvalidRequest if the payment has no such receipt.
func (c *Client) GetReceipt(ctx context.Context, sender ChainID, id OperationID, options ReceiptOptions) (*cairnv1.GetPaymentResponse, error) {
	return callWithEpochs(ctx, c, func() (*cairnv1.GetPaymentResponse, error) { return c.fetchReceipt(ctx, sender, id, options) })
}

func (c *Client) fetchReceipt(ctx context.Context, sender ChainID, id OperationID, options ReceiptOptions) (*cairnv1.GetPaymentResponse, error) {
	if options.FirstEpoch > uint64(c.LatestEpoch().Epoch) {
		_, _ = c.SyncEpochs(ctx, options.FirstEpoch) // The receipt omits those changes. After a failure, it may not need them.
	}
	request := &cairnv1.GetPaymentRequest{
		Sender: new(uint64(sender)), Id: id.String(), IncludeReceipt: true,
		Leg: options.Leg, DiscloseBlocks: options.DiscloseBlocks, FirstEpoch: options.FirstEpoch,
	}
	for partition := range c.heights {
		request.MinBatchHeights = append(request.MinBatchHeights, c.heights[partition].Load())
	}
	response, err := callWithDiscovery(ctx, c, func(ctx context.Context) (*cairnv1.GetPaymentResponse, error) { return c.findPayment(ctx, request) })
	if err != nil {
		return nil, err
	}
	switch isRaised, err := c.raiseMinBatchHeights(ctx, request, response.GetPayment()); {
	case err != nil:
		return nil, err
	case isRaised:
		return c.findPayment(ctx, request)
	default:
		return response, nil
	}
}

// findPayment returns the first proven answer to request, or the error on which enough members agree.
func (c *Client) findPayment(ctx context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	partition := c.network.PartitionOf(ChainID(request.GetSender()))
	invoke := nodepool.LimitDownloads(1, func(ctx context.Context, endpoint *nodepool.Endpoint) (lookupAnswer, error) {
		return c.lookUpPayment(ctx, endpoint, request)
	})
	c.discoverMembers(ctx, partition)
	attesters := c.newAttesterSet(partition)
	var notFound, rejection error
	absenceCount, expiryCount, rejectionCount := 0, 0, 0
	syncEpochs := sync.OnceFunc(func() { _, _ = c.SyncEpochs(ctx, 0) }) // After a failure, the known members still count.
	for answer := range nodepool.CallKeys(ctx, c.pool.ListCandidates(partition), 1, nodepool.WaitHedgeDelay, invoke) {
		if answer.Value.rejection != nil {
			rejection = answer.Value.rejection
			syncEpochs()
			if attesters.addAnswer(answer.Key, answer.Value.attester) {
				rejectionCount++
			}
			if rejectionCount >= attesters.countRequired() {
				break
			}
			continue
		}
		if answer.Err != nil && rejection != nil {
			break
		}
		absence := answer.Value.absence
		if absence == nil || c.config.TrustNodes {
			c.observePayment(answer.Value.response.GetPayment())
			return answer.Value.response, cmp.Or(answer.Err, absence)
		}
		syncEpochs()
		isExpiry := errors.Is(absence, ErrExpired)
		if !isExpiry {
			notFound = absence
		}
		if attesters.addAnswer(answer.Key, answer.Value.attester) {
			absenceCount++
			if isExpiry {
				expiryCount++
			}
		}
		if expiryCount > c.LatestEpoch().FaultLimit() {
			return nil, absence
		}
		if notFound != nil && absenceCount >= attesters.countRequired() {
			return nil, notFound
		}
	}
	if rejection != nil {
		return nil, rejection
	}
	return nil, newProofError("%d committee members attest that operation %v has not executed, expected f+1", absenceCount, request.Id)
}

// lookupAnswer is one node's response to a lookup, or its report that the operation has not executed.
type lookupAnswer struct {
	response *cairnv1.GetPaymentResponse
	// absence wraps ErrExpired or ErrNotFound.
	absence error
	// rejection wraps ErrInvalidRequest. As a failure, it would make the lookup wait for every node.
	rejection error
	attester  PublicKey
}

func (c *Client) lookUpPayment(ctx context.Context, endpoint *nodepool.Endpoint, request *cairnv1.GetPaymentRequest) (lookupAnswer, error) {
	response, attester, err := callAttested(ctx, c, endpoint, request, cairnv1.CairnServiceClient.GetPayment)
	if failure := cairnv1.ConvertError(err); failure.Is(ErrExpired) || failure.Is(ErrNotFound) {
		// The attestation covers the reason, from which the effect follows.
		return lookupAnswer{absence: endpoint.WrapError(cairnv1.NewError(failure.Reason, "%v", failure)), attester: attester}, nil
	}
	if cairnv1.ConvertError(err).Is(ErrInvalidRequest) {
		return lookupAnswer{rejection: endpoint.WrapError(err), attester: attester}, nil
	}
	if err != nil || c.config.TrustNodes {
		return lookupAnswer{response: response}, err
	}
	if response.Payment, err = receipt.VerifyLeg(c.verifier, response.Receipt, request.Leg); err != nil {
		return lookupAnswer{}, newProofError("receipt of operation %s: %v", request.Id, err)
	}
	if response.Payment.Sender != request.GetSender() || response.Payment.Id != request.Id {
		return lookupAnswer{}, newProofError("receipt is for operation %s of chain %d", response.Payment.Id, response.Payment.Sender)
	}
	if err := checkReceiptScope(request, response); err != nil {
		return lookupAnswer{}, err
	}
	return lookupAnswer{response: response}, nil
}

// observePayment is observeHeight for the blocks of payment, which may be nil.
func (c *Client) observePayment(payment *cairnv1.Payment) {
	c.observeHeight(c.network.PartitionOf(ChainID(payment.GetSender())), payment.GetBatchHeight())
	for _, leg := range payment.GetLegs() {
		for _, step := range leg.Steps {
			c.observeHeight(c.network.PartitionOf(ChainID(step.Chain)), step.BatchHeight)
		}
	}
}

// VerifyReceipt returns the payment that a receipt proves, without using the network.
// The trust root is trustedEpoch or, if that is nil, the genesis committee.
func VerifyReceipt(genesis *Genesis, trustedEpoch *EpochRecord, proof *cairnv1.Receipt) (*cairnv1.Payment, error) {
	verifier, err := protocol.NewVerifier(genesis, protocol.Ed25519, trustedEpoch)
	if err != nil {
		return nil, err
	}
	return receipt.Verify(verifier, proof)
}

// convertPayment returns the answer that payment implies, or nil if the requested wait has not ended. For a repeat, it looks up the first payment.
func (s *submission) convertPayment(ctx context.Context, payment *cairnv1.Payment) (*cairnv1.SubmitResult, error) {
	if payment.Digest != s.operation.ComputeDigest(s.client.network.ID).String() {
		return s.describeConflict(payment.BlockHeight), nil
	}
	answer := s.describeOutcome(payment)
	transfer := apiconv.FindTransfer(s.operation, answer)
	if payment.Status == cairnv1.Status_STATUS_DECLINED || !s.waitsForCredits() || len(transfer.Legs) == 0 {
		return answer, nil
	}
	if payment.Status == cairnv1.Status_STATUS_REPEATED {
		first, err := s.client.getPaymentStatus(ctx, transfer.Chain, transfer.ID)
		if err != nil {
			return nil, err
		}
		payment = first.Payment
	}
	if payment.GetStatus() == cairnv1.Status_STATUS_SENT || len(payment.GetLegs()) != len(transfer.Legs) {
		return nil, nil
	}
	answer.Status = payment.Status
	for _, leg := range payment.Legs {
		answer.Credits = append(answer.Credits, describeCredit(leg))
	}
	return answer, nil
}

// describeOutcome returns the answer before the wait for credits that payment implies.
func (s *submission) describeOutcome(payment *cairnv1.Payment) *cairnv1.SubmitResult {
	answer := &cairnv1.SubmitResult{
		Status: cairnv1.Status_STATUS_SENT, DeclineReason: payment.DeclineReason, BlockHeight: payment.BlockHeight, BatchHeight: payment.BatchHeight,
		RetryHint: s.answer.RetryHint || s.answer.Status == cairnv1.Status_STATUS_UNSPECIFIED, FirstId: payment.FirstId,
	}
	if payment.Status == cairnv1.Status_STATUS_DECLINED {
		answer.Status = payment.Status
	}
	if s.needsPayout() {
		for _, leg := range payment.Legs {
			answer.Payout = append(answer.Payout, &cairnv1.Leg{Recipient: leg.Recipient, Amount: leg.Amount, Via: leg.Via, Reference: leg.Reference})
		}
	}
	return answer
}

func describeCredit(leg *cairnv1.PaymentLeg) *cairnv1.CreditResult {
	credit := &cairnv1.CreditResult{Status: leg.Status}
	for _, step := range leg.Steps {
		if step.Kind == cairnv1.EntryKind_ENTRY_KIND_RECEIVED {
			credit.BlockHeight, credit.BatchHeight = step.BlockHeight, step.BatchHeight
		}
	}
	return credit
}
