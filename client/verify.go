package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxConcurrentProofs bounds the proofs that one transfer fetches at a time.
const maxConcurrentProofs = 32

var (
	errProvenConflict = errors.New("the certified block holds another operation with this ID")
	errProofTimeout   = errors.New("the download of a proof has timed out")
)

// verifyAnswer repeats attemptVerification until it succeeds or the caller's context
// ends, because nodes can fail between a result and its proof.
func (s *submission) verifyAnswer() *cairnv1.SubmitResult {
	for retryCount := 0; ; retryCount++ {
		answer, err := s.attemptVerification(retryCount)
		if err == nil {
			return answer
		}
		if s.isRejection() {
			return &cairnv1.SubmitResult{Error: s.answer.Error.AssumeEarlierAttempt()}
		}
		// An error has no block proof that a later attempt could fetch.
		if !errors.Is(err, errNoAgreement) || s.answer.Status != cairnv1.Status_STATUS_UNSPECIFIED {
			select {
			case <-time.After(drawRetryDelay(retryCount)):
				continue
			case <-s.ctx.Done():
			case <-s.client.ctx.Done():
			}
		}
		if s.answer.Status == cairnv1.Status_STATUS_UNSPECIFIED && s.answer.Error.Is(ErrOutcomeUnknown) && s.answer.Error.Effect == EffectUnknown {
			return s.answer
		}
		return &cairnv1.SubmitResult{Error: newProofError("the answer of %s for operation %v is neither proven nor confirmed by f+1 validators: %v",
			s.validator, s.operation.ID, err)}
	}
}

// attemptVerification returns the answer if the blocks that it names support it. Otherwise it
// returns what a receipt proves or, failing that, what f+1 validators agree on.
func (s *submission) attemptVerification(retryCount int) (*cairnv1.SubmitResult, error) {
	if s.answer.Error != nil {
		s.answer.Credits = nil
	}
	if s.isRejection() {
		return s.confirmRefusal()
	}
	isUnknown := s.answer.Error.Is(ErrOutcomeUnknown)
	// A group waits for its slowest answer, which may never come. So every second attempt is made alone.
	mayJoinGroup := retryCount%2 == 0
	if isUnknown && s.answer.Status == cairnv1.Status_STATUS_SENT {
		// No node has the block of a credit. Given the operation, a validator can tell from its channels.
		if confirmed, err := s.confirmAnswer(mayJoinGroup); err == nil || s.ctx.Err() == nil && retryCount < maxCreditConfirmations {
			return confirmed, err
		}
	}
	if s.answer.Error.Is(ErrExpired) || s.answer.Error.Is(ErrHoldNotOpen) {
		if confirmed, err := s.confirmExpiry(); confirmed != nil || err != nil {
			return confirmed, err
		}
	}
	cache := &s.client.resultCaches[s.client.network.PartitionOf(s.operation.Chain)]
	deniedAt := &cache.deniedAt
	if !isUnknown && time.Since(time.Unix(0, deniedAt.Load())) < deniedProofInterval {
		return s.confirmAnswer(mayJoinGroup)
	}
	isAcceptable := isUnknown && s.answer.Error.Effect == EffectUnknown
	if s.answer.Status != cairnv1.Status_STATUS_UNSPECIFIED {
		wasOverloaded := cache.isOverloaded()
		if confirmed := s.confirmInOverload(wasOverloaded); confirmed != nil {
			return confirmed, nil
		}
		err := s.verifyBlocks(func() bool { return !wasOverloaded && cache.isOverloaded() })
		// The validators drop an outcome after a while, so a result must not wait in a queue while they can confirm it.
		if err != nil && !errors.Is(err, errProvenConflict) {
			if errors.Is(err, errProofTimeout) || len(s.client.lookupSlots) == cap(s.client.lookupSlots) {
				cache.overloadedAt.Store(time.Now().UnixNano())
			}
			if confirmed := s.confirmInOverload(!wasOverloaded && cache.isOverloaded()); confirmed != nil {
				return confirmed, nil
			}
		}
		if errors.Is(err, errProvenConflict) {
			return s.describeConflict(s.answer.BlockHeight), nil
		}
		if errors.Is(err, ErrPermissionDenied) {
			deniedAt.Store(time.Now().UnixNano())
		}
		isAcceptable = err == nil
	}
	if isAcceptable && !isUnknown {
		return s.answer, nil
	}
	found, err := s.lookUpAnswer()
	if found != nil {
		return found, nil
	}
	if isAcceptable && (errors.Is(err, ErrOverloaded) || errors.Is(err, ErrRateLimited)) && retryCount < maxRefusedLookups {
		return nil, err // History may have the answer.
	}
	if isAcceptable {
		return s.answer, nil
	}
	return s.confirmAnswer(mayJoinGroup && s.isBlockPruned())
}

// confirmExpiry asks f+1 validators before any lookup in history, which has no receipt of an expired operation or a
// late capture. An outage expires a whole backlog, whose lookups would occupy every slot. It returns nil and no error if history may have the answer.
func (s *submission) confirmExpiry() (*cairnv1.SubmitResult, error) {
	confirmed, err := s.confirmAnswer(true)
	if errors.Is(err, ErrNotReady) || errors.Is(err, ErrOverloaded) || err == nil && !confirmed.Error.Is(ErrOutcomeUnknown) {
		return confirmed, err
	}
	return nil, nil
}

// confirmInOverload returns the outcome that f+1 validators confirm, or nil. A group costs them
// two calls for 500 results, where proofs and lookups would cost several calls for each.
func (s *submission) confirmInOverload(isOverloaded bool) *cairnv1.SubmitResult {
	if !isOverloaded || s.answer.Error != nil {
		return nil
	}
	if confirmed, err := s.confirmAnswer(true); err == nil && confirmed.Error == nil {
		return confirmed
	}
	return nil
}

// verifyBlocks requests no proof if an overload has begun while it waited for its slot.
func (s *submission) verifyBlocks(hasOverloadBegun func() bool) error {
	if s.client.config.TrustNodes {
		return nil
	}
	return s.client.runInSlot(s.ctx, s.client.proofSlots, s.estimateProofBytes(), func(ctx context.Context) error {
		if hasOverloadBegun() && s.answer.Error == nil {
			return ErrOverloaded
		}
		err := s.checkProofs(ctx)
		if err != nil && !errors.Is(err, errProvenConflict) && ctx.Err() != nil {
			err = errors.Join(errProofTimeout, err)
		}
		return err
	})
}

func (s *submission) estimateProofBytes() int { return proofBytesPerOperationByte * len(s.encoded) }

// isBlockPruned reports whether no known node has the operation's block that the answer names.
func (s *submission) isBlockPruned() bool {
	return s.answer.BatchHeight > 0 && s.client.pool.IsPruned(s.client.network.PartitionOf(s.operation.Chain), BatchHeight(s.answer.BatchHeight))
}

// lookUpAnswer answers a submission from history. Its answer is nil unless a receipt proves that the requested
// wait has ended or more than the validators know, or f+1 members attest an expiry.
func (s *submission) lookUpAnswer() (answer *cairnv1.SubmitResult, err error) {
	if !s.isLargeTransfer() {
		err = s.runLookup(metadataTimeout/2, func(ctx context.Context) error {
			response, err := s.fetchPayment(ctx)
			if response.GetPayment() != nil {
				answer, err = s.convertPayment(ctx, response.Payment)
			}
			return err
		})
	}
	// While the validators remember the outcome, a confirmation costs less.
	if s.answer.Error.Is(ErrOutcomeUnknown) && (s.isLargeTransfer() || errors.Is(err, ErrPermissionDenied) && s.operation.Kind == protocol.OperationTransfer) {
		if answer, err = s.lookUpLegs(); answer != nil && err != nil {
			answer.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "not every credit could be proven: %v", err)
			return answer, nil
		}
	}
	if errors.Is(err, ErrExpired) {
		return &cairnv1.SubmitResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED, "%v", err)}, nil
	}
	return answer, err
}

// fetchPayment is getPaymentStatus for the operation. A pruned block can still come from an archive that only the
// nodes know. But each node asks all others for it, so one failure stands for the rest of a backlog.
func (s *submission) fetchPayment(ctx context.Context) (*cairnv1.GetPaymentResponse, error) {
	failedAt, isPruned := &s.client.prunedLookupFailedAt[s.client.network.PartitionOf(s.operation.Chain)], s.isBlockPruned()
	if isPruned && time.Since(time.Unix(0, failedAt.Load())) < prunedLookupInterval {
		return nil, ErrPruned
	}
	response, err := s.client.getPaymentStatus(ctx, s.operation.Chain, s.operation.ID)
	if err != nil && isPruned {
		failedAt.Store(time.Now().UnixNano())
	}
	return response, err
}

// runLookup calls lookUp in a lookup slot. Once the validators have dropped the outcome, history is
// its only source, so an attempt that times out queues again with twice the timeout.
func (s *submission) runLookup(timeout time.Duration, lookUp func(context.Context) error) error {
	for retryCount := 0; ; retryCount++ {
		hasTimedOut := false
		err := s.client.runInSlotWithTimeout(s.ctx, s.client.lookupSlots, timeout<<retryCount, func(ctx context.Context) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if retryCount > 0 { // Only the first attempt may outlast the caller's context.
				defer context.AfterFunc(s.ctx, cancel)()
			}
			err := lookUp(ctx)
			deadline, _ := ctx.Deadline() // A node's report of the deadline can precede ctx.Err.
			hasTimedOut = err != nil && time.Until(deadline) < deadlineTolerance
			return err
		})
		if !hasTimedOut || retryCount == maxLookupTimeoutRetries || s.ctx.Err() != nil || !s.answer.Error.Is(ErrOutcomeUnknown) {
			return err
		}
	}
}

// runInSlot is runInSlotWithTimeout with metadataTimeout and the time to transfer byteCount over a slow link.
func (c *Client) runInSlot(callerContext context.Context, slots chan struct{}, byteCount int, run func(context.Context) error) error {
	return c.runInSlotWithTimeout(callerContext, slots, metadataTimeout+computeTransferTime(byteCount, minTransferRate), run)
}

// runInSlotWithTimeout calls run with a timeout that starts once one of slots is free. Without that limit, the results
// of a backlog would time out together, in every attempt. After metadataTimeout, run also ends with callerContext.
func (c *Client) runInSlotWithTimeout(callerContext context.Context, slots chan struct{}, timeout time.Duration, run func(context.Context) error) error {
	select {
	case slots <- struct{}{}:
	case <-callerContext.Done():
		// That may have ended only the wait for credits; "sent" still needs its proof.
		select {
		case slots <- struct{}{}:
		case <-time.After(metadataTimeout):
			return callerContext.Err()
		}
	}
	defer func() { <-slots }()
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	extension := time.AfterFunc(metadataTimeout, func() {
		select {
		case <-callerContext.Done():
			cancel()
		case <-ctx.Done():
		}
	})
	defer extension.Stop()
	return run(ctx)
}

// checkProofs checks the operation's block and each credit's block against the answer.
func (s *submission) checkProofs(ctx context.Context) error {
	if err := s.checkOperationProof(ctx, s.answer); err != nil || len(s.answer.Credits) == 0 {
		return err
	}
	// One failure decides the result, and further downloads would delay the confirmation that replaces them.
	checks, groupContext := errgroup.WithContext(context.WithoutCancel(ctx))
	checks.SetLimit(maxConcurrentProofs)
	for leg := 1; leg < len(s.answer.Credits) && groupContext.Err() == nil; leg++ {
		checks.Go(func() error { return s.checkCreditProof(ctx, leg) })
	}
	return cmp.Or(s.checkCreditProof(ctx, 0), checks.Wait())
}

func (s *submission) checkOperationProof(ctx context.Context, answer *cairnv1.SubmitResult) error {
	operation, networkID := s.operation, s.client.network.ID
	results, err := s.client.fetchResults(ctx, operation.Chain, BlockHeight(answer.BlockHeight), BatchHeight(answer.BatchHeight))
	if err != nil {
		return err
	}
	certified, ok := results.operations[operationKey{operation.Chain, operation.ID}]
	if ok && uint64(certified.height) == answer.BlockHeight {
		if certified.executed.Operation.ComputeDigest(networkID) != operation.ComputeDigest(networkID) {
			return errProvenConflict
		}
		effects := certified.executed.GetEffects()
		proven := apiconv.DescribeOutcome(certified.executed.Result, effects.FirstID)
		hasPayout := !s.needsPayout() || bytes.Equal(protocol.AppendLegs(nil, effects.Payout), protocol.AppendLegs(nil, apiconv.ParseLegs(answer.Payout)))
		if proven.DeclineReason == answer.DeclineReason && proven.FirstId == answer.FirstId && hasPayout &&
			(proven.DeclineReason != "") == (answer.Status == cairnv1.Status_STATUS_DECLINED) {
			return nil
		}
	}
	return newProofError("block %d of chain %d lacks the reported outcome", answer.BlockHeight, operation.Chain)
}

func (s *submission) checkCreditProof(ctx context.Context, leg int) error {
	credit := s.answer.Credits[leg]
	if credit.BlockHeight == 0 {
		return newProofError("the credit of leg %d names no block", leg)
	}
	key := apiconv.GetCreditKey(apiconv.BuildCreditQuery(s.getTransfer(), leg, 0))
	results, err := s.client.fetchResults(ctx, key.Recipient, BlockHeight(credit.BlockHeight), BatchHeight(credit.BatchHeight))
	if err == nil && results.credits[key] != (certifiedCredit{BlockHeight(credit.BlockHeight), credit.Status}) {
		err = newProofError("block %d of chain %d lacks the credit of leg %d", credit.BlockHeight, key.Recipient, leg)
	}
	return err
}

func (s *submission) describeConflict(blockHeight uint64) *cairnv1.SubmitResult {
	return &cairnv1.SubmitResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_CONFLICT,
		"operation ID %v was used with other fields in block %d of chain %d", s.operation.ID, blockHeight, s.operation.Chain)}
}
