package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestDrainedNodeForwardsNoRequestForItsStoppedChain(t *testing.T) {
	f := newReadFixture(t)
	f.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(payerID)}})
	f.saveChannels(t, 1)
	f.partition.isDraining = func() bool { return true }
	server := &Server{network: f.partition.network, partitions: map[protocol.PartitionID]*partition{0: f.partition}, pool: nodepool.New(nil, nil)}
	server.pool.SetNodes([]nodepool.Node{{Key: protocoltest.DeriveKey(1)}})
	routeTo := func(to destination) error {
		return server.routeRequest(to, route{serve: (*partition).checkServing, askOthers: func(*proofSearch) error { return nil }})
	}
	wholePartition, err := server.locatePartition(0, cairnv1.Routing_ROUTING_UNSPECIFIED)
	require.NoError(t, err)

	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_STOPPED, convertError(routeTo(server.locateChain(uint64(payerID), cairnv1.Routing_ROUTING_UNSPECIFIED))))
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_STOPPED, convertError(routeTo(wholePartition)))
	require.NoError(t, routeTo(server.locateChain(uint64(payerID+1), cairnv1.Routing_ROUTING_UNSPECIFIED)))
	require.NoError(t, routeTo(server.locateSearch(&cairnv1.FindBlockRequest{Chain: new(uint64(payerID))})))
}

func TestRelayedStreamOfBatchesEndsOnceTheNodeStopsAChain(t *testing.T) {
	f := newReadFixture(t)
	search := &proofSearch{partition: f.partition}
	f.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(payerID)}})
	f.saveChannels(t, 1)
	_, err := search.verifyNextBatch(t.Context(), nil, &cairnv1.StreamBatchesResponse{}, &streamCursor{height: new(uint64)}, cairnv1.Encoding_ENCODING_CANONICAL)
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_STOPPED, convertError(search.explainError(search.recordError(nil, err))))
}
