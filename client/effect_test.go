package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// checkingNode refuses each operation on its stream. In a Submit call, it checks the signature last, as a replica does.
type checkingNode struct {
	pruningNode
	// refusal is nil if the operation is valid.
	refusal     func(int64) *cairnv1.SubmitResult
	signedCount atomic.Int64
}

func (n *checkingNode) Submit(_ context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	operation, err := codec.Decode[Operation](request.Submissions[0].EncodedOperation)
	if err != nil {
		return nil, err
	}
	answer := answerWithError(cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE)
	if operation.Signature != (protocol.Signature{}) {
		n.signedCount.Add(1)
		answer = answerSent
	}
	if n.refusal != nil {
		answer = n.refusal
	}
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{answer(1)}}, nil
}

func submitSignedTransfer(t *testing.T, node *checkingNode) (Result, error) {
	t.Helper()
	c, transfer := newConfirmingClient(t, node), newTestTransfer()
	c.SignOperation(transfer, protocoltest.NewSigner("owner"))
	return c.Submit(t.Context(), transfer, SubmitOptions{})
}

// A faulty validator can keep the operation, and submit it once the recipient is open or the signer is the owner.
func TestRefusalByEveryMemberHasAnUnknownEffect(t *testing.T) {
	for _, reason := range []cairnv1.ErrorReason{cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE} {
		node := &checkingNode{refusal: answerWithError(reason)}
		node.answer = node.refusal
		result, err := submitSignedTransfer(t, node)
		require.Equal(t, StatusUnknown, result.Status)
		require.Equal(t, reason, cairnv1.ConvertError(err).Reason)
		require.Equal(t, EffectUnknown, cairnv1.ConvertError(err).Effect)
	}
}

func TestRefusalIsConfirmedWithoutTheSignature(t *testing.T) {
	node := &checkingNode{refusal: answerWithError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT)}
	node.answer = node.refusal
	_, err := submitSignedTransfer(t, node)
	require.ErrorIs(t, err, ErrUnknownRecipient)
	require.Zero(t, node.signedCount.Load())
}

func TestOperationIsRetriedAfterAFalseRefusal(t *testing.T) {
	node := &checkingNode{}
	node.answer = answerWithError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT)
	result, err := submitSignedTransfer(t, node)
	require.NoError(t, err)
	require.Equal(t, StatusSent, result.Status)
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
