package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestMatchOfAWeakDigestIsComparedWithTheBlock(t *testing.T) {
	f := newReadFixture(t)
	executed := protocol.Operation{
		Chain: 7, ID: protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{}),
		Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 2, Amount: 1}},
	}
	colliding := executed
	colliding.Legs = []protocol.Leg{{Recipient: 2, Amount: 900_000}}
	block := protocol.Block{Chain: 7, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: executed, Result: protocol.ResultApplied}}}
	batch := f.committee.CertifyBatch(protocol.Header{Height: 1000, ReplayFrom: 1}, &protocol.Body{Blocks: []protocol.Block{block}})
	result := replica.Result{Outcome: engine.Outcome{Result: protocol.ResultApplied, BlockHeight: 1, BatchHeight: 1000}, Repeated: true, MayConflict: true}
	getAnswer := func(operation protocol.Operation, fetched *protocol.BlockProof, fetchErr error) (answer *cairnv1.SubmitResult) {
		entry := &submission{operation: &operation, deliver: func(delivered *cairnv1.SubmitResult) { answer = delivered }}
		f.partition.answerWeakMatches([]executedSubmission{{entry, result}}, func(*protocol.Operation) (*protocol.BlockProof, error) { return fetched, fetchErr })
		return answer
	}

	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, getAnswer(colliding, nil, storage.ErrPruned).Error.GetReason(), "no node has the block")
	require.True(t, getAnswer(executed, nil, context.DeadlineExceeded).Error.GetRetryable(), "a node that is down may have the block")
	require.Equal(t, cairnv1.Status_STATUS_SENT, getAnswer(executed, batch.ProveBlock(0), nil).Status)
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_CONFLICT, getAnswer(colliding, batch.ProveBlock(0), nil).Error.GetReason())
	f.partition.handleBatch(v3.WrapBatch(batch))
	require.Equal(t, cairnv1.Status_STATUS_SENT, getAnswer(executed, nil, storage.ErrPruned).Status)
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_CONFLICT, getAnswer(colliding, nil, storage.ErrPruned).Error.GetReason())
}

func TestLocalSubmissionIsComparedWithTheBlockOfAnotherNode(t *testing.T) {
	f, now := newForwardingFixture(4), time.Now()
	proof := codec.Encode(certifyOperations(f.committee, 100, newTransfer(now, 1)).ProveBlock(0))
	f.addMembers(t, archiveStub{stubNode: stubNode{fixture: f}, proof: proof})
	server, _ := f.startRestoringHost(t)
	answers := make(chan *cairnv1.SubmitResult, 1)
	entry := &submission{operation: newTransfer(now, 2), deliver: func(answer *cairnv1.SubmitResult) { answers <- answer }}
	result := replica.Result{Outcome: engine.Outcome{Result: protocol.ResultApplied, BatchHeight: 100}, MayConflict: true}
	server.newWeakMatchQueue(t.Context(), newReadFixture(t).partition).addItem(executedSubmission{entry, result})
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_CONFLICT, (<-answers).Error.GetReason())

	entry.operation = newTransfer(now, 1) // A retry on a restored node returns the first outcome.
	server.newWeakMatchQueue(t.Context(), newReadFixture(t).partition).addItem(executedSubmission{entry, result})
	require.Equal(t, cairnv1.Status_STATUS_SENT, (<-answers).Status)
}

func TestMatchOfAWeakDigestIsUnknownIfNoNodeHasTheBlock(t *testing.T) {
	f := newForwardingFixture(4)
	f.addOwnHost(t, prunedBlockStub{stubNode{fixture: f}})
	server, _ := f.startForwarder(t, forwarderSigner)
	answers := make(chan *cairnv1.SubmitResult, 1)
	neverExecuted := &submission{operation: newTransfer(time.Now(), 2), deliver: func(answer *cairnv1.SubmitResult) { answers <- answer }}
	// In versions 1 and 2, this is the result for any operation with the ID and the first 8 digest bytes of an executed one.
	result := replica.Result{Outcome: engine.Outcome{Result: protocol.ResultApplied, BatchHeight: 100}, Repeated: true, MayConflict: true}

	server.newWeakMatchQueue(t.Context(), newReadFixture(t).partition).addItem(executedSubmission{neverExecuted, result})

	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN, (<-answers).Error.GetReason())
}

// prunedBlockStub has pruned every block.
type prunedBlockStub struct{ stubNode }

func (prunedBlockStub) FindBlock(context.Context, *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "scripted").BuildStatus()
}
