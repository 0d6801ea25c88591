package api

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestForwardedResponseIsChargedBeforeItIsRead(t *testing.T) {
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
			// The host announces a message of 4 MiB and never sends it, so only its size can cause the refusal.
			f.addHTTPNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				callCount.Add(1)
				writer.Header().Set("Content-Type", "application/grpc")
				_, _ = writer.Write(binary.BigEndian.AppendUint32([]byte{0}, 4<<20))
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
