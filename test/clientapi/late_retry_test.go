package clientapi

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// legOnlyNode gives answer to every submission and none to a credit query. It refuses a lookup of all legs with refusal.
type legOnlyNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	source  cairnv1.CairnServiceClient
	answer  func() *cairnv1.SubmitResult
	refusal cairnv1.ErrorReason
}

func (n legOnlyNode) SubmitStream(_ context.Context, stream *connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) error {
	for {
		request, err := stream.Receive()
		response := &cairnv1.SubmitStreamResponse{}
		for _, submission := range request.GetSubmissions() {
			result := n.answer()
			result.Tag, response.Results = submission.Tag, append(response.Results, result)
		}
		if err != nil || stream.Send(response) != nil {
			return err
		}
	}
}

func (n legOnlyNode) GetPayment(ctx context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	if request.Leg == nil || request.DiscloseBlocks {
		return nil, cairnv1.NewError(n.refusal, "scripted").BuildStatus()
	}
	return n.source.GetPayment(ctx, request)
}

func (n legOnlyNode) GetBlock(ctx context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	return n.source.GetBlock(ctx, request)
}

func (n legOnlyNode) StreamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	source, err := n.source.StreamBatches(ctx, request)
	for err == nil && source.Receive() {
		err = stream.Send(source.Msg())
	}
	return err
}

func TestLateRetryIsAnsweredOneLegAtATime(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	for name, test := range map[string]struct {
		legCount     int
		refusal      cairnv1.ErrorReason
		isRemembered bool
	}{
		"one leg, scoped token":      {1, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, false},
		"several legs, scoped token": {3, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, false},
		"large, forgotten":           {500, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, false},
		"large, remembered":          {500, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, true},
	} {
		var legs []client.Leg
		for index := range test.legCount {
			legs = append(legs, client.Leg{Recipient: client.ChainID(4 + index%20), Amount: 1})
		}
		transfer := client.NewTransfer(1, legs...)
		first := n.requireStatus(client.StatusCredited, transfer)
		node := n.client.ListNodes()[0]
		_, err := n.client.GetBatchHeight(n.ctx, 0, client.ReadOptions{Validator: &node.Key, MinBatchHeight: client.BatchHeight(first.Credits[len(legs)-1].BatchHeight)})
		require.NoError(t, err)
		node.Address = serveNode(t, legOnlyNode{source: n.client.ConnectNode(node), refusal: test.refusal, answer: func() *cairnv1.SubmitResult {
			if test.isRemembered {
				return &cairnv1.SubmitResult{Status: cairnv1.Status_STATUS_SENT, RetryHint: true, BlockHeight: uint64(first.BlockHeight), BatchHeight: uint64(first.BatchHeight)}
			}
			return &cairnv1.SubmitResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "scripted")}
		}})
		connected := n.connect(client.Config{Genesis: n.client.Genesis(), Nodes: []client.Node{node}, DisableDiscovery: true})
		ctx, cancel := context.WithTimeout(n.ctx, 30*time.Second)
		defer cancel()
		result, err := connected.Submit(ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited})
		require.NoError(t, err, name)
		require.Equal(t, client.StatusCredited, result.Status, name)
		// The first result has no block height for a credit that follows from sequence numbers.
		stored, err := n.client.GetPayment(ctx, transfer.Chain, transfer.ID)
		require.NoError(t, err, name)
		require.Len(t, result.Credits, len(legs), name)
		for leg, credit := range result.Credits {
			steps := stored.Payment.Legs[leg].Steps
			require.Equal(t, cairnv1.EntryKind_ENTRY_KIND_RECEIVED, steps[len(steps)-1].Kind, name)
			require.EqualValues(t, steps[len(steps)-1].BlockHeight, credit.BlockHeight, name)
			require.Contains(t, []uint64{0, credit.BlockHeight}, first.Credits[leg].BlockHeight, name)
		}
		transfer.Legs[len(legs)-1].Amount++
		_, err = connected.Submit(ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited})
		require.ErrorIs(t, err, client.ErrConflict, name)
	}
}
