package client

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// rejectingNode rejects each operation, except that answerFirstRepetition answers the first Submit call.
type rejectingNode struct {
	pruningNode
	answerFirstRepetition func(context.Context) (*cairnv1.SubmitResult, error)
}

func (n *rejectingNode) Submit(ctx context.Context, _ *cairnv1.SubmitRequest) (response *cairnv1.SubmitResponse, err error) {
	result := n.answer(1)
	if n.confirmationCount.Add(1) == 1 {
		result, err = n.answerFirstRepetition(ctx)
	}
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{result}}, err
}

func TestRejectionNeedsARefusalOfEveryRepetition(t *testing.T) {
	reject := answerWithError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT)
	for name, test := range map[string]struct {
		result         *cairnv1.SubmitResult
		err            error
		expectedStatus Status
	}{
		"same refusal":      {result: reject(1), expectedStatus: StatusRejected},
		"overload":          {result: answerWithError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED)(1), expectedStatus: StatusRejected},
		"refused call":      {err: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_RATE_LIMITED, "scripted").BuildStatus(), expectedStatus: StatusRejected},
		"no response":       {expectedStatus: StatusUnknown},
		"transport failure": {err: errors.New("connection reset"), expectedStatus: StatusUnknown},
		"unknown effect":    {result: answerWithError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY)(1), expectedStatus: StatusUnknown},
		"execution":         {result: answerSent(1), expectedStatus: StatusUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := &rejectingNode{answerFirstRepetition: func(ctx context.Context) (*cairnv1.SubmitResult, error) {
				if test.result == nil && test.err == nil {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return test.result, test.err
			}}
			node.answer = reject
			config := newScriptedConfig(t, node)
			config.TrustNodes, config.Nodes = false, config.Nodes[1:]
			if test.result.GetStatus() == cairnv1.Status_STATUS_SENT {
				addScriptedMember(t, &config, node) // With f = 0, one report of an execution would be an agreement.
			}
			result, err := newTestClient(t, config).Submit(t.Context(), newTestTransfer(), SubmitOptions{})
			require.ErrorIs(t, err, ErrUnknownRecipient)
			require.Equal(t, test.expectedStatus, result.Status)
		})
	}
}

func TestAbandonedRequestsDoNotShareAnError(t *testing.T) {
	c := newTestClient(t, newScriptedConfig(t, &scriptedNode{}))
	cause := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, "revoked")
	var failures []*Error
	for _, isAmbiguous := range []bool{true, false} {
		c.pending <- struct{}{}
		s := &submission{client: c, operation: newTestTransfer(), done: func(_ Result, err error) { failures = append(failures, cairnv1.ConvertError(err)) }}
		(&request{submission: s, leg: wholeOperation, ambiguous: isAmbiguous}).abandon(cause, cause)
	}
	require.Equal(t, EffectUnknown, failures[0].Effect)
	require.Equal(t, EffectNotApplied, failures[1].Effect)
	require.Equal(t, "revoked", cause.Message)
}
