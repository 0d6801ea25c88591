package api

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// After "expired", "declined" or "not applied", a caller may pay again under a new ID. So the
// server passes on such an answer from other validators only if f+1 of them give it.

// isRefusal reports whether result says that the operation has moved no money.
func isRefusal(result *cairnv1.SubmitResult) bool {
	return result.Status == cairnv1.Status_STATUS_DECLINED || result.Error != nil && result.Error.Effect != cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN
}

// confirmRefusals repeats on other members each of submissions that source has refused. Unless
// f of them agree, it replaces that element of results with an error of unknown effect. A member in
// another state can admit a repetition, so "not applied" also needs a refusal of every repetition.
func (s *Server) confirmRefusals(ctx context.Context, to destination, source *nodepool.Endpoint, submissions []*cairnv1.Submission, results []*cairnv1.SubmitResult) {
	requiredCount := s.config.Verifier.LatestEpoch().FaultLimit()
	if !s.isMember(source.Key) {
		requiredCount++
	}
	request := &cairnv1.SubmitRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	var refusals []*cairnv1.SubmitResult
	for index, result := range results {
		switch {
		case !isRefusal(result):
		case result.Status == cairnv1.Status_STATUS_UNSPECIFIED && result.Error.Retryable && result.Error.Effect == cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED:
			result.Error = result.Error.AssumeEarlierAttempt() // Repeating it would add to an overload.
		default:
			refusals, request.Submissions = append(refusals, result), append(request.Submissions, submissions[index])
		}
	}
	if len(refusals) == 0 || requiredCount == 0 {
		return
	}
	others := slices.DeleteFunc(s.listCandidates(to), func(other *nodepool.Endpoint) bool { return other.Key == source.Key || !s.isMember(other.Key) })
	for index, tally := range repeatRefusals(ctx, others, requiredCount, request, refusals) {
		refusal := refusals[index]
		isNotApplied := refusal.Error.GetEffect() == cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED
		switch {
		case tally.agreementCount < requiredCount:
			refusal.Reset()
			refusal.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"%s refused the operation, but %d other members agree, expected %d", source.Name, tally.agreementCount, requiredCount)
		case isNotApplied && tally.hasOutcome:
			refusal.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"%s refused the operation, but another member reports that it has executed", source.Name)
		case tally.mayBeAdmitted:
			refusal.Error = refusal.Error.AssumeEarlierAttempt()
		}
	}
}

// refusalTally summarizes the repetitions of one refused submission.
type refusalTally struct {
	agreementCount            int
	hasOutcome, mayBeAdmitted bool
}

// repeatRefusals sends request to members until requiredCount of them agree with each of refusals.
// The tallies also cover the calls that failed or were abandoned.
func repeatRefusals(ctx context.Context, members []*nodepool.Endpoint, requiredCount int, request *cairnv1.SubmitRequest, refusals []*cairnv1.SubmitResult,
) []refusalTally {
	var mutex sync.Mutex
	tallies := make([]refusalTally, len(refusals))
	repeat := func(ctx context.Context, endpoint *nodepool.Endpoint) ([]*cairnv1.SubmitResult, error) {
		response, err := endpoint.Service.Submit(ctx, request)
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
			return nil, err // The request was not sent.
		}
		if err == nil {
			err = checkItemResults(response.Results, len(refusals))
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index := range tallies {
			tally := &tallies[index]
			if err != nil || response.Results[index].Error.GetEffect() != cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED {
				tally.mayBeAdmitted = true
			}
			if err == nil && response.Results[index].Status != cairnv1.Status_STATUS_UNSPECIFIED {
				tally.hasOutcome = true
			}
		}
		return response.GetResults(), err
	}
	for answer := range nodepool.CallKeys(ctx, members, requiredCount, nodepool.WaitHedgeDelay, repeat) {
		isConfirmed := answer.Err == nil
		for index, result := range answer.Value {
			if nodepool.SummarizeResult(result) == nodepool.SummarizeResult(refusals[index]) {
				tallies[index].agreementCount++
			}
			isConfirmed = isConfirmed && tallies[index].agreementCount >= requiredCount
		}
		if isConfirmed {
			break // CallKeys cancels the other calls and waits for them.
		}
	}
	return tallies
}

// forwardedBlock is one node's answer to FindBlock.
type forwardedBlock struct {
	proof   *protocol.BlockProof
	encoded []byte
	expiry  error
	// isTrusted reports an archive or a node of the server's own validator.
	isTrusted bool
}

// forwardBlockSearch is fetchBlock on candidates. It verifies the block, and needs an expiry from a trusted node or f+1 members.
func (s *Server) forwardBlockSearch(ctx context.Context, to destination, candidates []*nodepool.Endpoint, request *cairnv1.FindBlockRequest,
) (*protocol.BlockProof, []byte, error) {
	call := buildForwardedCall(s, to, request, cairnv1.CairnServiceClient.FindBlock)
	findBlock := func(ctx context.Context, endpoint *nodepool.Endpoint) (forwardedBlock, error) {
		response, err := call(ctx, endpoint)
		answer := forwardedBlock{encoded: response.GetProof(), isTrusted: endpoint.Archive || endpoint.Key == s.config.Self.Key}
		if cairnv1.ConvertError(err).GetReason() == cairnv1.ErrorReason_ERROR_REASON_EXPIRED {
			answer.expiry = endpoint.WrapError(err)
			return answer, nil
		}
		if err != nil || len(answer.encoded) == 0 {
			return answer, err
		}
		if answer.proof, err = codec.Decode[protocol.BlockProof](answer.encoded); err != nil {
			return answer, err
		}
		header := &answer.proof.Certificate.Header
		if answer.isTrusted && s.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
			return answer, nil
		}
		if err = s.config.Verifier.VerifyBlockProof(answer.proof); err == nil {
			s.getFloor(header.Partition).raiseTo(uint64(header.Height))
		}
		return answer, err
	}
	expiryCount := 0
	for answer := range nodepool.CallKeys(ctx, candidates, 1, nodepool.ReadHedgeDelay, findBlock) {
		if answer.Value.expiry == nil {
			return answer.Value.proof, answer.Value.encoded, answer.Err
		}
		if s.isMember(answer.Key) {
			expiryCount++
		}
		if answer.Value.isTrusted || expiryCount > s.config.Verifier.LatestEpoch().FaultLimit() {
			return nil, nil, answer.Value.expiry
		}
	}
	return nil, nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "%d members report that the operation has expired, expected f+1", expiryCount)
}
