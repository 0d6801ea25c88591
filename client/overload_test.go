package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// proofRefusingNode refuses each proof immediately, so that none times out.
type proofRefusingNode struct{ pruningNode }

func (n *proofRefusingNode) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	n.proofCount.Add(1)
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "scripted").BuildStatus()
}

func TestResultDoesNotWaitForALookupSlotWhileValidatorsCanConfirmIt(t *testing.T) {
	t.Parallel()
	node := &proofRefusingNode{}
	node.answer = answerSent
	c := newConfirmingClient(t, node)
	for range cap(c.lookupSlots) {
		c.lookupSlots <- struct{}{}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()

	result, err := c.Submit(ctx, newTestTransfer(), SubmitOptions{})

	require.NoError(t, ctx.Err())
	require.Equal(t, StatusSent, result.Status, err)
}

func TestQueuedResultRequestsNoProofAfterAnOverloadHasBegun(t *testing.T) {
	node := &proofRefusingNode{}
	s := &submission{client: newConfirmingClient(t, node), ctx: t.Context(), operation: newTestTransfer(), answer: answerSent(1)}
	require.Error(t, s.verifyBlocks(func() bool { return true }))
	require.Zero(t, node.proofCount.Load())
}

// busyHistoryNode finds an expiry in history, except that failLookup answers its first failureCount lookups.
type busyHistoryNode struct {
	forgetfulNode
	failureCount int64
	failLookup   func(context.Context) error
}

func (n *busyHistoryNode) GetPayment(ctx context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	if n.lookupCount.Add(1) <= n.failureCount {
		return nil, n.failLookup(ctx)
	}
	return n.forgetfulNode.GetPayment(ctx, request)
}

func submitLateRetry(t *testing.T, failLookup func(context.Context) error) Status {
	t.Helper()
	node := &busyHistoryNode{failureCount: 2, failLookup: failLookup} // One for each reachable member.
	node.answer = answerWithError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN)
	result, _ := newConfirmingClient(t, node).Submit(t.Context(), newTestTransfer(), SubmitOptions{})
	return result.Status
}

func TestLookupIsRepeatedAfterARefusalForOverload(t *testing.T) {
	require.Equal(t, StatusExpired, submitLateRetry(t, func(context.Context) error {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "scripted").BuildStatus()
	}))
}

// This test is expected to fail: it passes while the bug shows. See journal/bug-verification-collapsed-under-overload.md.
func TestKnownBugOneSlowLookupLeavesAResultUnknown(t *testing.T) {
	t.Parallel()
	status := submitLateRetry(t, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.Equal(t, StatusUnknown, status, "the bug is fixed: require the expiry that a later lookup finds")
}
