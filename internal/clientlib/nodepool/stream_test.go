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

// silentStreamNode sends no message, or one if the request has a cursor, and keeps the stream open.
type silentStreamNode struct {
	cairnv1.UnimplementedCairnServiceHandler
}

func (silentStreamNode) StreamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	if request.AfterBatchHeight > 0 {
		_ = stream.Send(&cairnv1.StreamBatchesResponse{})
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestIdleStreamReportsItsTimeout(t *testing.T) {
	for name, cursor := range map[string]uint64{"before the first message": 0, "after a message": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, handler := cairnv1.NewCairnServiceHandler(silentStreamNode{})
			server := httptest.NewUnstartedServer(handler)
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()
			pool := New(nil, nil)
			defer pool.Close()
			pool.SetNodes([]Node{{Address: server.URL}})
			err := Stream[cairnv1.StreamBatchesResponse]{
				Open: func(ctx context.Context, endpoint *Endpoint) (*connect.ServerStreamForClient[cairnv1.StreamBatchesResponse], error) {
					return endpoint.Service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{AfterBatchHeight: cursor})
				},
				Handle: func(*cairnv1.StreamBatchesResponse) error { return nil },
			}.Receive(t.Context(), pool.ListEndpoints())
			require.ErrorContains(t, err, "idle timeout: the stream received no data for 3s")
			require.True(t, cairnv1.ConvertError(err).GetRetryable())
		})
	}
}
