package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func newPayroll(legCount int, leg Leg) *Operation {
	return NewTransfer(1, slices.Repeat([]Leg{leg}, legCount)...)
}

// forgetfulNode no longer knows any outcome, and finds an expiry in history.
type forgetfulNode struct{ discoverableNode }

func (*forgetfulNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED, "scripted").BuildStatus()
}

func TestLateRetryReportsTheExpiryThatHistoryProves(t *testing.T) {
	node := &forgetfulNode{}
	node.answer = answerWithError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN)
	for _, operation := range []*Operation{newTestTransfer(), newPayroll(1000, Leg{Recipient: 2, Amount: 1})} {
		result, err := newConfirmingClient(t, node).Submit(t.Context(), operation, SubmitOptions{})
		require.Equal(t, StatusExpired, result.Status, err)
	}
}

// overloadedNode confirms results, but never finishes a download or a lookup.
type overloadedNode struct{ pruningNode }

func (n *overloadedNode) GetBlock(ctx context.Context, _ *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	n.proofCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func (n *overloadedNode) GetPayment(ctx context.Context, _ *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	n.lookupCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func (*overloadedNode) StreamBatches(ctx context.Context, _ *cairnv1.StreamBatchesRequest, _ *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestResultsAreConfirmedInGroupsWhenProofsTimeOut(t *testing.T) {
	t.Parallel()
	node := &overloadedNode{pruningNode{scriptedNode: scriptedNode{answer: answerSent}}}
	requireConfirmationInGroups(t, node, &node.lookupCount)
}

// batchRefusingNode is an overloadedNode on which only the download of a single block times out.
type batchRefusingNode struct{ overloadedNode }

func (*batchRefusingNode) StreamBatches(context.Context, *cairnv1.StreamBatchesRequest, *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "scripted").BuildStatus()
}

func TestResultsAreConfirmedInGroupsWhenABlockTimesOut(t *testing.T) {
	t.Parallel()
	node := &batchRefusingNode{overloadedNode{pruningNode{scriptedNode: scriptedNode{answer: answerSent}}}}
	requireConfirmationInGroups(t, node, &node.lookupCount)
}

func requireConfirmationInGroups(t *testing.T, node cairnv1.CairnServiceHandler, lookupCount *atomic.Int64) {
	t.Helper()
	const resultCount = 3000
	c, statuses := newConfirmingClient(t, node), make(chan Status, resultCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range resultCount {
		c.SubmitAsync(ctx, newTestTransfer(), SubmitOptions{}, func(result Result, _ error) { statuses <- result.Status })
	}
	for range resultCount {
		require.Equal(t, StatusSent, <-statuses)
	}
	require.Less(t, lookupCount.Load(), int64(maxLookedUpResults))
}

// laterEpochNode proves a record that was set after a committee change.
type laterEpochNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	change  *protocol.EpochChange
	receipt *cairnv1.Receipt
}

func (n *laterEpochNode) ListEpochChanges(_ context.Context, request *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	response := &cairnv1.ListEpochChangesResponse{}
	if request.AfterEpoch == 0 {
		response.Changes = []*cairnv1.EpochChange{{Proof: codec.Encode(n.change)}}
	}
	return response, nil
}

func (n *laterEpochNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	return &cairnv1.GetPaymentResponse{Receipt: n.receipt}, nil
}

func TestReceiptFromALaterEpochIsVerified(t *testing.T) {
	first, operation := protocoltest.NewCommittee(4, 1), NewSetRecord(1, []byte("key"), []byte("value"))
	second, change := first.ProposeSuccessor()
	block := protocol.Block{Chain: 1, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: *operation, Result: protocol.ResultApplied}}}
	proof := second.CertifyBatch(protocol.Header{Height: 9}, &protocol.Body{Blocks: []protocol.Block{block}}).ProveBlock(0)
	config := newScriptedConfig(t, &laterEpochNode{
		change:  first.CertifyChange(change, protocol.ResultApplied),
		receipt: &cairnv1.Receipt{Version: 1, NetworkId: first.Network.ID.String(), Sender: 1, Id: operation.ID.String(), Blocks: [][]byte{codec.Encode(proof)}},
	})
	config.Genesis, config.TrustNodes = first.Genesis, false
	_, err := newTestClient(t, config).GetReceipt(t.Context(), 1, operation.ID, ReceiptOptions{DiscloseBlocks: true, FirstEpoch: 1})
	require.NoError(t, err)
}
