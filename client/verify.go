package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/apiconv"
	"github.com/corvane-pay/cairn/internal/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxConcurrentProofs bounds the proofs that one transfer fetches at a time.
const maxConcurrentProofs = 32

// errNoAgreement reports that every known member has answered without f+1 agreeing.
var errNoAgreement = errors.New("too few of the known committee members agree")

// verifyAnswer repeats attemptVerification until it succeeds or the caller's context
// ends, because nodes can fail between a result and its proof.
func (s *submission) verifyAnswer() *cairnv1.SubmitResult {
	for retryCount := 0; ; retryCount++ {
		answer, err := s.attemptVerification()
		if err == nil {
			return answer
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
		return &cairnv1.SubmitResult{Error: newProofError("the answer of %s for operation %v is neither proven nor confirmed by f+1 validators: %v",
			s.validator, s.operation.ID, err)}
	}
}

// attemptVerification returns the answer if the blocks that it names support it. Otherwise it
// returns what a receipt proves or, failing that, what f+1 validators agree on.
func (s *submission) attemptVerification() (*cairnv1.SubmitResult, error) {
	if s.answer.Error != nil {
		s.answer.Credits = nil
	}
	isUnknown := s.answer.Error.Is(ErrOutcomeUnknown)
	isAcceptable := isUnknown && s.answer.Error.Effect != EffectFinal
	if s.answer.Status != cairnv1.Status_STATUS_UNSPECIFIED {
		isAcceptable = s.client.config.TrustNodes || s.runInSlot(s.client.proofSlots, s.checkProofs) == nil
	}
	answer := s.answer
	if isAcceptable && !isUnknown {
		return answer, nil
	}
	err := s.runInSlot(s.client.lookupSlots, func(ctx context.Context) (err error) {
		if found := s.lookUpAnswer(ctx); found != nil {
			answer = found
		} else if !isAcceptable {
			answer, err = s.confirmAnswer(ctx)
		}
		return err
	})
	if err != nil && !isAcceptable {
		return nil, err
	}
	return answer, nil
}

// runInSlot calls run with a timeout that starts once one of slots is free. Without that limit,
// the results of a backlog would time out together, in every attempt. See journal/client-api.md.
func (s *submission) runInSlot(slots chan struct{}, run func(context.Context) error) error {
	select {
	case slots <- struct{}{}:
	case <-s.ctx.Done():
		// That may have ended only the wait for credits; "sent" still needs its proof.
		select {
		case slots <- struct{}{}:
		case <-time.After(metadataTimeout):
			return s.ctx.Err()
		}
	}
	defer func() { <-slots }()
	ctx, cancel := context.WithTimeout(s.client.ctx, metadataTimeout)
	defer cancel()
	return run(ctx)
}

// confirmAnswer returns what f+1 validators agree on.
func (s *submission) confirmAnswer(ctx context.Context) (*cairnv1.SubmitResult, error) {
	creditsFailed := s.answer.Status == cairnv1.Status_STATUS_SENT && s.answer.Error != nil
	confirmed, err := s.collectConfirmations(ctx, s.waitsForCredits() && !creditsFailed)
	if err != nil {
		return nil, err
	}
	confirmed.Repeated = s.answer.Repeated
	if creditsFailed && confirmed.Status == cairnv1.Status_STATUS_SENT {
		confirmed.Error = s.answer.Error
	}
	return confirmed, nil
}

// checkProofs checks the operation's block and each credit's block against the answer.
func (s *submission) checkProofs(ctx context.Context) error {
	if err := s.checkOperationProof(ctx); err != nil || len(s.answer.Credits) == 0 {
		return err
	}
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentProofs)
	for leg := 1; leg < len(s.answer.Credits); leg++ {
		checks.Go(func() error { return s.checkCreditProof(ctx, leg) })
	}
	return cmp.Or(s.checkCreditProof(ctx, 0), checks.Wait())
}

func (s *submission) checkOperationProof(ctx context.Context) error {
	answer, operation, networkID := s.answer, s.operation, s.client.network.ID
	facts, err := s.client.fetchFacts(ctx, operation.Chain, BlockHeight(answer.BlockHeight), BatchHeight(answer.BatchHeight))
	if err != nil {
		return err
	}
	fact, ok := facts.operations[operationKey{operation.Chain, operation.ID}]
	if ok && uint64(fact.height) == answer.BlockHeight && fact.executed.Operation.ComputeDigest(networkID) == operation.ComputeDigest(networkID) {
		reason := apiconv.FormatDeclineReason(fact.executed.Result)
		if reason == answer.DeclineReason && (reason != "") == (answer.Status == cairnv1.Status_STATUS_DECLINED) {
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
	key := apiconv.GetCreditKey(apiconv.BuildCreditQuery(s.operation, leg, 0))
	facts, err := s.client.fetchFacts(ctx, key.Recipient, BlockHeight(credit.BlockHeight), BatchHeight(credit.BatchHeight))
	if err == nil && facts.credits[key] != (creditFact{BlockHeight(credit.BlockHeight), credit.Status}) {
		err = newProofError("block %d of chain %d lacks the credit of leg %d", credit.BlockHeight, key.Recipient, leg)
	}
	return err
}

// answerSummary is the part of an answer on which honest validators agree.
type answerSummary struct {
	status                   cairnv1.Status
	declineReason            string
	blockHeight, batchHeight uint64
	reason                   cairnv1.ErrorReason
	// legStatuses has one byte per credit.
	legStatuses string
}

// collectConfirmations repeats the submission on one committee member after another
// until f+1 of them, and so at least one honest one, give the same answer from their own state.
func (s *submission) collectConfirmations(ctx context.Context, waitForCredits bool) (*cairnv1.SubmitResult, error) {
	committee, err := s.client.SyncEpochs(ctx, 0)
	if err != nil {
		return nil, err
	}
	repeated := &cairnv1.Submission{EncodedOperation: s.encoded, SkipRecipientCheck: s.options.SkipRecipientCheck}
	if waitForCredits {
		repeated.Wait = cairnv1.Wait_WAIT_CREDITED
	}
	request := &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{repeated}, Routing: cairnv1.Routing_ROUTING_LOCAL}
	type confirmation struct {
		member PublicKey
		answer *cairnv1.SubmitResult
	}
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (confirmation, error) {
		response, err := endpoint.Service.Submit(ctx, request)
		switch {
		case err != nil:
			return confirmation{}, err
		case len(response.Results) != 1:
			return confirmation{}, newProofError("node returned %d results for one submission", len(response.Results))
		case response.Results[0].Error.GetRetryable():
			return confirmation{}, response.Results[0].Error
		}
		return confirmation{endpoint.Key, response.Results[0]}, nil
	}
	candidates := slices.DeleteFunc(s.client.pool.ListCandidates(s.client.network.PartitionOf(s.operation.Chain)), func(e *nodepool.Endpoint) bool {
		_, isMember := committee.FindMember(e.Key)
		return !isMember
	})
	for counts := map[answerSummary]int{}; len(candidates) > 0; {
		next, err := nodepool.Call(ctx, candidates, nodepool.ReadHedgeDelay, invoke)
		if err != nil {
			return nil, err
		}
		if key := summarizeAnswer(next.answer); !slices.ContainsFunc(next.answer.Credits, (*cairnv1.CreditResult).GetIndirect) {
			if counts[key]++; counts[key] > committee.FaultLimit() {
				return key.buildAnswer(next.answer.Error.GetMessage()), nil
			}
		}
		candidates = slices.DeleteFunc(candidates, func(e *nodepool.Endpoint) bool { return e.Key == next.member })
	}
	return nil, errNoAgreement
}

func summarizeAnswer(answer *cairnv1.SubmitResult) answerSummary {
	legStatuses := make([]byte, len(answer.Credits))
	for leg, credit := range answer.Credits {
		legStatuses[leg] = byte(credit.Status)
	}
	return answerSummary{answer.Status, answer.DeclineReason, answer.BlockHeight, answer.BatchHeight, answer.Error.GetReason(), string(legStatuses)}
}

// buildAnswer returns an answer with no field that only one validator vouches for,
// except errorMessage.
func (v answerSummary) buildAnswer(errorMessage string) *cairnv1.SubmitResult {
	answer := &cairnv1.SubmitResult{
		Status: v.status, DeclineReason: v.declineReason, BlockHeight: v.blockHeight, BatchHeight: v.batchHeight,
	}
	if v.reason != cairnv1.ErrorReason_ERROR_REASON_UNSPECIFIED {
		answer.Error = cairnv1.NewError(v.reason, "%s", errorMessage).AssumeEarlierAttempt()
	}
	for _, status := range []byte(v.legStatuses) {
		answer.Credits = append(answer.Credits, &cairnv1.CreditResult{Status: cairnv1.Status(status)})
	}
	return answer
}
