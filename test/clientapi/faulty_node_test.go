package clientapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// clientCount makes it likely that some client asks the faulty node first: each has its own random order.
const clientCount = 16

func serveNode(t *testing.T, node cairnv1.CairnServiceHandler) (address string) {
	t.Helper()
	_, handler := cairnv1.NewCairnServiceHandler(node)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// falsifyingNode answers with oldState, or with false content at a true position.
type falsifyingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	source   cairnv1.CairnServiceClient
	oldState *cairnv1.GetChainResponse
}

func (f falsifyingNode) fetchPosition(ctx context.Context, options *cairnv1.ReadOptions) *cairnv1.Position {
	response, _ := f.source.GetChannels(ctx, &cairnv1.GetChannelsRequest{Options: options})
	return response.GetPosition()
}

func (f falsifyingNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	return f.oldState, nil
}

func (falsifyingNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "false").BuildStatus()
}

func (f falsifyingNode) GetRecord(ctx context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	if string(request.Key) == "iban" {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "false").BuildStatus()
	}
	return &cairnv1.GetRecordResponse{Position: f.fetchPosition(ctx, request.Options), Value: []byte("false")}, nil
}

func (f falsifyingNode) ListRecords(ctx context.Context, request *cairnv1.ListRecordsRequest) (*cairnv1.ListRecordsResponse, error) {
	return &cairnv1.ListRecordsResponse{Position: f.fetchPosition(ctx, request.Options)}, nil
}

func (f falsifyingNode) ListChains(ctx context.Context, request *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	return &cairnv1.ListChainsResponse{Position: f.fetchPosition(ctx, request.Options)}, nil
}

func (f falsifyingNode) ListOutbox(ctx context.Context, request *cairnv1.ListOutboxRequest) (*cairnv1.ListOutboxResponse, error) {
	return &cairnv1.ListOutboxResponse{Position: f.fetchPosition(ctx, request.Options), Entries: []*cairnv1.OutboxEntry{{}}}, nil
}

func (f falsifyingNode) StreamStatement(ctx context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	source, err := f.source.StreamStatement(ctx, request)
	for err == nil && source.Receive() {
		for _, row := range source.Msg().Rows {
			if row.Leg == statementRowCount-1 {
				row.Amount++
			}
		}
		err = stream.Send(source.Msg())
	}
	return err
}

func TestOneOfSeveralAddressesCannotPresentAnOldState(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	oldState, err := n.client.GetChain(n.ctx, 1, client.ReadOptions{})
	require.NoError(t, err)
	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5})
	sent := n.requireStatus(client.StatusCredited, transfer)
	addresses := []string{serveNode(t, falsifyingNode{oldState: oldState})}
	for _, node := range n.ListNodes()[1:] {
		_, err := n.client.GetBatchHeight(n.ctx, 0, client.ReadOptions{Validator: &node.Key, MinBatchHeight: sent.BatchHeight})
		require.NoError(t, err)
		addresses = append(addresses, node.Addresses.API)
	}
	for range clientCount {
		connected := n.connect(client.Config{Genesis: n.client.Genesis(), Addresses: addresses, DisableDiscovery: true})
		state, err := connected.GetChain(n.ctx, 1, client.ReadOptions{})
		require.NoError(t, err)
		assert.EqualValues(t, initialBalance-5, state.Chain.Balance)
		_, err = connected.GetPayment(n.ctx, 1, transfer.ID)
		require.NoError(t, err)
	}
}

func TestOneNodeCannotFalsifyRecordsOrListings(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	sent := n.requireStatus(client.StatusSent, client.NewSetRecord(1, []byte("iban"), []byte("true")))
	nodes, options := n.client.ListNodes(), client.ReadOptions{MinBatchHeight: sent.BatchHeight}
	nodes[0].Address = serveNode(t, falsifyingNode{source: n.client.ConnectNode(nodes[0])})
	for range clientCount {
		connected := n.connect(client.Config{Genesis: n.client.Genesis(), Nodes: nodes})
		record, err := connected.GetRecord(n.ctx, 1, []byte("iban"), options)
		assert.Equal(t, "true", string(record.GetValue()), err)
		_, err = connected.GetRecord(n.ctx, 1, []byte("absent"), options)
		assert.ErrorIs(t, err, client.ErrNotFound)
		records, err := connected.ListRecords(n.ctx, 1, nil, options)
		assert.Len(t, records.GetRecords(), 1, err)
		outbox, err := connected.ListOutbox(n.ctx, 1, nil, options)
		require.NoError(t, err)
		assert.Empty(t, outbox.Entries)
		require.NoError(t, connected.ListChains(n.ctx, 0, options, func(page *cairnv1.ListChainsResponse) error {
			require.NotEmpty(t, page.Chains)
			return nil
		}))
	}
}

// statementRowCount is more than the client keeps in memory.
const statementRowCount = 2500

func TestOneArchiveCannotFalsifyAStatement(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) {
		useOnePartition(spec)
		spec.Archives, spec.Config.History.ArchiveQuorum = 1, 2 // The validators must not prune the only true statement.
	})
	legs := slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, statementRowCount)
	legs[statementRowCount-1].Recipient = 3
	n.requireStatus(client.StatusCredited, client.NewTransfer(1, legs...))
	nodes := n.client.ListNodes()
	archive := &nodes[slices.IndexFunc(nodes, func(node client.Node) bool { return node.Archive })]
	archive.Address = serveNode(t, falsifyingNode{source: n.client.ConnectNode(*archive)})
	for id, expected := range map[client.ChainID]uint64{1: statementRowCount, 3: 1} {
		var total uint64
		_, err := n.connect(client.Config{Genesis: n.client.Genesis(), Nodes: nodes}).StreamStatement(n.ctx, id, time.Time{}, time.Time{},
			func(rows []*cairnv1.StatementRow) error {
				for _, row := range rows {
					total += row.Amount
				}
				return nil
			})
		require.NoError(t, err)
		require.Equal(t, expected, total)
	}
}

func TestChainStateOfAnotherReleaseIsAccepted(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	for name, alterChain := range map[string]func(*cairnv1.Chain){
		"earlier": func(chain *cairnv1.Chain) { chain.Quota, chain.SubscriptionPolicy = nil, 0 },
		"later": func(chain *cairnv1.Chain) {
			chain.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
		},
	} {
		node := n.client.ListNodes()[0]
		node.Address = serveNode(t, alteringNode{source: n.client.ConnectNode(node), alterResponse: func(r *cairnv1.GetChainsResponse) { alterChain(r.Chains[0].Chain) }})
		connected := n.connect(client.Config{Genesis: n.client.Genesis(), Nodes: []client.Node{node}, DisableDiscovery: true})
		chains, err := connected.GetChains(n.ctx, 0, []client.ChainID{1}, client.ReadOptions{Validator: &node.Key})
		require.NoError(t, err, name)
		require.NotNil(t, chains[0].Quota, name)
	}
}
