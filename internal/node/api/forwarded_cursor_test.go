package api

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// tokenRefusingNode fails every watch that has a resume token with reason.
type tokenRefusingNode struct {
	stubNode
	reason cairnv1.ErrorReason
}

func (n tokenRefusingNode) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	if request.ResumeToken != "" {
		return newStatus(n.reason)
	}
	return stream.Send(&cairnv1.WatchChainResponse{BatchHeight: request.MinBatchHeight})
}

func watchWithHashedToken(t *testing.T, f *forwardingFixture) error {
	_, service := f.startForwarder(t, forwarderSigner)
	token := apiconv.NewChainScope(f.committee.Genesis.Network().ID, 0).FormatToken(apiconv.NewCursor(3, protocol.Hash{1}.String()))
	return receiveAll(service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{ResumeToken: token}))
}

func TestHashedTokenIsNotForwardedBeforeVersion3(t *testing.T) {
	f := newForwardingFixture(4)
	f.committee.Record.ProtocolVersion = protocol.Version2
	f.committee.Genesis.Committee = f.committee.Record
	f.committee.Network = f.committee.Genesis.Network()
	f.addMembers(t, tokenRefusingNode{stubNode{fixture: f}, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST})
	require.NoError(t, watchWithHashedToken(t, f))
}

func TestArchiveRefusalOfATokenIsFinalOnlyIfMembersHavePruned(t *testing.T) {
	for memberReason, expected := range map[cairnv1.ErrorReason]cairnv1.ErrorReason{
		cairnv1.ErrorReason_ERROR_REASON_PRUNED:      cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST,
		cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE: cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
	} {
		f := newForwardingFixture(4)
		f.addMembers(t, tokenRefusingNode{stubNode{fixture: f}, memberReason})
		f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true},
			tokenRefusingNode{stubNode{fixture: f}, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST})
		requireReason(t, expected, watchWithHashedToken(t, f))
	}
}
