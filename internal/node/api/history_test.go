package api

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// historyStub holds one batch, block and statement row.
type historyStub struct{ stubNode }

func (historyStub) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	if request.AfterBatchHeight > 0 {
		return nil
	}
	return stream.Send(&cairnv1.StreamBatchesResponse{BatchHeight: 1, Body: make([]byte, 1<<20)})
}

func (historyStub) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	if request.AfterBatchHeight > 0 {
		return nil
	}
	return stream.Send(&cairnv1.WatchChainResponse{BatchHeight: 1, Proofs: [][]byte{make([]byte, 1<<20)}})
}

func (historyStub) StreamStatement(_ context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	if request.SkipRows > 0 {
		return nil
	}
	return stream.Send(&cairnv1.StreamStatementResponse{
		Period: &cairnv1.StatementPeriod{ToMs: 1}, Rows: []*cairnv1.StatementRow{{Reference: make([]byte, 1<<20)}},
	})
}

// receiveAll returns the error with which stream ends.
func receiveAll[T any](stream *connect.ServerStreamForClient[T], err error) error {
	for err == nil && stream.Receive() {
		err = stream.Err()
	}
	if err != nil {
		return err
	}
	return stream.Err()
}

func TestForwardedStreamFailsIfMessageCannotBeSent(t *testing.T) {
	f := newForwardingFixture(4)
	f.addMembers(t, historyStub{stubNode{fixture: f}})
	server, service := f.startForwarder(t, forwarderSigner)
	for err := error(nil); err == nil; {
		err = server.budgets.responseBytes.NewReservation("127.0.0.1/32").Resize(64 << 10)
	}
	for name, readStream := range map[string]func(context.Context) error{
		"StreamBatches": func(ctx context.Context) error {
			return receiveAll(service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{}))
		},
		"WatchChain": func(ctx context.Context) error {
			return receiveAll(service.WatchChain(ctx, &cairnv1.WatchChainRequest{}))
		},
		"StreamStatement": func(ctx context.Context) error {
			return receiveAll(service.StreamStatement(ctx, &cairnv1.StreamStatementRequest{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := readStream(t.Context())
			require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, cairnv1.ConvertError(err).GetReason(), "%v", err)
		})
	}
}
