package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// countingArchive counts the batches that it is asked for.
type countingArchive struct {
	archiveStub
	batchCount atomic.Uint64
}

func (n *countingArchive) StreamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	n.batchCount.Add(request.LastBatchHeight - request.AfterBatchHeight)
	return n.archiveStub.StreamBatches(ctx, request, stream)
}

func TestExpiryProofsShareTheirDownloads(t *testing.T) {
	const lookupCount, lastHeight = 8, uint64(140)
	f, executed := newForwardingFixture(1), newTransfer(protocoltest.GenesisTime.Add(69*time.Second).Time(), 1)
	f.height.Store(lastHeight)
	archive := &countingArchive{archiveStub: archiveStub{stubNode: stubNode{fixture: f}, err: newStatus(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)}}
	for index := range lastHeight {
		archive.batches = append(archive.batches, certifyOperations(f.committee, index+1))
	}
	archive.batches[69] = certifyOperations(f.committee, 70, executed)
	f.addMembers(t, archiveStub{stubNode: archive.stubNode, err: newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)})
	f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, archive)
	_, service := f.startRestoringHost(t)
	getPayment := func(operation *protocol.Operation) error {
		_, err := service.GetPayment(t.Context(), &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: operation.ID.String()})
		return err
	}

	failures := make(chan error, lookupCount)
	for index := range lookupCount {
		operation := newTransfer(protocoltest.GenesisTime.Add(time.Duration(70+index)*time.Second).Time(), 1)
		go func() { failures <- getPayment(operation) }()
	}
	for range lookupCount {
		requireReason(t, cairnv1.ErrorReason_ERROR_REASON_EXPIRED, <-failures)
	}
	require.Less(t, archive.batchCount.Load(), 2*lastHeight)
	// The cached batches also refute a false expiry.
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, getPayment(executed))
}

func TestSummaryCacheEvictsTheLeastRecentlyUsedSegment(t *testing.T) {
	var cache summaryCache
	retained, evicted := cache.getSegment(segmentKey{index: 1}), cache.getSegment(segmentKey{index: 2})
	cache.addBytes(evicted, maxSummaryCacheBytes/2)
	cache.addBytes(cache.getSegment(retained.key), maxSummaryCacheBytes/2)
	cache.addBytes(evicted, 1)
	require.Equal(t, retained.byteCount, cache.byteCount)
	require.Same(t, retained, cache.getSegment(retained.key))
	require.NotSame(t, evicted, cache.getSegment(evicted.key))
}
