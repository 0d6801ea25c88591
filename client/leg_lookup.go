package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// legLookup finds a transfer in history one leg at a time. A lookup of all legs needs the permission
// to read every recipient, and costs a node one search for each.
type legLookup struct {
	submission *submission
	// transfer is the submission's operation and, once its outcome is known, the one that has sent the credits.
	transfer *Operation
	// isDenied reports that the credential may not read whole batches.
	isDenied bool
	mutex    sync.Mutex
	// credits holds those of the batches that earlier legs have led to.
	credits map[apiconv.CreditKey]*cairnv1.CreditResult
}

// isLargeTransfer reports whether a node would take too long to look up all legs of the operation at once.
func (s *submission) isLargeTransfer() bool {
	return s.operation.Kind == protocol.OperationTransfer && len(s.operation.Legs) > maxWholeLookupLegs
}

// lookUpLegs returns the proven answer. If only its credits are not, it returns an answer with StatusSent and an error.
func (s *submission) lookUpLegs() (answer *cairnv1.SubmitResult, err error) {
	lookup := &legLookup{submission: s, transfer: s.operation, credits: map[apiconv.CreditKey]*cairnv1.CreditResult{}}
	if answer, err = lookup.findOutcome(); err != nil || answer.Status != cairnv1.Status_STATUS_SENT || !s.waitsForCredits() {
		return answer, err
	}
	lookup.transfer = apiconv.FindTransfer(s.operation, answer)
	credits := make([]*cairnv1.CreditResult, len(s.operation.Legs))
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(maxConcurrentLegLookups)
	for leg := range credits {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				credits[leg], err = lookup.findCredit(leg)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return answer, err
	}
	answer.Credits = credits
	answer.Status, _ = apiconv.CombineCredits(credits)
	return answer, nil
}

// fetchLeg returns a payment that has at least the leg with index.
func (l *legLookup) fetchLeg(index int) (payment *cairnv1.Payment, err error) {
	c, operation := l.submission.client, l.transfer
	err = l.submission.runLookup(metadataTimeout, func(ctx context.Context) error {
		options := ReceiptOptions{Leg: new(uint32(index)), FirstEpoch: uint64(c.LatestEpoch().Epoch)}
		response, err := c.GetReceipt(ctx, operation.Chain, operation.ID, options)
		if errors.Is(err, ErrInvalidRequest) { // A batch of protocol version 1 cannot prove one leg alone.
			options.DiscloseBlocks = true
			response, err = c.GetReceipt(ctx, operation.Chain, operation.ID, options)
		}
		if errors.Is(err, ErrInvalidRequest) && index == 0 { // The ID is that of an operation without legs.
			response, err = c.getPaymentStatus(ctx, operation.Chain, operation.ID)
		}
		payment = response.GetPayment()
		return err
	})
	if err == nil && payment == nil {
		err = newProofError("the lookup of operation %v returned no payment", operation.ID)
	}
	return payment, err
}

// findOutcome returns the answer for WaitSent.
func (l *legLookup) findOutcome() (*cairnv1.SubmitResult, error) {
	s := l.submission
	payment, err := l.fetchLeg(0)
	if err != nil {
		return nil, err
	}
	answer := s.describeOutcome(payment)
	if payment.Digest == "" { // The leg does not show the operation's other fields.
		err = s.client.runInSlot(s.ctx, s.client.proofSlots, s.estimateProofBytes(), func(ctx context.Context) error { return s.checkOperationProof(ctx, answer) })
	} else if payment.Digest != s.operation.ComputeDigest(s.client.network.ID).String() {
		err = errProvenConflict
	}
	switch {
	case errors.Is(err, errProvenConflict):
		return s.describeConflict(payment.BlockHeight), nil
	case err != nil:
		return nil, err
	default:
		return answer, nil
	}
}

func (l *legLookup) findCredit(index int) (*cairnv1.CreditResult, error) {
	s := l.submission
	key := apiconv.GetCreditKey(apiconv.BuildCreditQuery(l.transfer, index, 0))
	l.mutex.Lock()
	credit, isDenied := l.credits[key], l.isDenied
	l.mutex.Unlock()
	if credit != nil {
		return credit, nil
	}
	payment, err := l.fetchLeg(index)
	if err != nil {
		return nil, err
	}
	for _, leg := range payment.Legs {
		if int(leg.Index) == index && leg.Status != cairnv1.Status_STATUS_SENT {
			credit = describeCredit(leg)
		}
	}
	if credit == nil {
		return nil, fmt.Errorf("leg %d of operation %v is still in flight", index, l.transfer.ID)
	}
	if credit.BatchHeight > 0 && !isDenied && s.isLargeTransfer() {
		l.indexBatch(s.client.network.PartitionOf(key.Recipient), BatchHeight(credit.BatchHeight))
	}
	return credit, nil
}

// indexBatch adds the operation's credits in one batch. After a failure, each needs its own lookup.
func (l *legLookup) indexBatch(partition PartitionID, height BatchHeight) {
	c, operation := l.submission.client, l.transfer
	results, err := shareFetch(l.submission.ctx, c, fmt.Sprintln("batch", partition, height), func(context.Context) (*resultIndex, error) {
		return c.fetchBatchResults(partition, height)
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDenied = l.isDenied || errors.Is(err, ErrPermissionDenied); err != nil {
		return
	}
	for index := range operation.Legs {
		key := apiconv.GetCreditKey(apiconv.BuildCreditQuery(operation, index, 0))
		if credit, ok := results.credits[key]; ok {
			l.credits[key] = &cairnv1.CreditResult{Status: credit.status, BlockHeight: uint64(credit.height), BatchHeight: uint64(height)}
		}
	}
}
