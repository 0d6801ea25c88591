package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const payrollRecipientCount = 200

// payrollNode holds a payroll whose credits are all in one batch.
type payrollNode struct {
	stubNode
	batches                          map[uint64]*protocol.CertifiedBatch // by chain
	searchCount, originDownloadCount atomic.Int64
}

func (n *payrollNode) FindBlock(_ context.Context, request *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	n.searchCount.Add(1)
	batch, chain := n.batches[request.GetChain()], protocol.ChainID(request.GetChain())
	if entry := request.Entry; entry != nil {
		leg := protocol.LegID{Payer: payerID, OperationID: protocol.OperationID(entry.OperationId), Index: uint16(entry.Index)}
		return &cairnv1.FindBlockResponse{Proof: codec.Encode(batch.ProveEntry(chain, leg))}, nil
	}
	if chain == payerID {
		n.originDownloadCount.Add(1)
	}
	return &cairnv1.FindBlockResponse{Proof: codec.Encode(batch.ProveChainBlocks(chain)[0])}, nil
}

// startPayrollForwarder returns a server that forwards to a payrollNode, and a request for that payroll.
func startPayrollForwarder(t *testing.T) (*Server, *payrollNode, *cairnv1.GetPaymentRequest) {
	f := newForwardingFixture(1)
	node := &payrollNode{stubNode: stubNode{fixture: f}, batches: map[uint64]*protocol.CertifiedBatch{}}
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
			node.batches[uint64(body.Blocks[index].Chain)] = batch
		}
	}
	f.addOwnHost(t, node)
	server, _ := f.startForwarder(t, forwarderSigner)
	return server, node, &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: operation.ID.String()}
}

func TestSearchesForAPayrollsRecipientsShareTheReadsOfItsBatches(t *testing.T) {
	for _, hasFingerprints := range []bool{false, true} {
		f := newReadFixture(t)
		p, operation := f.partition, newTransfer(f.scheduler.Now(), 0)
		operation.Legs = nil
		for leg := range protocol.ChainID(payrollRecipientCount) {
			operation.Legs = append(operation.Legs, protocol.Leg{Recipient: payerID + 1 + leg, Amount: 1})
		}
		operation.Signature = payerSigner.Sign(operation.ComputeDigest(p.network.ID))
		p.replica.Submit([]*protocol.Operation{operation}, func(_ int, result replica.Result) { require.NoError(t, result.Err) })
		f.scheduler.RunFor(10 * time.Second)
		f.runLoopInline()
		for height := protocol.BatchHeight(1); hasFingerprints && height <= p.replica.Status().AppliedHeight; height++ {
			batch, err := p.replica.ReadBatch(height)
			require.NoError(t, err)
			p.consumed.addBatch(batch)
		}

		certificates := map[*protocol.Certificate]bool{} // Each read of the log decodes its own.
		for index, leg := range operation.Legs {
			proof, err := p.searchBlock(t.Context(), &cairnv1.FindBlockRequest{Chain: new(uint64(leg.Recipient)), Sender: uint64(payerID), Sequence: 1})
			require.NoError(t, err)
			if index == 0 && !hasFingerprints { // Its own block has no later leg, so only the scan can have cached the batch.
				require.NotNil(t, p.provers.findProver(proof.Certificate.Header.Height))
			}
			var expected []*protocol.BlockProof
			err = p.replica.VisitBatch(proof.Certificate.Header.Height, func(certificate *protocol.Certificate, body []byte) (err error) {
				expected, err = protocol.ExtractChainBlocks(certificate, body, leg.Recipient)
				return err
			})
			require.NoError(t, err)
			require.Equal(t, codec.Encode(expected[0]), codec.Encode(proof))
			certificates[proof.Certificate] = true
		}
		require.Less(t, len(certificates), payrollRecipientCount/2, "hasFingerprints is %t", hasFingerprints)
	}
}

func TestReceiptsOfAPayrollsLegsShareOneDownloadOfTheSendersBlock(t *testing.T) {
	server, node, request := startPayrollForwarder(t)
	whole, err := server.GetPayment(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, whole.Payment.Status)
	request.IncludeReceipt = true
	for leg := range uint32(3 * minCachedLegIndex) {
		request.Leg = &leg
		response, err := server.GetPayment(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, whole.Payment.Digest, response.Payment.Digest)
		require.True(t, proto.Equal(whole.Payment.Legs[leg], response.Payment.Legs[0]), "leg %d", leg)
		proven, err := receipt.Verify(node.fixture.committee.NewVerifier(t), response.Receipt)
		require.NoError(t, err)
		require.True(t, proto.Equal(whole.Payment.Legs[leg], proven.Legs[0]), "leg %d", leg)
	}
	require.Less(t, node.originDownloadCount.Load(), int64(2*minCachedLegIndex))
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
