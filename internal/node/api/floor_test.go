package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// stateStub gives answers that show the batch at the fixture's height without a position.
type stateStub struct {
	historyStub
	proof []byte
}

func (n stateStub) FindBlock(context.Context, *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	return &cairnv1.FindBlockResponse{Proof: n.proof}, nil
}

func (n stateStub) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	return &cairnv1.GetBlockResponse{Proof: n.proof}, nil
}

func (stateStub) GetRecord(context.Context, *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND)
}

func TestForwardedAnswerWithoutAPositionRaisesTheFloor(t *testing.T) {
	f, operation := newForwardingFixture(4), newTransfer(time.Now(), 1)
	height, ctx := f.height.Load(), t.Context()
	f.addMembers(t, stateStub{historyStub{stubNode{fixture: f}}, codec.Encode(certifyOperations(f.committee, height, operation).ProveBlock(0))})
	for name, callMethod := range map[string]func(*testing.T, cairnv1.CairnServiceClient){
		"GetBlock": func(t *testing.T, service cairnv1.CairnServiceClient) {
			_, err := service.GetBlock(ctx, &cairnv1.GetBlockRequest{Height: 1, BatchHeight: height})
			require.NoError(t, err)
		},
		"FindBlock": func(t *testing.T, service cairnv1.CairnServiceClient) {
			_, err := service.FindBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(payerID)), OperationId: operation.ID[:]})
			require.NoError(t, err)
		},
		"StreamStatement": func(t *testing.T, service cairnv1.CairnServiceClient) {
			require.NoError(t, receiveAll(service.StreamStatement(ctx, &cairnv1.StreamStatementRequest{})))
		},
		"GetRecord": func(t *testing.T, service cairnv1.CairnServiceClient) {
			_, err := service.GetRecord(ctx, &cairnv1.GetRecordRequest{})
			requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, service := f.startForwarder(t, forwarderSigner)
			callMethod(t, service)
			require.Equal(t, height, server.getFloor(0).acknowledged.Load())
		})
	}
}

// TestHostKeepsTheFloorOfItsValidator also covers a restart of the forwarder, which then reads through the host.
func TestHostKeepsTheFloorOfItsValidator(t *testing.T) {
	f := newForwardingFixture(4)
	f.addMembers(t, stateStub{historyStub{stubNode{fixture: f}}, codec.Encode(certifyOperations(f.committee, 50, newTransfer(time.Now(), 1)).ProveBlock(0))})
	host, _ := f.startForwarder(t, forwarderSigner)
	f.nodes = append(f.nodes, host.config.Self)
	_, service := f.startForwarder(t, forwarderSigner)
	_, err := service.GetBlock(t.Context(), &cairnv1.GetBlockRequest{Height: 1, BatchHeight: 50})
	require.NoError(t, err)
	require.EqualValues(t, 50, host.getFloor(0).acknowledged.Load())
}

// unreachableHost fails the first failureCount calls that raise its floor.
type unreachableHost struct {
	stubNode
	failureCount int64
	callCount    atomic.Int64
}

func (n *unreachableHost) GetChannels(context.Context, *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	if n.callCount.Add(1) <= n.failureCount {
		return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
	}
	return &cairnv1.GetChannelsResponse{}, nil
}

func TestForwardedResultWaitsUntilTheHostHasTheFloor(t *testing.T) {
	f := newForwardingFixture(4)
	host := &unreachableHost{stubNode: stubNode{fixture: f}, failureCount: 3}
	f.addMembers(t, &submitStub{stubNode: host.stubNode, answers: []submitAnswer{sentAnswer}})
	f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, host)
	_, service := f.startForwarder(t, forwarderSigner)
	require.Equal(t, cairnv1.Status_STATUS_SENT, submitTransfer(t, service).Status)
	require.Greater(t, host.callCount.Load(), host.failureCount)
}

func TestForwardedWatchWithAllowStaleCarriesTheFloor(t *testing.T) {
	f := newForwardingFixture(4)
	f.addMembers(t, stubNode{fixture: f})
	server, _ := f.startForwarder(t, forwarderSigner)
	floor := f.height.Load() + 50
	server.getFloor(0).raiseTo(floor)
	archive := &nodepool.Endpoint{Node: nodepool.Node{Archive: true}}
	prepared, err := prepareRequest(server, 0, archive, time.Now(), &cairnv1.WatchChainRequest{AllowStale: true})
	require.NoError(t, err)
	require.Equal(t, floor, prepared.MinBatchHeight)
}
