package api

import (
	"cmp"
	"context"

	"github.com/corvane-pay/cairn/internal/apiconv"
	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/worker"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetChain implements cairnv1.CairnServiceHandler.
func (s *Server) GetChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	to := s.locateChain(request.Chain, takeReadRouting(&request.Options))
	return routeCall(ctx, s, to, request, (*partition).getChain, cairnv1.CairnServiceClient.GetChain)
}

func (p *partition) getChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	view, position, err := p.readChainView(ctx, request.Chain, request.MinHeight, request.Options)
	if err != nil {
		return nil, err
	}
	response := &cairnv1.GetChainResponse{Position: position, Chain: describeChain(view)}
	if request.Options.IncludeProof {
		response.Proof, err = p.proveChainState(view)
	}
	return response, err
}

func describeChain(view worker.ChainView) *cairnv1.Chain {
	current := view.Chain
	described := apiconv.DescribeState(current.ID(), current.State(), current.ComputeStateHash())
	described.Height = uint64(current.Height())
	described.BlockHash = current.BlockHash().String()
	described.BatchHeight = uint64(current.BatchHeight())
	described.OutboxMessages = current.OutboxCount()
	if view.Checkpoint != nil {
		described.CheckpointHeight = uint64(view.Checkpoint.Height)
	}
	return described
}

func (p *partition) proveChainState(view worker.ChainView) (*cairnv1.ChainProof, error) {
	current := view.Chain
	proof := &cairnv1.ChainProof{State: current.EncodeState()}
	if view.Checkpoint != nil && view.Checkpoint.Height == current.Height() {
		key := protocol.EncodeManifestKey(current.ID())
		pages, err := view.Manifest.ProveRange(key, key)
		proof.CheckpointBlock, proof.ManifestProof = codec.Encode(view.Checkpoint), codec.Encode(pages)
		return proof, err
	}
	// No checkpoint covers an ordinary latest block, so the log still has its batch.
	block, err := p.readBlock(current.BatchHeight(), current.ID(), current.Height())
	if err == nil {
		proof.BlockProof, err = p.encodeBlockProof(block)
	}
	return proof, err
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
	type page struct {
		handles []worker.ChainHandle
		next    *uint64
	}
	listed, position, err := readState(ctx, p, request.Options, func(view *replica.View) (listed page, err error) {
		limit := resolvePageLimit(request.Limit)
		ids, err := view.ListChains(protocol.ChainID(request.StartChain), limit+1)
		if len(ids) > limit {
			ids, listed.next = ids[:limit], new(uint64(ids[limit]))
		}
		listed.handles = takeChainHandles(view, ids)
		return listed, err
	})
	if err != nil {
		return nil, err
	}
	response := &cairnv1.ListChainsResponse{Position: position, NextChain: listed.next}
	for index := range listed.handles {
		view, err := listed.handles[index].Load()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		response.Chains = append(response.Chains, describeChain(view))
	}
	return response, nil
}
