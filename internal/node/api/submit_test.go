package api

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// submitAnswer is a result, or the error of the call.
type submitAnswer struct {
	result *cairnv1.SubmitResult
	err    error
}

// submitStub gives its answers in order, on whichever node it is called, and then repeats the last.
type submitStub struct {
	stubNode
	answers   []submitAnswer
	callCount atomic.Int64
}

func (n *submitStub) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	answer := n.answers[min(int(n.callCount.Add(1)), len(n.answers))-1]
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{answer.result}}, answer.err
}

func newRefusal(reason cairnv1.ErrorReason) submitAnswer {
	return submitAnswer{result: &cairnv1.SubmitResult{Error: cairnv1.NewError(reason, "refused")}}
}

func submitTransfer(t *testing.T, service cairnv1.CairnServiceClient) *cairnv1.SubmitResult {
	response, err := service.Submit(t.Context(), &cairnv1.SubmitRequest{
		Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(newTransfer(time.Now(), 1))}},
	})
	require.NoError(t, err)
	return response.Results[0]
}

func TestEffectOfForwardedRefusal(t *testing.T) {
	refused, expired := newRefusal(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT), newRefusal(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)
	interrupted, broken := newRefusal(cairnv1.ErrorReason_ERROR_REASON_NOT_READY), submitAnswer{err: errors.New("connection reset")}
	for name, test := range map[string]struct {
		answers  []submitAnswer
		expected cairnv1.ErrorEffect
	}{
		"every member refuses":           {[]submitAnswer{refused}, cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN},
		"a repetition executes":          {[]submitAnswer{refused, sentAnswer, refused}, cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN},
		"a repetition is interrupted":    {[]submitAnswer{refused, interrupted, refused}, cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN},
		"a repetition has no answer":     {[]submitAnswer{refused, broken, refused}, cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN},
		"an expiry outlasts any attempt": {[]submitAnswer{expired, broken, expired}, cairnv1.ErrorEffect_ERROR_EFFECT_FINAL},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			stub := &submitStub{stubNode: stubNode{fixture: f}, answers: test.answers}
			f.addMembers(t, stub)
			_, service := f.startForwarder(t, forwarderSigner)
			result := submitTransfer(t, service)
			require.Equal(t, test.expected, result.Error.GetEffect(), "%v", result)
		})
	}
}

func TestOwnValidatorsRefusalHasAnUnknownEffectAfterAnotherAttempt(t *testing.T) {
	refused, broken := newRefusal(cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE), submitAnswer{err: errors.New("connection reset")}
	for expected, answers := range map[cairnv1.ErrorEffect][]submitAnswer{
		cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED: {refused},
		cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN:     {broken, refused},
	} {
		f := newForwardingFixture(4)
		stub, member := &submitStub{stubNode: stubNode{fixture: f}, answers: answers}, f.committee.Members[0]
		for range 2 {
			f.addNode(t, nodepool.Node{Key: member.PublicKey()}, stub)
		}
		_, service := f.startForwarder(t, member)
		result := submitTransfer(t, service)
		require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE, result.Error.GetReason(), "%v", result)
		require.Equal(t, expected, result.Error.GetEffect(), "%v", result)
	}
}

// refusingStub refuses every operation, and counts those without a signature.
type refusingStub struct {
	stubNode
	unsignedCount atomic.Int64
}

func (n *refusingStub) Submit(_ context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	operation, err := decodeSubmission(request.Submissions[0])
	if err == nil && operation.Signature == (protocol.Signature{}) {
		n.unsignedCount.Add(1)
	}
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{newRefusal(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT).result}}, err
}

func TestForwardedRefusalIsConfirmedWithoutTheSignature(t *testing.T) {
	f, transfer := newForwardingFixture(4), newTransfer(time.Now(), 1)
	stub := &refusingStub{stubNode: stubNode{fixture: f}}
	f.addMembers(t, stub)
	_, service := f.startForwarder(t, forwarderSigner)
	transfer.Signature = forwarderSigner.Sign(transfer.ComputeDigest(f.committee.Network.ID))
	response, err := service.Submit(t.Context(), &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(transfer)}}})
	require.NoError(t, err)
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, response.Results[0].Error.GetReason())
	require.Positive(t, stub.unsignedCount.Load())
}

func TestEmptySubmissionDoesNotRetainItsContext(t *testing.T) {
	f := newReadFixture(t)
	retained := new(call)
	pointer := weak.Make(retained)
	new(Server).submitLocally(context.WithValue(t.Context(), callKey{}, retained), f.partition, destination{}, nil)
	f.scheduler.RunFor(time.Second)
	runtime.GC()
	require.Nil(t, pointer.Value())
	runtime.KeepAlive(f)
}
