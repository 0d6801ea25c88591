package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// executePayroll returns a server without other nodes, and a transfer of legCount legs that it has just executed.
func executePayroll(t *testing.T, legCount int) (*Server, *readFixture, *protocol.Operation) {
	f := newReadFixture(t)
	payroll := newTransfer(f.scheduler.Now(), 1)
	payroll.Legs = slices.Repeat(payroll.Legs, legCount)
	payroll.Signature = payerSigner.Sign(payroll.ComputeDigest(f.partition.network.ID))
	isExecuted := false
	f.partition.replica.Submit([]*protocol.Operation{payroll}, func(_ int, result replica.Result) { isExecuted = result.Err == nil })
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool { return isExecuted }))
	f.scheduler.RunFor(100 * time.Millisecond)
	f.runLoopInline()
	return &Server{
		ctx: t.Context(), network: f.partition.network, partitions: map[protocol.PartitionID]*partition{0: f.partition},
		pool: nodepool.New(nil, nil), budgets: newBudgets(Limits{MemoryBytes: 128 << 20}, false),
	}, f, payroll
}

func TestCreditQueryLooksUpOnlyItsLeg(t *testing.T) {
	server, f, payroll := executePayroll(t, 20)
	lookup, query := creditLookup{server, f.partition}, apiconv.BuildCreditQuery(payroll, 7, 0)
	payment, failure := lookup.fetchPayment(t.Context(), query)
	require.Nil(t, failure)
	require.Len(t, payment.Legs, 1)
	require.EqualValues(t, 7, payment.Legs[0].Index)

	query.Leg = 20
	payment, failure = lookup.fetchPayment(t.Context(), query)
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, describeCredit(query, payment, failure).Error.GetReason())

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := server.GetPayment(ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: payroll.ID.String()})
	require.ErrorIs(t, err, context.Canceled)
}

func TestAbandonedCreditQueriesStayChargedUntilTheyAreDropped(t *testing.T) {
	server, f, payroll := executePayroll(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	queries, tracker := slices.Repeat([]*cairnv1.CreditQuery{apiconv.BuildCreditQuery(payroll, 0, 0)}, maxRequestItems), f.partition.credits
	for range 20 {
		server.startCreditQueries(ctx, queries, cairnv1.Routing_ROUTING_LOCAL, func(int, *cairnv1.CreditResult) {})
	}
	require.NotEmpty(t, tracker.untraced)
	require.LessOrEqual(t, len(tracker.untraced)*itemBytes, 32<<20)
	unresolved, _ := tracker.selectOverdue(tracker.untraced, 0, time.Now())
	require.Empty(t, unresolved)
	require.Empty(t, tracker.waiters)
	require.Zero(t, server.budgets.creditWaiters.GetUsage().Used)
}

func TestChainProofIsChargedBeforeItIsBuilt(t *testing.T) {
	server, f, _ := executePayroll(t, 1000)
	c := &call{budgets: server.budgets, response: server.budgets.responseBytes.NewReservation("")}
	ctx := context.WithValue(t.Context(), callKey{}, c)
	request := &cairnv1.GetChainRequest{Chain: uint64(payerID), Options: &cairnv1.ReadOptions{IncludeProof: true}}
	response, err := f.partition.getChain(ctx, request)
	require.NoError(t, err)
	require.NotEmpty(t, response.Proof.BlockProof)
	require.GreaterOrEqual(t, server.budgets.responseBytes.GetUsage().Used, int64(len(response.Proof.BlockProof)*responseBytesPerByte))

	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		_, _ = acquireReadSlot(ctx)
	}
	_, err = f.partition.getChain(ctx, request)
	require.ErrorIs(t, err, context.DeadlineExceeded, "the log was read without a read slot")
}

// undeliveredStub reports every operation as sent, and answers no credit query.
type undeliveredStub struct {
	stubNode
	waitCount atomic.Int64
}

func (*undeliveredStub) Submit(_ context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	return &cairnv1.SubmitResponse{Results: slices.Repeat([]*cairnv1.SubmitResult{sentAnswer.result}, len(request.Submissions))}, nil
}

func (n *undeliveredStub) WaitCredits(ctx context.Context, _ *cairnv1.WaitCreditsRequest) (*cairnv1.WaitCreditsResponse, error) {
	n.waitCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestForwardedCreditWaitsLeaveRoomForOtherCalls(t *testing.T) {
	f := newForwardingFixture(4)
	host := &undeliveredStub{stubNode: stubNode{fixture: f}}
	f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, host)
	server, service := f.startForwarder(t, forwarderSigner)
	var flood sync.WaitGroup
	defer flood.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	submission := &cairnv1.Submission{EncodedOperation: codec.Encode(newTransfer(time.Now(), 1)), Wait: cairnv1.Wait_WAIT_CREDITED}
	flood.Go(func() {
		_, _ = service.Submit(ctx, &cairnv1.SubmitRequest{Submissions: slices.Repeat([]*cairnv1.Submission{submission}, maxForwardedCalls)})
	})
	waits := server.budgets.forwardedCreditWaits
	require.Eventually(t, func() bool { return host.waitCount.Load() >= waits.GetUsage().Capacity*3/4 }, time.Minute, time.Millisecond)
	require.Equal(t, cairnv1.Status_STATUS_SENT, submitTransfer(t, service).Status)
	require.NoError(t, waits.NewReservation("another client").Resize(1))
}

// misspelledCodec sends its value as the only field name of a JSON request.
type misspelledCodec struct {
	jsonCodec
	fieldName string
}

func (c misspelledCodec) Marshal(any) ([]byte, error) {
	return []byte(`{"` + c.fieldName + `": 1}`), nil
}

func TestInvalidStreamRequestGetsAShortAndFinalError(t *testing.T) {
	server, _ := newForwardingFixture(4).startForwarder(t, forwarderSigner)
	for size, expected := range map[int]connect.Code{1 << 20: connect.CodeInvalidArgument, maxRequestBytes: connect.CodeResourceExhausted} {
		service := cairnv1.NewCairnServiceClient(http.DefaultClient, "http://"+server.config.Self.Address,
			connect.WithCodec(misspelledCodec{"json", strings.Repeat("x", size)}))
		_, unaryErr := service.GetChain(t.Context(), &cairnv1.GetChainRequest{})
		for _, err := range []error{unaryErr, receiveAll(service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{}))} {
			require.Equal(t, expected, connect.CodeOf(err))
			require.Less(t, len(err.Error()), 2*maxErrorBytes)
		}
	}
}

func TestPaymentLookupIsChargedAndNeedsAReadSlot(t *testing.T) {
	server, _, payroll := executePayroll(t, 1000)
	c := &call{budgets: server.budgets, response: server.budgets.responseBytes.NewReservation("")}
	ctx := context.WithValue(t.Context(), callKey{}, c)
	request := &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: payroll.ID.String(), Leg: new(uint32)}
	_, err := server.GetPayment(ctx, request)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, server.budgets.responseBytes.GetUsage().Used, int64(len(codec.Encode(payroll))*responseBytesPerByte))

	slotCtx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	for slotCtx.Err() == nil {
		_, _ = acquireReadSlot(slotCtx)
	}
	proof, _, err := server.fetchBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(payerID)), OperationId: payroll.ID[:]}, false)
	require.NoError(t, err, "the node's own search waited for the client's slot")
	require.NotNil(t, proof)
	ctx, cancel = context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err = server.GetPayment(ctx, request)
	require.ErrorIs(t, err, context.DeadlineExceeded, "the log was read without a read slot")
}
