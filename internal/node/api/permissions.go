package api

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// authorizeRequest refuses a request that the caller's scope does not cover, and one of
// a type that is not listed here. It runs before routing, so forwarding cannot widen a scope.
func authorizeRequest(caller *access.Caller, request any) error {
	switch request := request.(type) {
	case *cairnv1.GetNetworkRequest, *cairnv1.ListEpochChangesRequest, *cairnv1.GetPositionRequest:
		return nil
	case *cairnv1.SubmitRequest, *cairnv1.SubmitStreamRequest, *cairnv1.WaitCreditsRequest:
		return caller.RequireSubmit()
	case *cairnv1.GetChainRequest, *cairnv1.GetRecordRequest, *cairnv1.ListRecordsRequest, *cairnv1.ListOutboxRequest,
		*cairnv1.GetBlockRequest, *cairnv1.FindBlockRequest, *cairnv1.WatchChainRequest, *cairnv1.StreamStatementRequest:
		return caller.RequireChains(request.(interface{ GetChain() uint64 }).GetChain())
	case *cairnv1.GetChainsRequest, *cairnv1.GetBalancesRequest:
		return caller.RequireChains(request.(interface{ GetChains() []uint64 }).GetChains()...)
	case *cairnv1.WatchChainsRequest:
		chains := make([]uint64, len(request.Cursors))
		for index, cursor := range request.Cursors {
			chains[index] = cursor.Chain
		}
		return caller.RequireChains(chains...)
	case *cairnv1.GetChannelsRequest:
		var chains []uint64
		for _, query := range request.Queries {
			// A payer may learn the kind of a chain, which the refusal of a transfer also reveals.
			if isKindQuery := query.Sender == nil && query.Recipient == nil && len(query.OperationId) == 0; !isKindQuery || caller.RequireSubmit() != nil {
				chains = append(chains, query.Chain)
			}
		}
		return caller.RequireChains(chains...)
	case *cairnv1.GetPaymentRequest:
		return caller.RequireChains(request.GetSender())
	case *cairnv1.ListChainsRequest, *cairnv1.ListQueueRequest, *cairnv1.StreamBatchesRequest, *cairnv1.GetRecoveryLogRequest:
		return caller.RequireReadAll()
	case *cairnv1.GetStatusRequest:
		return caller.RequireStatus()
	case *cairnv1.CheckpointChainRequest, *cairnv1.CheckpointPartitionRequest:
		return caller.RequireCheckpoint()
	case *cairnv1.StoreReservationsRequest:
		return caller.RequireOperate()
	default:
		return fmt.Errorf("%w: no permission covers %T", access.ErrPermissionDenied, request)
	}
}

// restrictChannelStates leaves only the kind, and whether it is closed, of each chain of a GetChannels call that is outside the caller's scope.
func restrictChannelStates(caller *access.Caller, request, response any) {
	channels, ok := response.(*cairnv1.GetChannelsResponse)
	if !ok || caller.Scope.ReadAll {
		return
	}
	queries := request.(*cairnv1.GetChannelsRequest).Queries
	for index, state := range channels.States {
		if index >= len(queries) || caller.RequireChains(queries[index].Chain) != nil {
			channels.States[index] = &cairnv1.ChannelState{Error: state.GetError(), Kind: state.GetKind(), Closed: state.GetClosed()}
		}
	}
}

// restrictResponse removes from the response to an authorized request the proofs that
// show chains outside the caller's scope. It refuses a response that is useless without them.
func restrictResponse(caller *access.Caller, response any) error {
	if caller.Scope.ReadAll {
		return nil
	}
	switch response := response.(type) {
	case *cairnv1.SubmitResponse:
		for _, result := range response.Results {
			restrictBlockProof(caller, &result.Proof)
			for _, credit := range result.Credits {
				restrictBlockProof(caller, &credit.Proof)
			}
		}
	case *cairnv1.GetChainResponse:
		removeManifestProof(response.Proof)
	case *cairnv1.GetChainsResponse:
		for _, proven := range response.Chains {
			removeManifestProof(proven.Proof)
		}
	case *cairnv1.GetPaymentResponse:
		for _, encoded := range response.Receipt.GetBlocks() {
			if err := authorizeBlockProof(caller, encoded); err != nil {
				return fmt.Errorf("the receipt consists of whole blocks: %w", err)
			}
		}
	}
	return nil
}

// removeManifestProof removes the manifest pages, which list the checkpoints of neighbouring chains.
func removeManifestProof(proof *cairnv1.ChainProof) {
	if proof != nil {
		proof.ManifestProof = nil
	}
}

func restrictBlockProof(caller *access.Caller, encoded *[]byte) {
	if len(*encoded) > 0 && authorizeBlockProof(caller, *encoded) != nil {
		*encoded = nil
	}
}

func authorizeBlockProof(caller *access.Caller, encoded []byte) error {
	proof, err := formats.DecodeBlockProof(encoded)
	if err != nil {
		return err
	}
	return caller.RequireChains(uint64(proof.Block.Chain))
}
