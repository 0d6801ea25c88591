package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/access"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestPayerLearnsOnlyTheKindOfAnotherChain(t *testing.T) {
	payer, request := &access.Caller{Scope: access.Scope{Submit: true}}, &cairnv1.GetChannelsRequest{Queries: []*cairnv1.ChannelQuery{{Chain: 2}}}
	require.NoError(t, authorizeRequest(payer, request))
	require.ErrorIs(t, authorizeRequest(&access.Caller{}, request), access.ErrPermissionDenied)
	response := &cairnv1.GetChannelsResponse{States: []*cairnv1.ChannelState{{Kind: cairnv1.ChainKind_CHAIN_KIND_RELAY, OutboxMessages: 5}}}
	restrictChannelStates(payer, request, response)
	require.Equal(t, cairnv1.ChainKind_CHAIN_KIND_RELAY, response.States[0].Kind)
	require.Zero(t, response.States[0].OutboxMessages)
	request.Queries[0].Recipient = new(uint64(3))
	require.ErrorIs(t, authorizeRequest(payer, request), access.ErrPermissionDenied)
}
