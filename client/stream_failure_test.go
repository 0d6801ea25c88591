package client

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// batchNode sends one empty batch of committee, and then fails. Without a committee, it has pruned all.
type batchNode struct {
	pruningNode
	committee *protocoltest.Committee
}

func (n *batchNode) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	if n.committee == nil {
		return newPrunedError()
	}
	if request.AfterBatchHeight == request.LastBatchHeight && !request.Follow {
		return nil
	}
	header := protocol.Header{}
	for range request.AfterBatchHeight {
		header.Height++
		header.Parent = n.committee.CertifyBatch(header, &protocol.Body{}).Certificate.Header.ComputeHash()
	}
	header.Height++
	batch := n.committee.CertifyBatch(header, &protocol.Body{})
	if err := stream.Send(&cairnv1.StreamBatchesResponse{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded}); err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}

func streamBatches(t *testing.T, config Config, timeout time.Duration, options StreamOptions) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return newTestClient(t, config).StreamBatches(ctx, 0, options, func(*CertifiedBatch) error { return nil })
}

func TestStreamReturnsToANodeAfterProgress(t *testing.T) {
	node := &batchNode{}
	config := newScriptedConfig(t, node)
	node.committee = newScriptedCommittee(config.Genesis)
	require.NoError(t, streamBatches(t, config, 20*time.Second, StreamOptions{Last: 9}))
}

func TestFollowingStreamFailsBeforeTheTrustRoot(t *testing.T) {
	node := &batchNode{committee: protocoltest.NewCommittee(4, 1)}
	next, _ := node.committee.ProposeSuccessor()
	config := newScriptedConfig(t, node)
	config.Genesis, config.TrustedEpoch, config.TrustNodes = node.committee.Genesis, &next.Record, false
	require.ErrorContains(t, streamBatches(t, config, 20*time.Second, StreamOptions{Follow: true}), "before the trusted epoch 1")
}

func TestOnlyACurrentNodeCanHideAPrunedCursor(t *testing.T) {
	config := newScriptedConfig(t, &batchNode{})
	require.ErrorIs(t, streamBatches(t, config, 20*time.Second, StreamOptions{}), ErrUnavailable, "the dead member may have the batch")
	config.Genesis.Committee.Members = config.Genesis.Committee.Members[1:]
	require.ErrorIs(t, streamBatches(t, config, 20*time.Second, StreamOptions{Follow: true}), ErrPruned)
}

// revokingNode refuses every stream's credential.
type revokingNode struct{ pruningNode }

func (*revokingNode) StreamBatches(context.Context, *cairnv1.StreamBatchesRequest, *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, "scripted").BuildStatus()
}

func TestDeadNodeDoesNotHideARevokedToken(t *testing.T) {
	config := newScriptedConfig(t, &revokingNode{})
	addScriptedMember(t, &config, &revokingNode{})
	config.Nodes[0].Key = PublicKey{} // An address without a key is asked last.
	require.ErrorIs(t, streamBatches(t, config, 20*time.Second, StreamOptions{Follow: true}), ErrUnauthenticated)
}

// openingNode denies the chain in its first watch, and has it in each later call.
type openingNode struct {
	pruningNode
	hasDenied atomic.Bool
}

func (*openingNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	return &cairnv1.GetChainResponse{Position: &cairnv1.Position{BatchHeight: 7}, Chain: &cairnv1.Chain{}}, nil
}

func (n *openingNode) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	if !n.hasDenied.Swap(true) {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN, "scripted").BuildStatus()
	}
	return stream.Send(&cairnv1.WatchChainResponse{BatchHeight: request.MinBatchHeight})
}

func TestOneNodeCannotDenyAWatchedChain(t *testing.T) {
	var cursor BatchHeight
	err := newTestClient(t, newScriptedConfig(t, &openingNode{})).WatchChain(t.Context(), 1, StreamOptions{Follow: true}, func(update ChainUpdate) error {
		cursor = update.Cursor
		return io.EOF
	})
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 7, cursor)
}

func TestStreamFailureDoesNotDependOnTheOrderOfAMap(t *testing.T) {
	c := newTestClient(t, newScriptedConfig(t, &batchNode{}))
	endpoints := c.pool.ListEndpoints()
	failures := map[*nodepool.Endpoint]error{endpoints[0]: ErrPruned, endpoints[1]: ErrInvalidRequest, endpoints[2]: ErrUnavailable}
	for range 32 {
		require.ErrorIs(t, c.explainStreamFailures(t.Context(), failures, ErrPruned), ErrUnavailable)
	}
}
