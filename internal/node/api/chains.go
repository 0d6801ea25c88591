package api

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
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
	view, position, err := p.readChainView(ctx, request.Chain, request.MinHeight, request.Options)
	if err != nil {
		return nil, err
	}
	response := &cairnv1.GetChainResponse{Position: position, Chain: describeChain(view)}
	if request.Options.IncludeProof {
		slot := lazyReadSlot{}
		defer slot.releaseSlot()
		response.Proof, err = p.proveChainState(ctx, view, &slot, p.readBlock)
	}
	return response, err
}

// GetChains implements cairnv1.CairnServiceHandler.
func (s *Server) GetChains(ctx context.Context, request *cairnv1.GetChainsRequest) (*cairnv1.GetChainsResponse, error) {
	to, err := s.locateChains(request.Partition, request.Chains, takeReadRouting(&request.Options))
	if err != nil {
		return nil, err
	}
	return routeCall(ctx, s, to, request, (*partition).getChains, cairnv1.CairnServiceClient.GetChains)
}

func (p *partition) getChains(ctx context.Context, request *cairnv1.GetChainsRequest) (*cairnv1.GetChainsResponse, error) {
	ids := convertChainIDs(request.Chains)
	handles, position, err := p.readChainHandles(ctx, ids, request.Options)
	if err != nil {
		return nil, err
	}
	response, prover := &cairnv1.GetChainsResponse{Position: position}, &blockProver{partition: p}
	byteCount, start, slot := 0, time.Now(), lazyReadSlot{}
	defer slot.releaseSlot()
	for index := range ids {
		view, err := handles.Load(index)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		proven := &cairnv1.ProvenChain{Chain: describeChain(view)}
		if request.Options.GetIncludeProof() {
			if proven.Proof, err = p.proveChainState(ctx, view, &slot, prover.readBlock); err != nil {
				return nil, err
			}
		}
		response.Chains = append(response.Chains, proven)
		byteCount += proto.Size(proven.Proof) + measureHolds(proven.Chain)
		if byteCount >= maxPageBytes || proven.Proof != nil && time.Since(start) > pageTimeout+slot.waitTime {
			break
		}
	}
	return response, nil
}

func describeChain(view engine.ChainView) *cairnv1.Chain {
	current := view.Chain
	described := apiconv.DescribeAccountAt(&view.Certificate.Header, current.ID(), current.State(), current.ComputeStateHash())
	described.Height = uint64(current.Height())
	described.BlockHash = current.BlockHash().String()
	described.BatchHeight = uint64(current.BatchHeight())
	described.OutboxMessages = current.CountUndelivered()
	if view.Checkpoint != nil {
		described.CheckpointHeight = uint64(view.Checkpoint.Height())
	}
	return described
}

// measureHolds returns the encoded size of the only field of chain that can be large.
func measureHolds(chain *cairnv1.Chain) (size int) {
	for _, hold := range chain.Holds {
		size += proto.Size(hold)
	}
	return size
}

// proveChainState acquires slot if it reads the log, and charges the response before it encodes a block.
func (p *partition) proveChainState(ctx context.Context, view engine.ChainView, slot *lazyReadSlot, readBlock blockReader) (*cairnv1.ChainProof, error) {
	current := view.Chain
	proof := &cairnv1.ChainProof{State: current.EncodeState()}
	if view.Checkpoint != nil && view.Checkpoint.Height() == current.Height() {
		var err error
		proof.CheckpointBlock, proof.ManifestProof, err = view.Checkpoint.Prove()
		return proof, err
	}
	if p.findRecentBatch(current.BatchHeight()) == nil {
		if err := slot.acquireSlot(ctx); err != nil {
			return nil, err
		}
	}
	// No checkpoint covers an ordinary latest block, so the log still has its batch.
	block, err := readBlock(current.BatchHeight(), current.ID(), current.Height())
	if err == nil {
		err = reserveResponseBytes(ctx, estimateBlockBytes(block.Block))
	}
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
	to.coversChain = func(id protocol.ChainID) bool { return uint64(id) >= request.StartChain }
	return routeCall(ctx, s, to, request, (*partition).listChains, cairnv1.CairnServiceClient.ListChains)
}

func (p *partition) listChains(ctx context.Context, request *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	type page struct {
		handles engine.ChainHandles
		count   int
		next    *uint64
	}
	listed, position, err := readState(ctx, p, request.Options, func(view *replica.View) (listed page, err error) {
		limit := resolvePageLimit(request.Limit)
		ids, err := view.ListChains(protocol.ChainID(request.StartChain), limit+1)
		if len(ids) > limit {
			ids, listed.next = ids[:limit], new(uint64(ids[limit]))
		}
		listed.handles, listed.count = view.TakeChainHandles(ids, false), len(ids)
		return listed, err
	})
	if err != nil {
		return nil, err
	}
	response := &cairnv1.ListChainsResponse{Position: position, NextChain: listed.next}
	if request.Summarize {
		response.Summaries = newChainSummaries(listed.count)
	}
	byteCount := 0
	for index := range listed.count {
		view, err := listed.handles.Load(index)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if request.Summarize {
			appendChainSummary(response.Summaries, view.Chain)
			continue
		}
		if byteCount >= maxPageBytes {
			response.NextChain = new(uint64(view.Chain.ID()))
			break
		}
		response.Chains = append(response.Chains, describeChain(view))
		byteCount += measureHolds(response.Chains[index])
	}
	return response, nil
}

func newChainSummaries(chainCount int) *cairnv1.ChainSummaries {
	newList := func() []uint64 { return make([]uint64, 0, chainCount) }
	return &cairnv1.ChainSummaries{
		Ids: newList(), Balances: newList(), Heights: newList(), OutboxMessages: newList(), StateHashes: make([]byte, 0, chainCount*len(protocol.Hash{})),
	}
}

func appendChainSummary(lists *cairnv1.ChainSummaries, chain engine.Chain) {
	stateHash := chain.ComputeStateHash()
	lists.Ids = append(lists.Ids, uint64(chain.ID()))
	lists.Balances = append(lists.Balances, uint64(chain.State().Balance))
	lists.Heights = append(lists.Heights, uint64(chain.Height()))
	lists.OutboxMessages = append(lists.OutboxMessages, chain.CountUndelivered())
	lists.StateHashes = append(lists.StateHashes, stateHash[:]...)
}
