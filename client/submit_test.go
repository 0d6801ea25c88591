package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// scriptedNode serves SubmitStream with answers that a test chooses.
type scriptedNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	// answer returns the result of the attempt with the given number, from 1. Nil
	// leaves it unanswered.
	answer func(attempt int64) *cairnv1.SubmitResult
	// reportsIdle makes the node send heartbeats for unanswered attempts, as a node
	// that is cut off does, instead of falling silent as a paused one does.
	reportsIdle bool
	// notServingCount is the number of first streams that are told that the node is restoring.
	notServingCount int64
	streamCount     atomic.Int64
	// endVerification is called once verification has been attempted several times.
	endVerification func()
	lookupCount     atomic.Int64
	creditStatus    cairnv1.Status
	creditError     *Error
	attemptCount    atomic.Int64
}

func (n *scriptedNode) SubmitStream(ctx context.Context, stream *connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) error {
	if n.streamCount.Add(1) <= n.notServingCount {
		defer async.Sleep(ctx, time.Minute)
		return stream.Send(&cairnv1.SubmitStreamResponse{NotServing: true})
	}
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &cairnv1.SubmitStreamResponse{}
		for _, submission := range request.Submissions {
			result := n.answer(n.attemptCount.Add(1))
			for ; result == nil && ctx.Err() == nil; async.Sleep(ctx, timerInterval) {
				if n.reportsIdle {
					_ = stream.Send(&cairnv1.SubmitStreamResponse{IdleMs: 60_000})
				}
			}
			if result == nil {
				return ctx.Err()
			}
			result.Tag = submission.Tag
			response.Results = append(response.Results, result)
		}
		for _, query := range request.CreditQueries {
			if n.creditStatus != cairnv1.Status_STATUS_UNSPECIFIED || n.creditError != nil {
				response.Credits = append(response.Credits, &cairnv1.CreditResult{Tag: query.Tag, Status: n.creditStatus, Error: n.creditError})
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (n *scriptedNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	if n.lookupCount.Add(1) > 4 {
		n.endVerification()
	}
	return nil, errors.New("no history")
}

func answerSent(int64) *cairnv1.SubmitResult {
	return &cairnv1.SubmitResult{Status: cairnv1.Status_STATUS_SENT, BlockHeight: 1, BatchHeight: 1}
}

func answerWithError(reason cairnv1.ErrorReason) func(int64) *cairnv1.SubmitResult {
	return func(int64) *cairnv1.SubmitResult {
		return &cairnv1.SubmitResult{Error: cairnv1.NewError(reason, "scripted")}
	}
}

func answerNever(int64) *cairnv1.SubmitResult { return nil }

// answerInTurn uses each answer once, and the last for all further attempts.
func answerInTurn(answers ...func(int64) *cairnv1.SubmitResult) func(int64) *cairnv1.SubmitResult {
	return func(attempt int64) *cairnv1.SubmitResult { return answers[min(int(attempt), len(answers))-1](attempt) }
}

// newScriptedConfig serves node at two addresses, and adds a third that closes every connection.
func newScriptedConfig(t *testing.T, node cairnv1.CairnServiceHandler) Config {
	t.Helper()
	genesis := &Genesis{
		Name: "test", Currency: "EUR", Parameters: protocol.DefaultParameters(), Timestamp: 1, LaunchDeadline: 2,
		Committee: EpochRecord{GovernanceKeys: []PublicKey{protocoltest.DeriveKey(8)}, GovernanceThreshold: 1, RegistrarKey: protocoltest.DeriveKey(9), ProtocolVersion: protocol.Version3},
	}
	genesis.ManifestRoots = make([]merkle.Ref, genesis.PartitionCount)
	config := Config{Genesis: genesis, TrustNodes: true, DisableDiscovery: true}
	for range 3 {
		addScriptedMember(t, &config, node)
	}
	return config
}

// addScriptedMember adds a committee member that serves node. The first member closes every connection.
func addScriptedMember(t *testing.T, config *Config, node cairnv1.CairnServiceHandler) {
	t.Helper()
	genesis := config.Genesis
	index := len(genesis.Committee.Members)
	signer := protocoltest.NewSigner(fmt.Sprint("validator-", index))
	// A test may still add members, which changes the network ID.
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, service := cairnv1.NewCairnServiceHandler(node, connect.WithInterceptors(nodepool.NewAttester(genesis.Network().ID, signer)))
		service.ServeHTTP(writer, request)
	})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	if index == 0 {
		server.Config.ConnState = func(connection net.Conn, _ http.ConnState) { _ = connection.Close() }
	}
	server.Start()
	t.Cleanup(server.Close)
	member := protocol.Member{Name: fmt.Sprint("validator-", index), Key: signer.PublicKey()}
	genesis.Committee.Members = append(genesis.Committee.Members, member)
	config.Nodes = append(config.Nodes, Node{Name: member.Name, Key: member.Key, Address: server.URL})
}

func newTestClient(t *testing.T, config Config) *Client {
	t.Helper()
	c, err := New(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func newTestTransfer() *Operation {
	return NewTransfer(1, Leg{Recipient: 2, Amount: 1}, Leg{Recipient: 3, Amount: 1})
}

func TestSubmitReportsWhatIsKnown(t *testing.T) {
	overloaded, unknownRecipient := answerWithError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED), answerWithError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT)
	expired := answerWithError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)
	for name, test := range map[string]struct {
		node           *scriptedNode
		options        SubmitOptions
		verifies       bool
		expectedStatus Status
		expectedError  error
	}{
		"paused node is replaced":  {node: &scriptedNode{answer: answerInTurn(answerNever, answerSent)}, expectedStatus: StatusSent},
		"cut-off node is replaced": {node: &scriptedNode{answer: answerInTurn(answerNever, answerSent), reportsIdle: true}, expectedStatus: StatusSent},
		"overload is retried":      {node: &scriptedNode{answer: answerInTurn(overloaded, overloaded, answerSent)}, expectedStatus: StatusSent},
		"overload fails on request": {
			node: &scriptedNode{answer: overloaded}, options: SubmitOptions{FailOnOverload: true}, expectedStatus: StatusRejected, expectedError: ErrOverloaded,
		},
		"overload after an unanswered attempt is retried regardless": {
			node: &scriptedNode{answer: answerInTurn(answerNever, overloaded, answerSent)}, options: SubmitOptions{FailOnOverload: true}, expectedStatus: StatusSent,
		},
		"refusal of the only attempt": {node: &scriptedNode{answer: unknownRecipient}, expectedStatus: StatusRejected, expectedError: ErrUnknownRecipient},
		"refusal after an unanswered attempt": {
			node: &scriptedNode{answer: answerInTurn(answerNever, unknownRecipient)}, expectedStatus: StatusUnknown, expectedError: ErrUnknownRecipient,
		},
		"expiry after an unanswered attempt": {
			node: &scriptedNode{answer: answerInTurn(answerNever, expired)}, expectedStatus: StatusExpired, expectedError: ErrExpired,
		},
		"restoring node receives no attempt": {
			node: &scriptedNode{answer: unknownRecipient, notServingCount: 1}, expectedStatus: StatusRejected, expectedError: ErrUnknownRecipient,
		},
		"refund": {
			node: &scriptedNode{answer: answerSent, creditStatus: cairnv1.Status_STATUS_REFUNDED}, options: SubmitOptions{Wait: WaitCredited}, expectedStatus: StatusRefunded,
		},
		"unproven success": {node: &scriptedNode{answer: answerSent}, verifies: true, expectedStatus: StatusUnknown, expectedError: ErrInvalidProof},
		"unknown outcome that claims to be final": {
			node: &scriptedNode{answer: func(int64) *cairnv1.SubmitResult {
				return &cairnv1.SubmitResult{Error: &Error{Reason: cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, Effect: EffectFinal}}
			}},
			verifies: true, expectedStatus: StatusUnknown, expectedError: ErrInvalidProof,
		},
		"unconfirmed expiry": {node: &scriptedNode{answer: expired}, verifies: true, expectedStatus: StatusUnknown, expectedError: ErrInvalidProof},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newScriptedConfig(t, test.node)
			config.TrustNodes = !test.verifies
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			test.node.endVerification = cancel
			result, err := newTestClient(t, config).Submit(ctx, newTestTransfer(), test.options)
			require.Equal(t, test.verifies, ctx.Err() != nil, "verification must be retried until the context ends")
			require.ErrorIs(t, err, test.expectedError)
			require.Equal(t, test.expectedStatus, result.Status)
		})
	}
}

func TestCancellationKeepsTheSentStatus(t *testing.T) {
	c := newTestClient(t, newScriptedConfig(t, &scriptedNode{answer: answerSent}))
	ctx, cancel := context.WithCancel(t.Context())
	result, err := c.Submit(ctx, newTestTransfer(), SubmitOptions{Wait: WaitCredited, OnSent: func(Result) { cancel() }})
	require.Equal(t, StatusSent, result.Status)
	require.Equal(t, EffectUnknown, cairnv1.ConvertError(err).Effect)

	result, err = c.Submit(ctx, newTestTransfer(), SubmitOptions{})
	require.Equal(t, StatusRejected, result.Status)
	require.Equal(t, EffectNotApplied, cairnv1.ConvertError(err).Effect)
}

func TestCreditErrorNeverMakesASentTransferFinal(t *testing.T) {
	node := &scriptedNode{answer: answerSent, creditError: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED, "scripted")}
	result, err := newTestClient(t, newScriptedConfig(t, node)).Submit(t.Context(), newTestTransfer(), SubmitOptions{Wait: WaitCredited})
	require.Equal(t, StatusSent, result.Status)
	require.Equal(t, EffectUnknown, cairnv1.ConvertError(err).Effect)
	require.NotErrorIs(t, err, ErrExpired)
}

func TestCloseCompletesPendingOperations(t *testing.T) {
	received := make(chan struct{})
	signalReceived := sync.OnceFunc(func() { close(received) })
	c := newTestClient(t, newScriptedConfig(t, &scriptedNode{answer: func(int64) *cairnv1.SubmitResult { signalReceived(); return nil }}))
	var status Status
	c.SubmitAsync(t.Context(), newTestTransfer(), SubmitOptions{}, func(result Result, _ error) { status = result.Status })
	<-received
	c.Close()
	require.Equal(t, StatusUnknown, status)

	result, err := c.Submit(t.Context(), newTestTransfer(), SubmitOptions{})
	require.ErrorContains(t, err, "closed")
	require.Equal(t, StatusRejected, result.Status)
}

func TestEachOperationCompletesOnceAcrossFailovers(t *testing.T) {
	const operationCount = 20_000
	node := &scriptedNode{creditStatus: cairnv1.Status_STATUS_CREDITED, answer: func(attempt int64) *cairnv1.SubmitResult {
		switch {
		case attempt%9000 == 0:
			return nil
		case attempt%50 == 0:
			return answerWithError(cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE)(attempt)
		case attempt%70 == 0:
			return answerWithError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED)(attempt)
		}
		return answerSent(attempt)
	}}
	config := newScriptedConfig(t, node)
	config.MaxPending = 5000
	c := newTestClient(t, config)
	var pending sync.WaitGroup
	var creditedCount atomic.Int64
	pending.Add(operationCount)
	for index := range ChainID(operationCount) {
		c.SubmitAsync(t.Context(), NewTransfer(index, Leg{Recipient: index + 1, Amount: 1}), SubmitOptions{Wait: WaitCredited}, func(result Result, err error) {
			if err == nil && result.Status == StatusCredited {
				creditedCount.Add(1)
			}
			pending.Done()
		})
	}
	pending.Wait()
	c.Close()
	require.EqualValues(t, operationCount, creditedCount.Load())
}
