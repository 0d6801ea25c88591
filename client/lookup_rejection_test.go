package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// pausedLookupNode rejects every lookup but the first, which it never answers.
type pausedLookupNode struct {
	confirmingNode
	hasPaused atomic.Bool
}

func (n *pausedLookupNode) GetPayment(ctx context.Context, _ *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	if !n.hasPaused.Swap(true) {
		<-ctx.Done()
	}
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "the payment has 2 legs").BuildStatus()
}

func TestRejectedLookupDoesNotWaitForAPausedNode(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	config := newScriptedConfig(t, &pausedLookupNode{})
	config.TrustNodes = false
	_, err := newTestClient(t, config).GetReceipt(ctx, 1, newTestTransfer().ID, ReceiptOptions{})
	require.NoError(t, ctx.Err())
	require.ErrorIs(t, err, ErrInvalidRequest)
}
