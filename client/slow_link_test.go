package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestLargeOperationEventuallyPassesASlowLink(t *testing.T) {
	const uploadTime, sessionCount = 6 * time.Second, 5
	p := &pipeline{window: maxWindow, inFlight: map[uint64]*request{}}
	p.enqueue(&request{submission: &submission{ctx: t.Context(), encoded: make([]byte, 750_000)}, leg: wholeOperation})
	for range sessionCount {
		var cause error
		p.session = &session{established: true, nodeIdle: time.Second, cancel: func(err error) { cause = err }}
		sendQueuedRequests(p)
		start, elapsed := p.session.responseAt, time.Duration(0)
		for ; cause == nil && elapsed < uploadTime; elapsed += timerInterval {
			p.checkTimers(start.Add(elapsed))
		}
		if cause == nil {
			return
		}
		p.session.responseAt = time.Now().Add(-elapsed)
		p.endSession(cause)
	}
	require.Fail(t, "every session ended before the upload")
}

// creditlessNode proves the operation's block, of chain 1, and no other.
type creditlessNode struct {
	pruningNode
	proof []byte
}

func (n *creditlessNode) GetBlock(_ context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	if request.Chain == 1 {
		return &cairnv1.GetBlockResponse{Proof: n.proof}, nil
	}
	n.proofCount.Add(1)
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "scripted").BuildStatus()
}

func TestFailedCreditProofStopsTheOtherDownloads(t *testing.T) {
	const legCount = 1000
	node, operation := &creditlessNode{}, newPayroll(legCount, Leg{Recipient: 2, Amount: 1})
	config := newScriptedConfig(t, node)
	committee := newScriptedCommittee(config.Genesis)
	block := protocol.Block{Chain: 1, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: *operation, Result: protocol.ResultApplied}}}
	header := protocol.Header{Partition: committee.Network.PartitionOf(1), Height: 9}
	node.proof = codec.Encode(committee.CertifyBatch(header, &protocol.Body{Blocks: []protocol.Block{block}}).ProveBlock(0))
	answer := &cairnv1.SubmitResult{Status: cairnv1.Status_STATUS_CREDITED, BlockHeight: 1, BatchHeight: 9}
	for leg := range uint64(legCount) {
		answer.Credits = append(answer.Credits, &cairnv1.CreditResult{BlockHeight: leg + 1, BatchHeight: leg + 10})
	}
	s := &submission{client: newTestClient(t, config), operation: operation, answer: answer}
	require.ErrorIs(t, s.checkProofs(t.Context()), ErrNotFound)
	require.Less(t, node.proofCount.Load(), int64(legCount/4))
}
