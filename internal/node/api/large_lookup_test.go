package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/access"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const payrollRecipientCount = 200

// payrollNode holds a payroll whose credits are all in one batch.
type payrollNode struct {
	stubNode
	proofs      map[uint64][]byte // by chain
	searchCount atomic.Int64
}

func (n *payrollNode) FindBlock(_ context.Context, request *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	n.searchCount.Add(1)
	return &cairnv1.FindBlockResponse{Proof: n.proofs[request.Chain]}, nil
}

// startPayrollForwarder returns a server that forwards to a payrollNode, and a request for that payroll.
func startPayrollForwarder(t *testing.T) (*Server, *payrollNode, *cairnv1.GetPaymentRequest) {
	f := newForwardingFixture(1)
	node := &payrollNode{stubNode: stubNode{fixture: f}, proofs: map[uint64][]byte{}}
	operation := newTransfer(time.Now(), 0)
	operation.Legs = nil
	origin, credits := protocol.Block{Chain: payerID, Height: 1}, &protocol.Body{}
	for leg := range uint16(payrollRecipientCount) {
		recipient := payerID + 1 + protocol.ChainID(leg)
		message := protocol.Message{
			Kind: protocol.MessageCredit, Sender: payerID, Payer: payerID, Recipient: recipient, Sequence: 1, OperationID: operation.ID, Leg: leg, Amount: 1,
		}
		operation.Legs, origin.Outgoing = append(operation.Legs, protocol.Leg{Recipient: recipient, Amount: 1}), append(origin.Outgoing, message)
		credits.Blocks = append(credits.Blocks, protocol.Block{Chain: recipient, Height: 1, Consumed: []protocol.Message{message}})
	}
	origin.Operations = []protocol.ExecutedOperation{{Operation: *operation, Result: protocol.ResultApplied}}
	for height, body := range []*protocol.Body{{Blocks: []protocol.Block{origin}}, credits} {
		batch := f.committee.CertifyBatch(protocol.Header{Height: protocol.BatchHeight(height + 1)}, body)
		for index := range body.Blocks {
			node.proofs[uint64(body.Blocks[index].Chain)] = codec.Encode(batch.ProveBlock(index))
		}
	}
	f.addMembers(t, node)
	server, _ := f.startForwarder(t, forwarderSigner)
	return server, node, &cairnv1.GetPaymentRequest{Sender: uint64(payerID), Id: operation.ID.String()}
}

// This test is expected to fail: it passes while the bug shows. See journal/bug-large-payroll-lookup-is-slow.md.
func TestKnownBugPayrollLookupSearchesOneBatchForEachRecipient(t *testing.T) {
	server, node, request := startPayrollForwarder(t)
	response, err := server.GetPayment(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, response.Payment.Status)
	require.Greater(t, node.searchCount.Load(), int64(payrollRecipientCount), "the bug is fixed: require a few searches for each batch")
}

func TestWholeBlocksOutsideTheScopeAreRefusedAtTheFirstRecipient(t *testing.T) {
	server, node, request := startPayrollForwarder(t)
	request.IncludeReceipt, request.DiscloseBlocks = true, true
	remote := &call{
		ctx: t.Context(), budgets: server.budgets, response: server.budgets.responseBytes.NewReservation("payer"),
		caller: &access.Caller{Name: "payer", Scope: access.Scope{Chains: []protocol.ChainID{payerID}}},
	}
	_, err := server.GetPayment(context.WithValue(t.Context(), callKey{}, remote), request)
	require.ErrorIs(t, err, access.ErrPermissionDenied)
	require.Less(t, node.searchCount.Load(), int64(payrollRecipientCount))
}
