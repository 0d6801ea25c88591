package nodepool

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type channelsOnlyNode struct {
	cairnv1.UnimplementedCairnServiceHandler
}

func (channelsOnlyNode) GetChannels(_ context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	position := &cairnv1.Position{Partition: request.Partition, BatchHeight: request.Options.MinBatchHeight}
	return &cairnv1.GetChannelsResponse{Position: position}, nil
}

func TestNodeWithoutGetPositionReturnsAnAttestedPosition(t *testing.T) {
	signer, network := protocoltest.NewSigner("member"), protocol.Hash{1}
	_, handler := cairnv1.NewCairnServiceHandler(channelsOnlyNode{}, connect.WithInterceptors(NewAttester(network, signer)))
	mux := http.NewServeMux()
	mux.Handle(cairnv1.CairnServiceGetChannelsProcedure, handler)
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	pool := New(nil, nil)
	t.Cleanup(pool.Close)

	request := &cairnv1.GetPositionRequest{Partition: 3, Options: &cairnv1.ReadOptions{MinBatchHeight: 7}}
	endpoint := pool.NewEndpoint(Node{Address: server.URL})
	response, attestation, err := CallAttested(t.Context(), network, endpoint, request, cairnv1.CairnServiceClient.GetPosition)
	require.NoError(t, err)
	require.EqualValues(t, 3, response.Position.Partition)
	require.EqualValues(t, 7, response.Position.BatchHeight)
	require.False(t, response.HasNoLaterCommitVote)
	require.True(t, attestation.IsSignedBy(signer.PublicKey()))
}
