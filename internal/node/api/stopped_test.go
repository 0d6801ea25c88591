package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/lab/fault"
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
	route := func(to destination) error {
		return server.serveOrForward(to, (*partition).checkServing, func([]*nodepool.Endpoint) error { return nil })
	}
	wholePartition, err := server.locatePartition(0, cairnv1.Routing_ROUTING_UNSPECIFIED)
	require.NoError(t, err)

	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_STOPPED, convertError(route(server.locateChain(uint64(payerID), cairnv1.Routing_ROUTING_UNSPECIFIED))))
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_STOPPED, convertError(route(wholePartition)))
	require.NoError(t, route(server.locateChain(uint64(payerID+1), cairnv1.Routing_ROUTING_UNSPECIFIED)))
	require.NoError(t, route(server.locateSearch(&cairnv1.FindBlockRequest{Chain: new(uint64(payerID))})))
}

// The Go client of f5c4ce1 leaves a node only for not_serving.
func TestStreamThatRefusesAStoppedChainReportsNotServing(t *testing.T) {
	queue := &responseQueue{monitored: newReadFixture(t).partition}
	refusal := &cairnv1.SubmitResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_STOPPED, "stopped")}
	isNotServing := func(age time.Duration, results ...*cairnv1.SubmitResult) bool {
		queue.openedAt, queue.results = time.Now().Add(-age), results
		response, _ := queue.takeResponse()
		return response.NotServing
	}
	require.True(t, isNotServing(minRefusingStreamAge, refusal))
	require.False(t, isNotServing(minRefusingStreamAge))
	require.False(t, isNotServing(-time.Hour, refusal))
}
