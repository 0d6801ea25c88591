package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// confirmingNode reports a credit without a proof, and expiries until remainingExpiries is used up.
type confirmingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	isIndirect        bool
	remainingExpiries atomic.Int64
}

func (n *confirmingNode) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	return &cairnv1.ListEpochChangesResponse{}, nil
}

func (n *confirmingNode) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	credits := []*cairnv1.CreditResult{{Status: cairnv1.Status_STATUS_CREDITED, Indirect: n.isIndirect}}
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{{Status: cairnv1.Status_STATUS_CREDITED, Credits: credits}}}, nil
}

func (n *confirmingNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	reason := cairnv1.ErrorReason_ERROR_REASON_EXPIRED
	if n.remainingExpiries.Add(-1) < 0 {
		reason = cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND
	}
	return nil, cairnv1.NewError(reason, "scripted").BuildStatus()
}

// newConfirmingClient reaches node as two of four members, which is f+1.
func newConfirmingClient(t *testing.T, node *confirmingNode) *Client {
	t.Helper()
	config := newScriptedConfig(t, node)
	config.TrustNodes = false
	config.Genesis.Committee.Members = append(config.Genesis.Committee.Members, protocol.Member{Name: "unreachable", Key: PublicKey{4}})
	return newTestClient(t, config)
}

func TestIndirectCreditIsNoConfirmation(t *testing.T) {
	for _, isIndirect := range []bool{false, true} {
		s := &submission{client: newConfirmingClient(t, &confirmingNode{isIndirect: isIndirect}), operation: newTestTransfer()}
		_, err := s.collectConfirmations(t.Context(), true)
		require.Equal(t, isIndirect, err != nil, "error: %v", err)
	}
}

func TestLookupReportsAnExpiryOnlyFromEnoughNodes(t *testing.T) {
	for expiryCount, expected := range map[int64]error{1: ErrNotFound, 2: ErrExpired} {
		node := &confirmingNode{}
		node.remainingExpiries.Store(expiryCount)
		_, err := newConfirmingClient(t, node).GetPayment(t.Context(), 1, NewOperationID())
		require.ErrorIs(t, err, expected)
	}
}
