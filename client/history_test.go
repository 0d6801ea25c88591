package client

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// emptyHistoryNode records the min_batch_height of the latest stream, and sends no block.
type emptyHistoryNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	minBatchHeight atomic.Uint64
}

func (n *emptyHistoryNode) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	n.minBatchHeight.Store(request.MinBatchHeight)
	return stream.Send(&cairnv1.WatchChainResponse{BatchHeight: 9})
}

func (n *emptyHistoryNode) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, _ *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	n.minBatchHeight.Store(request.MinBatchHeight)
	return nil
}

func TestStreamsAreMonotonicWithOtherReads(t *testing.T) {
	node := &emptyHistoryNode{}
	c := newTestClient(t, newScriptedConfig(t, node))
	partition := c.network.PartitionOf(1)
	c.observeHeight(partition, 7)
	require.NoError(t, c.WatchChain(t.Context(), 1, StreamOptions{}, func(ChainUpdate) error { return nil }))
	require.EqualValues(t, 7, node.minBatchHeight.Load())
	require.ErrorIs(t, c.StreamBatches(t.Context(), partition, StreamOptions{}, func(*CertifiedBatch) error { return nil }), ErrInvalidProof)
	require.EqualValues(t, 9, node.minBatchHeight.Load())
}
