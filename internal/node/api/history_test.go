package api

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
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
	f.addOwnHost(t, historyStub{stubNode{fixture: f}})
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

// listWatchedBlocks returns the timestamps of the blocks of request, and the number of steps of the search for them.
func (f *readFixture) listWatchedBlocks(t *testing.T, request *cairnv1.WatchChainRequest) (timestamps []int64, stepCount int, err error) {
	forwarding := newForwardingFixture(4)
	forwarding.addMembers(t, stubNode{fixture: forwarding})
	server, _ := forwarding.startForwarder(t, forwarderSigner)
	ctx := context.WithValue(t.Context(), callKey{}, &call{budgets: server.budgets, writer: &responseWriter{releaseReadSlot: func() {}}})
	scope := apiconv.NewChainScope(f.partition.network.ID, protocol.ChainID(request.Chain))
	cursor := &streamCursor{scope: scope, height: &request.AfterBatchHeight, token: &request.ResumeToken}
	watch := &chainWatch{
		cache: server.watchedBatches, cursors: map[protocol.ChainID]*streamCursor{protocol.ChainID(request.Chain): cursor},
		follows: request.Follow, allowsStale: request.AllowStale && !request.Follow, fromMs: request.FromMs,
		sendUpdates: func(updates []*cairnv1.WatchChainResponse) error {
			if len(updates) > 0 {
				timestamps = append(timestamps, updates[0].TimestampMs)
			} else {
				stepCount++
			}
			return nil
		},
		sendCursor: func(*cairnv1.WatchChainResponse) error { return nil },
	}
	err = watch.serveStream(ctx, f.partition)
	return timestamps, stepCount, err
}

func TestWatchChainStartsWithTheLastBlockBeforeFromMs(t *testing.T) {
	f := newReadFixture(t)
	for range 3 {
		f.saveChannels(t, 1)
	}
	f.runLoopInline()
	all, _, err := f.listWatchedBlocks(t, &cairnv1.WatchChainRequest{Chain: uint64(payerID)})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(all), 3)
	for index, fromMs := range append(all, all[len(all)-1]+1) {
		timestamps, stepCount, err := f.listWatchedBlocks(t, &cairnv1.WatchChainRequest{Chain: uint64(payerID), FromMs: fromMs})
		require.NoError(t, err)
		require.Equal(t, all[max(index-1, 0):], timestamps)
		require.LessOrEqual(t, stepCount, len(timestamps))
	}
	timestamps, _, err := f.listWatchedBlocks(t, &cairnv1.WatchChainRequest{Chain: uint64(payerID), AfterBatchHeight: 1, FromMs: all[len(all)-1] + 1})
	require.NoError(t, err)
	require.Equal(t, all, timestamps, "a stream with a cursor must skip no block")
}

func TestStaleNodeServesWatchChainOnlyWithAllowStale(t *testing.T) {
	f := newReadFixture(t)
	f.saveChannels(t, 1)
	f.loop.interceptTask = func(func()) {}
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool { return f.partition.replica.Status().Staleness != nil }))
	f.runLoopInline()
	timestamps, _, err := f.listWatchedBlocks(t, &cairnv1.WatchChainRequest{Chain: uint64(payerID), AllowStale: true})
	require.NoError(t, err)
	require.NotEmpty(t, timestamps)
	for _, request := range []*cairnv1.WatchChainRequest{{Chain: uint64(payerID)}, {Chain: uint64(payerID), AllowStale: true, Follow: true}} {
		_, _, err = f.listWatchedBlocks(t, request)
		requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, convertError(err))
	}
}
