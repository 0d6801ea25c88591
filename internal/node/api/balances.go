package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetBalances implements cairnv1.CairnServiceHandler.
func (s *Server) GetBalances(ctx context.Context, request *cairnv1.GetBalancesRequest) (*cairnv1.GetBalancesResponse, error) {
	to, err := s.locateChains(request.Partition, request.Chains, takeReadRouting(&request.Options))
	if err != nil {
		return nil, err
	}
	response, err := routeCall(ctx, s, to, request, (*partition).getBalances, cairnv1.CairnServiceClient.GetBalances)
	for _, balance := range response.GetBalances() {
		balance.Error = s.addOtherNodes(to, balance.Error)
	}
	return response, err
}

// locateChains returns the destination of a request that lists chains of one partition.
func (s *Server) locateChains(partition uint32, chains []uint64, routing cairnv1.Routing) (destination, error) {
	to, err := s.locatePartition(partition, routing)
	if err != nil {
		return to, err
	}
	to.coversChain = func(id protocol.ChainID) bool { return slices.Contains(chains, uint64(id)) }
	return to, checkReadItems(s.network, to.partition, chains, func(id uint64) uint64 { return id })
}

func convertChainIDs(chains []uint64) []protocol.ChainID {
	ids := make([]protocol.ChainID, len(chains))
	for index, id := range chains {
		ids[index] = protocol.ChainID(id)
	}
	return ids
}

func (p *partition) getBalances(ctx context.Context, request *cairnv1.GetBalancesRequest) (*cairnv1.GetBalancesResponse, error) {
	ids := convertChainIDs(request.Chains)
	heads := make([]engine.AccountHead, len(ids))
	certificate, err := p.readAccountHeads(ctx, ids, heads, request.Options)
	if err != nil {
		return nil, err
	}
	position, err := p.describePosition(certificate, request.Options)
	if err != nil {
		return nil, err
	}
	balances := make([]cairnv1.Balance, len(ids))
	response := &cairnv1.GetBalancesResponse{Position: position, Balances: make([]*cairnv1.Balance, len(ids))}
	for index := range heads {
		head, balance := &heads[index], &balances[index]
		balance.Chain = request.Chains[index]
		response.Balances[index] = balance
		switch {
		case head.Err == nil:
			apiconv.FillBalance(balance, &certificate.Header, head)
		case errors.Is(head.Err, engine.ErrUnknownChain): // As in serveOnHost.
			balance.Error = convertError(cmp.Or(p.checkFreshness(nil), head.Err))
		default:
			balance.Error = convertError(head.Err)
		}
	}
	return response, nil
}

// readAccountHeads fills heads from one batch, and returns its certificate. If the engine can be peeked, the loop does no work for any chain.
func (p *partition) readAccountHeads(ctx context.Context, ids []protocol.ChainID, heads []engine.AccountHead, options *cairnv1.ReadOptions,
) (*protocol.Certificate, error) {
	minimum, err := p.findReadMinimum(options)
	if err != nil {
		return nil, err
	}
	options = &cairnv1.ReadOptions{MinBatchHeight: uint64(minimum), AllowStale: options.GetAllowStale()}
	if applied := p.replica.PeekAccounts(nil, nil); applied != nil && applied.Header.Height < minimum {
		if _, err := p.readPosition(ctx, options); err != nil {
			return nil, err
		}
	}
	if certificate := p.replica.PeekAccounts(ids, heads); certificate != nil && certificate.Header.Height >= minimum {
		return certificate, nil
	}
	type version struct {
		handles     engine.ChainHandles
		certificate *protocol.Certificate
	}
	taken, _, err := readState(ctx, p, options, func(view *replica.View) (version, error) {
		return version{view.TakeChainHandles(ids, false), view.Certificate()}, nil
	})
	for index := 0; index < len(ids) && err == nil; index++ {
		view, loadErr := taken.handles.Load(index)
		heads[index] = engine.AccountHead{Err: loadErr}
		if loadErr == nil {
			heads[index] = engine.AccountHead{State: view.Chain.State(), Height: view.Chain.Height(), BatchHeight: view.Chain.BatchHeight()}
		}
		err = ctx.Err()
	}
	return taken.certificate, err
}
