package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestPayoutOfAPrunedBatchComesFromAnotherNodeOrIsUnknown(t *testing.T) {
	f := newReadFixture(t)
	closure := protocol.Operation{Chain: 7, ID: protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{}), Kind: protocol.OperationCloseChain, Target: 2}
	effects := &protocol.Effects{Payout: []protocol.Leg{{Recipient: 2, Amount: 900}}}
	block := &protocol.Block{Chain: 7, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: closure, Result: protocol.ResultApplied, Effects: effects}}}
	result := replica.Result{Outcome: engine.Outcome{Result: protocol.ResultApplied, BlockHeight: 1, BatchHeight: 1000}, Repeated: true}
	getAnswer := func(fetched *protocol.BlockProof, fetchErr error) (answer *cairnv1.SubmitResult) {
		entry := &submission{operation: &closure, deliver: func(delivered *cairnv1.SubmitResult) { answer = delivered }}
		f.partition.answerWithPayouts([]executedSubmission{{entry, result}}, func(*protocol.Operation) (*protocol.BlockProof, error) { return fetched, fetchErr })
		require.Equal(t, cairnv1.Status_STATUS_SENT, answer.Status)
		return answer
	}

	fetched := getAnswer(&protocol.BlockProof{Block: block}, nil)
	require.Nil(t, fetched.Error)
	require.EqualValues(t, 900, fetched.Payout[0].Amount)
	// Without an error, a missing payout would mean that nothing was paid.
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, getAnswer(nil, storage.ErrPruned).Error.GetReason())
	require.True(t, getAnswer(nil, context.DeadlineExceeded).Error.GetRetryable())
	require.True(t, getAnswer(nil, nil).Error.GetRetryable())
}
