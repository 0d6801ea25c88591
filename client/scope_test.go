package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func newDeniedError() error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
}

// oldScopeNode denies reads until remainingDenials is used up.
type oldScopeNode struct {
	pruningNode
	remainingDenials atomic.Int64
}

func (n *oldScopeNode) GetPosition(context.Context, *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	if n.remainingDenials.Add(-1) >= 0 {
		return nil, newDeniedError()
	}
	return &cairnv1.GetPositionResponse{}, nil
}

func (n *oldScopeNode) StreamBatches(ctx context.Context, _ *cairnv1.StreamBatchesRequest, _ *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	_, err := n.GetPosition(ctx, nil)
	return err
}

func TestOneNodeCannotDenyAPermission(t *testing.T) {
	node := &oldScopeNode{}
	config := newScriptedConfig(t, node)
	addScriptedMember(t, &config, node)
	for denialCount, expected := range map[int64]error{1: nil, 100: ErrPermissionDenied} {
		node.remainingDenials.Store(denialCount)
		require.ErrorIs(t, streamBatches(t, config, 20*time.Second, StreamOptions{Follow: true}), expected)
		node.remainingDenials.Store(denialCount)
		_, err := newTestClient(t, config).GetBatchHeight(t.Context(), 0, ReadOptions{})
		require.ErrorIs(t, err, expected)
	}
}

// droppedOutcomeNode reports an operation as sent, denies its block and has then dropped its outcome. It denies
// lookups too until it has confirmed that, as it would a lookup of whole blocks with a payer's token.
type droppedOutcomeNode struct {
	pruningNode
	receipt    *cairnv1.Receipt
	hasDropped atomic.Bool
}

func (*droppedOutcomeNode) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	return nil, newDeniedError()
}

func (n *droppedOutcomeNode) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	n.hasDropped.Store(true)
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{answerWithError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN)(1)}}, nil
}

func (n *droppedOutcomeNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	if !n.hasDropped.Load() {
		return nil, newDeniedError()
	}
	return &cairnv1.GetPaymentResponse{Receipt: n.receipt}, nil
}

func TestOutcomeThatIsDroppedBeforeItsConfirmationIsLookedUp(t *testing.T) {
	node, operation := &droppedOutcomeNode{}, NewSetRecord(1, []byte("key"), []byte("value"))
	node.answer = answerSent
	config := newScriptedConfig(t, node)
	addScriptedMember(t, &config, node)
	committee := newScriptedCommittee(config.Genesis)
	block := protocol.Block{Chain: 1, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: *operation, Result: protocol.ResultApplied}}}
	header := protocol.Header{Partition: committee.Network.PartitionOf(1), Height: 9}
	proof := committee.CertifyBatch(header, &protocol.Body{Blocks: []protocol.Block{block}}).ProveBlock(0)
	node.receipt = &cairnv1.Receipt{Version: 1, NetworkId: committee.Network.ID.String(), Sender: 1, Id: operation.ID.String(), Blocks: [][]byte{codec.Encode(proof)}}
	config.TrustNodes = false
	result, err := newTestClient(t, config).Submit(t.Context(), operation, SubmitOptions{})
	require.NoError(t, err)
	require.Equal(t, StatusSent, result.Status)
}
