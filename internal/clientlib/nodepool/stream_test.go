package nodepool

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const slowChunkBytes, slowChunkCount = 32 << 10, 40

type largeBatchNode struct {
	cairnv1.UnimplementedCairnServiceHandler
}

func (largeBatchNode) StreamBatches(_ context.Context, _ *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	return stream.Send(&cairnv1.StreamBatchesResponse{Body: make([]byte, slowChunkBytes*slowChunkCount)})
}

// slowWriter takes longer than streamIdleTimeout for slowChunkCount chunks.
type slowWriter struct{ http.ResponseWriter }

func (w slowWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

func (w slowWriter) Write(content []byte) (int, error) {
	for chunk := range slices.Chunk(content, slowChunkBytes) {
		time.Sleep(streamIdleTimeout / (slowChunkCount * 3 / 4))
		if _, err := w.ResponseWriter.Write(chunk); err != nil {
			return 0, err
		}
		w.Flush()
	}
	return len(content), nil
}

func TestStreamWaitsForAMessageThatIsStillArriving(t *testing.T) {
	_, handler := cairnv1.NewCairnServiceHandler(largeBatchNode{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(slowWriter{writer}, request)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	pool := New(nil, nil)
	defer pool.Close()
	pool.SetNodes([]Node{{Address: server.URL}})
	require.NoError(t, Stream[cairnv1.StreamBatchesResponse]{
		Open: func(ctx context.Context, endpoint *Endpoint) (*connect.ServerStreamForClient[cairnv1.StreamBatchesResponse], error) {
			return endpoint.Service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{})
		},
		Handle: func(*cairnv1.StreamBatchesResponse) error { return nil },
	}.Receive(t.Context(), pool.ListEndpoints()))
}
