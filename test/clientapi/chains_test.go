package clientapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestGetChainsProvesChangedAndUnchangedChainsAcrossPages(t *testing.T) {
	t.Parallel()
	t.Run("version 4", func(t *testing.T) { checkChainPages(t, protocol.Version4) })
	t.Run("version 3", func(t *testing.T) { checkChainPages(t, protocol.Version3) })
}

func checkChainPages(t *testing.T, version uint32) {
	n := startNetwork(t, func(spec *testnet.Spec) {
		useOnePartition(spec)
		spec.ProtocolVersion = version
		spec.Chains = 5000 // A manifest proof of version 3 then exceeds 2 KiB.
	})
	n.requireStatus(client.StatusCredited, client.NewTransfer(1, client.Leg{Recipient: 5, Amount: 5}, client.Leg{Recipient: 6, Amount: 6}))
	changes := map[client.ChainID]int{1: -11, 5: 5, 6: 6}
	ids := slices.Repeat([]client.ChainID{6, 9, 1, 5}, cairnv1.MaxReadItems/2)
	chains, err := n.client.GetChains(n.ctx, 0, ids, client.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, chains, len(ids))
	for index, id := range ids {
		require.EqualValues(t, id, chains[index].Id)
		require.EqualValues(t, initialBalance+changes[id], chains[index].Balance)
	}
	_, err = n.client.GetChains(n.ctx, 0, []client.ChainID{1, 5000}, client.ReadOptions{})
	require.ErrorIs(t, err, client.ErrUnknownChain)

	service := n.connectNode(n.ListNodes()[0])
	request := &cairnv1.GetChainsRequest{Chains: slices.Repeat([]uint64{9}, cairnv1.MaxReadItems), Options: &cairnv1.ReadOptions{IncludeProof: true}}
	page, err := service.GetChains(n.ctx, request)
	require.NoError(t, err)
	if version == protocol.Version3 { // 1,000 proofs of version 4 fit in a page.
		require.Less(t, len(page.Chains), len(request.Chains), "the size of the proofs must end the page")
	}
	request.Chains = append(request.Chains, 0)
	_, err = service.GetChains(n.ctx, request)
	require.ErrorContains(t, err, "more than the limit of 1000")
}

// alteringNode answers GetChains with the altered response of a real node.
type alteringNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	source        cairnv1.CairnServiceClient
	alterResponse func(*cairnv1.GetChainsResponse)
}

func (a alteringNode) GetChains(ctx context.Context, request *cairnv1.GetChainsRequest) (*cairnv1.GetChainsResponse, error) {
	response, err := a.source.GetChains(ctx, request)
	if err == nil {
		a.alterResponse(response)
	}
	return response, err
}

func TestGetChainsRejectsAlteredResponse(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	for name, alterResponse := range map[string]func(*cairnv1.GetChainsResponse){
		"last balance": func(r *cairnv1.GetChainsResponse) { r.Chains[len(r.Chains)-1].Chain.Balance++ },
		"duplicate":    func(r *cairnv1.GetChainsResponse) { r.Chains = slices.Repeat(r.Chains[:1], 2) },
		"no proof":     func(r *cairnv1.GetChainsResponse) { r.Chains[0].Proof = nil },
		"no chains":    func(r *cairnv1.GetChainsResponse) { r.Chains = nil },
		"extra chains": func(r *cairnv1.GetChainsResponse) { r.Chains = slices.Repeat(r.Chains, 3) },
	} {
		_, handler := cairnv1.NewCairnServiceHandler(alteringNode{source: n.connectNode(n.ListNodes()[0]), alterResponse: alterResponse})
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		node := n.client.ListNodes()[0]
		node.Address = server.URL
		connected := n.connect(client.Config{Genesis: n.client.Genesis(), Nodes: []client.Node{node}, DisableDiscovery: true})
		_, err := connected.GetChains(n.ctx, 0, []client.ChainID{1, 2}, client.ReadOptions{})
		require.ErrorIs(t, err, client.ErrInvalidProof, name)
	}
}
