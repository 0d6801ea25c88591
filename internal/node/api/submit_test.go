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

func TestEmptySubmissionDoesNotRetainItsContext(t *testing.T) {
	f := newReadFixture(t)
	retained := new(call)
	pointer := weak.Make(retained)
	new(Server).submitLocally(context.WithValue(t.Context(), callKey{}, retained), f.partition, nil)
	f.scheduler.RunFor(time.Second)
	runtime.GC()
	require.Nil(t, pointer.Value())
	runtime.KeepAlive(f)
}
