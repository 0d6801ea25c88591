package client

import (
	"context"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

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
