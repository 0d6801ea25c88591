package api

import (
	"context"
	"slices"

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
// f of them agree, it replaces that element of results with an error of unknown effect.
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
	repeat := func(ctx context.Context, endpoint *nodepool.Endpoint) ([]*cairnv1.SubmitResult, error) {
		response, err := endpoint.Service.Submit(ctx, request)
		if err != nil {
			return nil, err
		}
		return response.Results, checkItemResults(response.Results, len(refusals))
	}
	agreementCounts := make([]int, len(refusals))
	for answer := range nodepool.CallKeys(ctx, others, requiredCount, nodepool.WaitHedgeDelay, repeat) {
		for index, result := range answer.Value {
			if nodepool.SummarizeResult(result) == nodepool.SummarizeResult(refusals[index]) {
				agreementCounts[index]++
			}
		}
		if slices.Min(agreementCounts) >= requiredCount {
			return
		}
	}
	for index, refusal := range refusals {
		if agreementCounts[index] < requiredCount {
			refusal.Reset()
			refusal.Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"%s refused the operation, but %d other members agree, expected %d", source.Name, agreementCounts[index], requiredCount)
		}
	}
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
