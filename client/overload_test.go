package client

import (
	"context"
	"testing"
	"testing/synctest"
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

func TestLookupIsRepeatedAfterATimeout(t *testing.T) {
	t.Parallel()
	status := submitLateRetry(t, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.Equal(t, StatusExpired, status)
}

func TestLookupTimeoutDoublesOnlyWhileHistoryIsTheLastSource(t *testing.T) {
	unknown := &cairnv1.SubmitResult{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, "scripted")}
	for name, test := range map[string]struct {
		answer           *cairnv1.SubmitResult
		callerTimeout    time.Duration
		expectedDuration time.Duration
		expectedError    error
	}{
		"outcome dropped":      {unknown, time.Hour, (5 + 10 + 20) * time.Second, context.DeadlineExceeded},
		"caller has timed out": {unknown, time.Second, 5 * time.Second, context.DeadlineExceeded},
		"timeout in a retry":   {unknown, 6 * time.Second, 6 * time.Second, context.Canceled},
		"outcome retained":     {answerSent(1), time.Hour, 5 * time.Second, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.callerTimeout)
			defer cancel()
			s := &submission{client: &Client{ctx: t.Context(), lookupSlots: make(chan struct{}, 1)}, ctx: ctx, answer: test.answer}
			startedAt := time.Now()
			err := s.runLookup(5*time.Second, func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			})
			require.ErrorIs(t, err, test.expectedError, name)
			require.Equal(t, test.expectedDuration, time.Since(startedAt), name)
		})
	}
}
