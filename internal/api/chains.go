package api

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/apiconv"
	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetChain implements cairnv1.CairnServiceHandler.
func (s *Server) GetChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	to := s.locateChain(request.Chain, takeReadRouting(&request.Options))
	return routeCall(ctx, s, to, request, (*partition).getChain, cairnv1.CairnServiceClient.GetChain)
}

func (p *partition) getChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	response, position, err := readState(ctx, p, request.Options, func(view *replica.View) (*cairnv1.GetChainResponse, error) {
		described, err := describeChain(view, protocol.ChainID(request.Chain))
		if err != nil {
			return nil, err
		}
		if described.Height < request.MinHeight {
			return nil, fmt.Errorf("chain %d is at height %d, %w %d", request.Chain, described.Height, errBelowMinimum, request.MinHeight)
		}
		response := &cairnv1.GetChainResponse{Chain: described}
		if request.Options.IncludeProof {
			response.Proof, err = proveChainState(view, described)
		}
		return response, err
	})
	if err != nil {
		return nil, err
	}
	response.Position = position
	// No checkpoint covers an ordinary latest block, so the log still has its batch.
	if proof, state := response.Proof, response.Chain; proof != nil && proof.CheckpointBlock == nil {
		block, err := p.getBlock(ctx, &cairnv1.GetBlockRequest{
			Chain: state.Id, Height: state.Height, BatchHeight: state.BatchHeight, Encoding: cairnv1.Encoding_ENCODING_CANONICAL,
		})
		if err != nil {
			return nil, err
		}
		proof.BlockProof = block.Proof
	}
	return response, nil
}

func describeChain(view *replica.View, id protocol.ChainID) (*cairnv1.Chain, error) {
	current, err := view.ReadChain(id)
	if err != nil {
		return nil, err
	}
	checkpoint, _, err := view.FindManifestEntry(id)
	if err != nil {
		return nil, err
	}
	described := apiconv.DescribeState(id, current.State(), current.ComputeStateHash())
	described.Height = uint64(current.Height())
	described.BlockHash = current.BlockHash().String()
	described.BatchHeight = uint64(current.BatchHeight())
	described.CheckpointHeight = uint64(checkpoint.Height)
	described.OutboxMessages = current.OutboxCount()
	return described, nil
}

func proveChainState(view *replica.View, described *cairnv1.Chain) (*cairnv1.ChainProof, error) {
	id := protocol.ChainID(described.Id)
	current, err := view.ReadChain(id)
	if err != nil {
		return nil, err
	}
	proof := &cairnv1.ChainProof{State: current.EncodeState()}
	if described.Height != described.CheckpointHeight {
		return proof, nil
	}
	_, block, err := view.ReadCheckpoint(id)
	if err != nil {
		return nil, err
	}
	key := protocol.EncodeManifestKey(id)
	pages, err := view.Manifest().ProveRange(key, key)
	if err != nil {
		return nil, err
	}
	proof.CheckpointBlock, proof.ManifestProof = codec.Encode(block), codec.Encode(pages)
	return proof, nil
}

// ListChains implements cairnv1.CairnServiceHandler.
func (s *Server) ListChains(ctx context.Context, request *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	to, err := s.locatePartition(request.Partition, takeReadRouting(&request.Options))
	if err != nil {
		return nil, err
	}
	return routeCall(ctx, s, to, request, (*partition).listChains, cairnv1.CairnServiceClient.ListChains)
}

func (p *partition) listChains(ctx context.Context, request *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	response, position, err := readState(ctx, p, request.Options, func(view *replica.View) (*cairnv1.ListChainsResponse, error) {
		limit := resolvePageLimit(request.Limit)
		ids, err := view.ListChains(protocol.ChainID(request.StartChain), limit+1)
		if err != nil {
			return nil, err
		}
		response, start := &cairnv1.ListChainsResponse{}, time.Now()
		for index, id := range ids {
			if index == limit || index > 0 && time.Since(start) > listTimeSlice {
				response.NextChain = new(uint64(id))
				break
			}
			described, err := describeChain(view, id)
			if err != nil {
				return nil, err
			}
			response.Chains = append(response.Chains, described)
		}
		return response, nil
	})
	if err != nil {
		return nil, err
	}
	response.Position = position
	return response, nil
}
