package api

import (
	"context"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// After "expired", "declined" or "not applied", a caller may pay again under a new ID. So the
// server passes on such an answer from other validators only if f+1 of them give it. The same
// holds for "sent", after which a caller stops repeating the operation.

// isRefusal reports whether result says that the operation has moved no money.
func isRefusal(result *cairnv1.SubmitResult) bool {
	return result.Status == cairnv1.Status_STATUS_DECLINED ||
		result.Error != nil && result.Error.Effect != cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN || isDefinite(result.Error)
}

// isDefinite reports whether the reason of failure, which may be nil, implies a known effect and no retry.
func isDefinite(failure *cairnv1.Error) bool {
	if failure == nil {
		return false
	}
	classified := reclassifyError(failure)
	return !classified.Retryable && classified.Effect != cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN
}

// convertCallFailure returns the error of another validator's call with items as a retryable one of
// unknown effect. Only the results of items can be confirmed.
func convertCallFailure(err error) *cairnv1.Error {
	if failure := reclassifyError(cairnv1.ConvertError(err)); failure.Retryable {
		return failure.AssumeEarlierAttempt()
	}
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "unconfirmed answer: %v", err)
}

// confirmRefusals repeats on other members each of submissions that source has refused or reported as sent. Unless
// f of them agree, it replaces that element of results with a retryable error. A refusal that is not final has an
// unknown effect, because a faulty source can submit the operation later. After an error, results must not be used.
func (s *Server) confirmRefusals(ctx context.Context, to destination, source *nodepool.Endpoint, submissions []*cairnv1.Submission, results []*cairnv1.SubmitResult,
) error {
	request := &cairnv1.SubmitRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	var refusals []*cairnv1.SubmitResult
	for index, result := range results {
		switch {
		case !isRefusal(result) && result.Status == cairnv1.Status_STATUS_UNSPECIFIED:
		case result.Status == cairnv1.Status_STATUS_UNSPECIFIED && result.Error.Retryable && !isDefinite(result.Error) &&
			result.Error.Effect == cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED:
			result.Error = result.Error.AssumeEarlierAttempt() // Repeating it would add to an overload.
		default:
			refusals, request.Submissions = append(refusals, result), append(request.Submissions, buildRepetition(submissions[index], result))
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	committee, err := s.fetchCommittee(to.partition)
	// An expiry or a conflict shows a later state, without naming its height.
	if err == nil && slices.ContainsFunc(refusals, func(refusal *cairnv1.SubmitResult) bool { return nodepool.SummarizeResult(refusal).IsFinal }) {
		err = s.acknowledgeLatestHeight(to.partition, source)
	}
	requiredCount := committee.FaultLimit() + 1 - countMembers(committee, []protocol.PublicKey{source.Key})
	if err != nil || requiredCount == 0 {
		return err
	}
	for index, tally := range repeatRefusals(ctx, s.listOtherMembers(to, source.Key), requiredCount, request, refusals) {
		refusal := refusals[index]
		isNotApplied := refusal.Error.GetEffect() == cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED
		switch {
		case tally.agreementCount < requiredCount:
			refusal.Reset()
			refusal.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"%s has answered, but %d other members agree, expected %d", source.Name, tally.agreementCount, requiredCount)
		case isNotApplied && tally.hasOutcome:
			refusal.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"%s refused the operation, but another member reports that it has executed", source.Name)
		default:
			refusal.Error = refusal.Error.AssumeEarlierAttempt()
		}
	}
	return nil
}

// buildRepetition returns what another member needs to confirm result. That lacks the
// signature, so that it cannot execute, unless result is final or concerns the signature.
func buildRepetition(submitted *cairnv1.Submission, result *cairnv1.SubmitResult) *cairnv1.Submission {
	if result.Error == nil || result.Error.Reason == cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE ||
		reclassifyError(result.Error).Effect != cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED {
		return submitted
	}
	operation, _ := decodeSubmission(submitted) // It was decoded before it was forwarded.
	return apiconv.BuildUnsignedSubmission(operation, submitted.SkipRecipientCheck)
}

// refusalTally summarizes the repetitions of one refused submission.
type refusalTally struct {
	agreementCount int
	hasOutcome     bool
}

// repeatRefusals sends request to members until requiredCount of them agree with each of refusals.
func repeatRefusals(ctx context.Context, members []*nodepool.Endpoint, requiredCount int, request *cairnv1.SubmitRequest, refusals []*cairnv1.SubmitResult,
) []refusalTally {
	tallies := make([]refusalTally, len(refusals))
	repeat := func(ctx context.Context, endpoint *nodepool.Endpoint) ([]*cairnv1.SubmitResult, error) {
		response, err := endpoint.Service.Submit(ctx, request)
		if err == nil {
			err = checkItemResults(response.Results, len(refusals))
		}
		return response.GetResults(), err
	}
	for answer := range nodepool.CallKeys(ctx, members, requiredCount, nodepool.ReadHedgeDelay, repeat) {
		isConfirmed := answer.Err == nil
		for index, result := range answer.Value {
			if nodepool.SummarizeResult(result) == nodepool.SummarizeResult(refusals[index]) {
				tallies[index].agreementCount++
			}
			tallies[index].hasOutcome = tallies[index].hasOutcome || result.Status != cairnv1.Status_STATUS_UNSPECIFIED
			isConfirmed = isConfirmed && tallies[index].agreementCount >= requiredCount
		}
		if isConfirmed {
			break // CallKeys cancels the other calls and waits for them.
		}
	}
	return tallies
}

// confirmCredits repeats on other members each of queries that source has reported as credited, refunded or
// never sent. Unless f+1 members agree, it replaces that element of results with a retryable error.
func (s *Server) confirmCredits(ctx context.Context, to destination, source *nodepool.Endpoint, queries []*cairnv1.CreditQuery, results []*cairnv1.CreditResult) {
	request := &cairnv1.WaitCreditsRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	var claims []*cairnv1.CreditResult
	for index, result := range results {
		if result.Error != nil {
			result.Error = reclassifyError(result.Error)
		}
		if result.Status != cairnv1.Status_STATUS_UNSPECIFIED || isDefinite(result.Error) {
			claims, request.Queries = append(claims, result), append(request.Queries, queries[index])
		}
	}
	if len(claims) == 0 {
		return
	}
	compare := func(ctx context.Context, endpoint *nodepool.Endpoint) (agreements []bool, err error) {
		response, err := endpoint.Service.WaitCredits(ctx, request)
		if err == nil {
			err = checkItemResults(response.Results, len(claims))
		}
		for index := 0; err == nil && index < len(claims); index++ {
			result, claim := response.Results[index], claims[index]
			agreements = append(agreements, result.Status == claim.Status && result.Error.GetReason() == claim.Error.GetReason())
		}
		return agreements, err
	}
	for index, isConfirmed := range s.confirmItems(ctx, to, source.Key, len(claims), nodepool.WaitHedgeDelay, compare) {
		if !isConfirmed {
			claims[index].Reset()
			claims[index].Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "fewer than f+1 members agree with %s about the credit", source.Name)
		}
	}
}
