package api

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/node/budget"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestForwardedResponseIsChargedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	for name, callMethod := range map[string]func(*testing.T, cairnv1.CairnServiceClient) error{
		"GetBlock": func(t *testing.T, service cairnv1.CairnServiceClient) error {
			_, err := service.GetBlock(t.Context(), &cairnv1.GetBlockRequest{BatchHeight: 1})
			return err
		},
		"FindBlock": func(t *testing.T, service cairnv1.CairnServiceClient) error {
			_, err := service.FindBlock(t.Context(), &cairnv1.FindBlockRequest{Sequence: 1})
			return err
		},
		"WatchChain": func(t *testing.T, service cairnv1.CairnServiceClient) error {
			return receiveAll(service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForwardingFixture(4)
			var callCount atomic.Int64
			// The host sends 4 MiB that cannot be decoded, so only their size can cause the refusal.
			f.addHTTPNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != cairnv1.CairnServiceListEpochChangesProcedure { // That is the probe of a slow host.
					callCount.Add(1)
				}
				writer.Header().Set("Content-Type", "application/grpc")
				_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, 4<<20), make([]byte, 4<<20)...))
			}))
			server, service := f.startForwarder(t, forwarderSigner)
			responses := server.budgets.responseBytes
			for index := range 2 {
				require.NoError(t, responses.NewReservation(fmt.Sprint("other ", index)).Resize(responses.GetUsage().Capacity/3))
			}
			requireReason(t, cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, callMethod(t, service))
			require.EqualValues(t, 1, callCount.Load())
		})
	}
}

func TestAnnouncedResponseIsChargedOnlyAsItArrives(t *testing.T) {
	t.Parallel()
	const announcedBytes, sentBytes = 2 << 20, 256 << 10
	f := newForwardingFixture(4)
	f.addHTTPNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/grpc")
		_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, announcedBytes), make([]byte, sentBytes)...))
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	server, service := f.startForwarder(t, forwarderSigner)
	go func() { _ = receiveAll(service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{})) }()
	var usedBytes int64
	require.Eventually(t, func() bool {
		usedBytes = server.budgets.responseBytes.GetUsage().Used
		return usedBytes >= sentBytes
	}, time.Minute, time.Millisecond)
	require.LessOrEqual(t, usedBytes, int64(4*sentBytes))
}

type largeBlockStub struct{ stubNode }

func (largeBlockStub) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	return &cairnv1.GetBlockResponse{Proof: make([]byte, 2*maxUnchargedBytes)}, nil
}

func TestRefusalOfAHedgedResponseDoesNotCancelACompleteOne(t *testing.T) {
	t.Parallel()
	f := newForwardingFixture(4)
	f.addMembers(t, largeBlockStub{stubNode{fixture: f}})
	server, _ := f.startForwarder(t, forwarderSigner)
	var refusal error
	charge := func(context.Context, int64, int64) error { return refusal }
	err := runChargedForwarding(t.Context(), charge, true, func(ctx context.Context) error {
		members := server.listOtherHosts(destination{})
		_, err := members[0].Service.GetBlock(ctx, &cairnv1.GetBlockRequest{})
		require.NoError(t, err)
		refusal = budget.ErrExhausted
		_, err = members[1].Service.GetBlock(ctx, &cairnv1.GetBlockRequest{})
		require.Error(t, err)
		return ctx.Err() // The first attempt needs ctx to verify its proof.
	})
	require.NoError(t, err)
}
