package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// blockedSearchNode never answers a credit query. Its state shows that every credit has been consumed.
type blockedSearchNode struct{ stubNode }

func (blockedSearchNode) WaitCredits(ctx context.Context, _ *cairnv1.WaitCreditsRequest) (*cairnv1.WaitCreditsResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (n blockedSearchNode) GetChannels(_ context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	response := &cairnv1.GetChannelsResponse{Position: &cairnv1.Position{BatchHeight: n.fixture.height.Load()}}
	for range request.Queries {
		response.States = append(response.States, &cairnv1.ChannelState{Kind: cairnv1.ChainKind_CHAIN_KIND_ACCOUNT, CreditSequence: 1, Received: 1})
	}
	return response, nil
}

func TestRepeatedTransferIsTracedWhileItsForwardedQueryIsUnanswered(t *testing.T) {
	t.Parallel()
	fixture := newForwardingFixture(4)
	fixture.addOwnHost(t, blockedSearchNode{stubNode{fixture: fixture}})
	server, _ := fixture.startForwarder(t, forwarderSigner)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results := make(chan *cairnv1.SubmitResult, 1)
	sent := &cairnv1.SubmitResult{Status: cairnv1.Status_STATUS_SENT, BatchHeight: 1, RetryHint: true}

	server.waitForLegs(ctx, newTransfer(time.Now(), payerID+1), cairnv1.Routing_ROUTING_UNSPECIFIED, sent, func(result *cairnv1.SubmitResult) { results <- result })

	result := <-results
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, result.Status, "error: %v", result.Error)
}

func TestTimedOutSearchAnswersTheQueriesForEarlierBatches(t *testing.T) {
	network := protocoltest.NewCommittee(1, 1).Network
	synctest.Test(t, func(t *testing.T) {
		reasons := map[uint64]cairnv1.ErrorReason{}
		var waiters []*creditWaiter
		for index, height := range []uint64{1, 2, 9, 3, 4} { // The search is for the last.
			id := protocol.OperationID{byte(index)}
			waiters = append(waiters, &creditWaiter{query: &cairnv1.CreditQuery{OperationId: id[:], SentBatchHeight: height}})
		}
		fetchPayment := func(*cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error) {
			time.Sleep(historySearchTimeout)
			return nil, convertError(context.DeadlineExceeded)
		}
		searchPayments(network, waiters, fetchPayment, func(waiter *creditWaiter, result *cairnv1.CreditResult) {
			reasons[waiter.query.SentBatchHeight] = result.Error.GetReason()
		})
		const unavailable = cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
		require.Equal(t, map[uint64]cairnv1.ErrorReason{1: unavailable, 2: unavailable, 3: unavailable, 4: unavailable}, reasons)
	})
}

func TestTimedOutSearchDoesNotAnswerTheQueriesForLaterOperations(t *testing.T) {
	network := protocoltest.NewCommittee(1, 1).Network
	synctest.Test(t, func(t *testing.T) {
		oldID, recentID := protocol.OperationID{1}, protocol.OperationID{2}
		inflated := &creditWaiter{query: &cairnv1.CreditQuery{OperationId: oldID[:], SentBatchHeight: 9}, searchDueTime: time.Now().Add(-time.Second)}
		recent := &creditWaiter{query: &cairnv1.CreditQuery{OperationId: recentID[:], SentBatchHeight: 8}}
		fetchPayment := func(*cairnv1.CreditQuery) (*cairnv1.Payment, *cairnv1.Error) {
			time.Sleep(historySearchTimeout)
			return nil, convertError(context.DeadlineExceeded)
		}
		searchPayments(network, []*creditWaiter{inflated, recent}, fetchPayment, func(waiter *creditWaiter, _ *cairnv1.CreditResult) {
			require.Same(t, inflated, waiter)
		})
	})
}
