package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The server passes on a block of another validator or an archive only with a valid proof, and state only if f+1 members give it.

// stateRequest is a read of current state.
type stateRequest interface{ GetOptions() *cairnv1.ReadOptions }

// buildCheckedCall is buildForwardedCall for an answer to a client. A false answer is an error of its endpoint.
func buildCheckedCall[Request, Response any](ctx context.Context, s *Server, to destination, request *Request, method unaryMethod[Request, Response],
) func(context.Context, *nodepool.Endpoint) (*Response, error) {
	arrivalContext := recordArrivalTime(ctx) // One survey covers all calls.
	call := buildForwardedCall(arrivalContext, s, to, request, method)
	return func(ctx context.Context, source *nodepool.Endpoint) (*Response, error) {
		if channels, isChannels := any(request).(*cairnv1.GetChannelsRequest); source.Key == s.config.Self.Key || isChannels && len(channels.Queries) == 0 {
			return call(ctx, source)
		}
		switch typed := any(request).(type) {
		case *cairnv1.GetBlockRequest:
			response, err := s.fetchVerifiedBlock(ctx, to, source, typed)
			return any(response).(*Response), err
		case stateRequest:
			read := confirmedRead[Response]{server: s, to: to, source: source, includesProof: typed.GetOptions().GetIncludeProof()}
			read.call = func(ctx context.Context, endpoint *nodepool.Endpoint, minimum uint64) (*Response, error) {
				cloned := any(proto.Clone(typed.(proto.Message)))
				options := cloned.(stateRequest).GetOptions()
				options.MinBatchHeight, options.IncludeProof = max(options.MinBatchHeight, minimum), options.IncludeProof && endpoint == source
				return buildForwardedCall(arrivalContext, s, to, cloned.(*Request), method)(ctx, endpoint)
			}
			return nodepool.RepeatUntilAgreement(0, func(minimum protocol.BatchHeight, isRepeated bool) (*Response, protocol.BatchHeight, error) {
				response, highest, err := read.runRound(ctx, uint64(minimum), isRepeated)
				return response, protocol.BatchHeight(highest), err
			})
		default:
			return call(ctx, source)
		}
	}
}

// confirmedRead is a read of state from source that other members must confirm.
type confirmedRead[Response any] struct {
	server *Server
	to     destination
	source *nodepool.Endpoint
	// includesProof is the option of the request.
	includesProof bool
	// call acknowledges the height of its answer. Only that of source has proofs.
	call func(ctx context.Context, endpoint *nodepool.Endpoint, minimum uint64) (*Response, error)
}

// runRound is one round of nodepool.RepeatUntilAgreement. The first asks the fewest members, after source.
// If isRepeated, the state is changing, so all nodes wait for the batch at minimum together.
func (r *confirmedRead[Response]) runRound(ctx context.Context, minimum uint64, isRepeated bool) (_ *Response, highest uint64, _ error) {
	s := r.server
	committee, err := s.fetchCommittee(r.to.partition)
	if err != nil {
		return nil, 0, err
	}
	var sourceCall sync.WaitGroup
	defer sourceCall.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requested := minimum
	getResponse := sync.OnceValues(func() (*Response, error) { return r.call(ctx, r.source, requested) })
	members := s.listOtherMembers(r.to, r.source.Key)
	answerCount := countMembers(committee, []protocol.PublicKey{r.source.Key})
	missingCount, width := committee.FaultLimit()+1-answerCount, len(members)
	sourceFailure := make(chan error, 1)
	if isRepeated {
		sourceCall.Go(func() {
			if _, err := getResponse(); err != nil {
				sourceFailure <- err
				cancel() // There is nothing to confirm, and the others may be paused.
			}
		})
	} else {
		response, err := getResponse()
		if err != nil || missingCount == 0 {
			return response, 0, err
		}
		minimum, width = getShownHeight(response), missingCount
	}
	callMember := func(ctx context.Context, endpoint *nodepool.Endpoint) (*Response, error) {
		return r.call(ctx, endpoint, minimum)
	}
	var failure error
	differenceCount := 0
	for answer := range nodepool.CallKeys(ctx, members, width, nodepool.ReadHedgeDelay, callMember) {
		if failure = answer.Err; failure != nil {
			break
		}
		response, err := getResponse()
		if err != nil {
			return nil, 0, err
		}
		discountForwardedResponse(ctx, answer.Value)
		highest = max(highest, getShownHeight(response), getShownHeight(answer.Value))
		if getShownHeight(answer.Value) < getShownHeight(response) || hasBlockAfterPosition(response) || !hasSameState(response, answer.Value, r.includesProof) {
			if differenceCount++; differenceCount == 1 {
				// The others may be paused: with a drained forwarder, one such member leaves fewer than a quorum of answers.
				defer time.AfterFunc(nodepool.ReadHedgeDelay, cancel).Stop()
			}
		} else if missingCount--; missingCount == 0 {
			return response, highest, nil
		}
		if answerCount++; answerCount >= committee.Quorum() || !isRepeated && differenceCount > 1 {
			break // The others may be paused, and those that have not been called would answer later still.
		}
	}
	if len(sourceFailure) > 0 {
		return nil, 0, <-sourceFailure
	}
	if differenceCount > 0 {
		response, _ := getResponse()
		discountForwardedResponse(ctx, response)
		return nil, highest, nodepool.ErrAnswersDiffer
	}
	reason := cairnv1.ConvertError(failure).GetReason()
	if reason != cairnv1.ErrorReason_ERROR_REASON_NOT_READY && reason != cairnv1.ErrorReason_ERROR_REASON_OVERLOADED {
		reason = cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	}
	return nil, 0, cairnv1.NewError(reason, "%d more members must confirm the state: %v", missingCount, cmp.Or(failure, errNoOtherMember))
}

var errNoOtherMember = errors.New("no other member is known")

// discountForwardedResponse undoes the charge of runChargedForwarding for a response that is not passed on.
func discountForwardedResponse(ctx context.Context, response any) {
	discountResponseBytes(ctx, computeChargedBytes(int64(proto.Size(response.(proto.Message))), true))
}

// hasBlockAfterPosition reports whether a chain in response is newer than the position. A read with that minimum could then go backward.
func hasBlockAfterPosition(response any) bool {
	isNewer := func(chain *cairnv1.Chain) bool { return chain.GetBatchHeight() > getShownHeight(response) }
	switch response := response.(type) {
	case *cairnv1.GetChainResponse:
		return isNewer(response.Chain)
	case *cairnv1.GetChainsResponse:
		return slices.ContainsFunc(response.Chains, func(proven *cairnv1.ProvenChain) bool { return isNewer(proven.Chain) })
	case *cairnv1.ListChainsResponse:
		return slices.ContainsFunc(response.Chains, isNewer)
	default:
		return false
	}
}

// hasSameState reports whether confirmation, which has no proofs, shows the state in response.
// It disregards positions, and the fields that depend on the node or that f5c4ce1 lacks.
func hasSameState(response, confirmation any, includesProof bool) bool {
	isSameChain := func(a, b *cairnv1.Chain) bool { // Only a listing's hash covers all fields.
		return a != nil && b != nil && hasSameState(&cairnv1.ListChainsResponse{Chains: []*cairnv1.Chain{a}}, &cairnv1.ListChainsResponse{Chains: []*cairnv1.Chain{b}}, false)
	}
	switch response := response.(type) {
	case *cairnv1.GetChainResponse:
		return isSameChain(response.Chain, confirmation.(*cairnv1.GetChainResponse).Chain)
	case *cairnv1.GetChainsResponse:
		confirmed := confirmation.(*cairnv1.GetChainsResponse).Chains
		if includesProof { // Proofs can end a page after its first chain.
			confirmed = confirmed[:min(len(confirmed), max(len(response.Chains), 1))]
		}
		return slices.EqualFunc(response.Chains, confirmed, func(a, b *cairnv1.ProvenChain) bool { return isSameChain(a.Chain, b.Chain) })
	case *cairnv1.GetChannelsResponse:
		return slices.EqualFunc(response.States, confirmation.(*cairnv1.GetChannelsResponse).States, func(a, b *cairnv1.ChannelState) bool {
			return a.Error.GetReason() == b.Error.GetReason() && a.Kind == b.Kind && a.LastRefundMs == b.LastRefundMs && a.OutboxMessages == b.OutboxMessages &&
				a.Received == b.Received && a.Sent == b.Sent && a.Backlog == b.Backlog && a.CreditSequence == b.CreditSequence
		})
	default:
		return nodepool.HashAnswer(response, nil) == nodepool.HashAnswer(confirmation, nil)
	}
}

// fetchVerifiedBlock answers request from the proof that source returns.
func (s *Server) fetchVerifiedBlock(ctx context.Context, to destination, source *nodepool.Endpoint, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	canonical := proto.CloneOf(request)
	canonical.Encoding = cairnv1.Encoding_ENCODING_CANONICAL
	received, err := buildForwardedCall(ctx, s, to, canonical, cairnv1.CairnServiceClient.GetBlock)(ctx, source)
	if err != nil {
		return nil, err
	}
	proof, err := s.verifyRemoteBlock(ctx, source, received.Proof, request.Chain, request.BatchHeight)
	if err != nil {
		return nil, err
	}
	if uint64(proof.Block.Height) != request.Height {
		return nil, fmt.Errorf("the proof is for block %d of chain %d, expected block %d", proof.Block.Height, request.Chain, request.Height)
	}
	if includesDecoded(request.Encoding) {
		release, err := acquireReadSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	response := buildBlockResponse(proof, request.Encoding)
	if includesCanonical(request.Encoding) {
		response.Proof = received.Proof
	}
	return response, nil
}

// verifyRemoteBlock decodes and verifies the proof of a block of chain in the batch at batchHeight, which source has sent.
func (s *Server) verifyRemoteBlock(ctx context.Context, source *nodepool.Endpoint, encoded []byte, chain, batchHeight uint64) (*protocol.BlockProof, error) {
	proof, err := codec.Decode[protocol.BlockProof](encoded)
	if err != nil {
		return nil, err
	}
	header := &proof.Certificate.Header
	if uint64(proof.Block.Chain) != chain || uint64(header.Height) != batchHeight {
		return nil, fmt.Errorf("the proof is for chain %d in batch %d, expected chain %d in batch %d", proof.Block.Chain, header.Height, chain, batchHeight)
	}
	verifier, err := s.selectVerifier(ctx, source, header.Epoch)
	if err != nil {
		return nil, err
	}
	return proof, verifier.VerifyBlockProof(proof)
}
