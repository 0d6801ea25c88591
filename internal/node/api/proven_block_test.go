package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var sentAnswer = submitAnswer{result: &cairnv1.SubmitResult{Status: cairnv1.Status_STATUS_SENT, BlockHeight: 1, BatchHeight: 1}}

func newStatus(reason cairnv1.ErrorReason) error {
	return cairnv1.NewError(reason, "denied").BuildStatus()
}

func requireReason(t *testing.T, expected cairnv1.ErrorReason, err error) {
	t.Helper()
	require.Equal(t, expected, cairnv1.ConvertError(err).GetReason(), "%v", err)
}

// epochStub adds the change that follows the genesis committee to another stub.
type epochStub struct {
	cairnv1.CairnServiceHandler
	change *protocol.EpochChange
}

func (n epochStub) ListEpochChanges(_ context.Context, request *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	changes := []*cairnv1.EpochChange{{Proof: codec.Encode(n.change)}}
	return &cairnv1.ListEpochChangesResponse{Changes: changes[request.AfterEpoch:]}, nil
}

// lookupStub answers its first lookup falsely, on whichever node that arrives.
type lookupStub struct {
	stubNode
	proof, falseProof []byte
	falseErr          error
	hasAnswered       atomic.Bool
}

func (n *lookupStub) FindBlock(context.Context, *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	if n.hasAnswered.Swap(true) {
		return &cairnv1.FindBlockResponse{Proof: n.proof}, nil
	}
	return &cairnv1.FindBlockResponse{Proof: n.falseProof}, n.falseErr
}

// certifyOperations returns the batch at height, one second after the previous one, in which the payer executes operations.
func certifyOperations(committee *protocoltest.Committee, height uint64, operations ...*protocol.Operation) *protocol.CertifiedBatch {
	body := &protocol.Body{}
	for _, operation := range operations {
		body.Blocks = append(body.Blocks, protocol.Block{
			Chain: payerID, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: *operation, Result: protocol.ResultInsufficientFunds}},
		})
	}
	header := protocol.Header{Height: protocol.BatchHeight(height), Timestamp: protocoltest.GenesisTime.Add(time.Duration(height) * time.Second)}
	return committee.CertifyBatch(header, body)
}

func TestOneMemberCannotDenyABlock(t *testing.T) {
	operation, other := newTransfer(time.Now(), 1), newTransfer(time.Now().Add(time.Hour), 1)
	committee := newForwardingFixture(4).committee
	proof := codec.Encode(certifyOperations(committee, 1, operation).ProveBlock(0))
	for name, stub := range map[string]*lookupStub{
		"no block":      {},
		"another block": {falseProof: codec.Encode(certifyOperations(committee, 2, other).ProveBlock(0))},
		"expiry":        {falseErr: newStatus(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			stub.fixture, stub.proof = f, proof
			f.addMembers(t, stub)
			_, service := f.startRestoringHost(t)
			_, err := service.GetPayment(t.Context(), &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: operation.ID.String()})
			require.NoError(t, err)

			stub.hasAnswered.Store(false)
			response, err := service.FindBlock(t.Context(), &cairnv1.FindBlockRequest{Chain: new(uint64(payerID)), OperationId: operation.ID[:]})
			require.NoError(t, err)
			require.Equal(t, proof, response.Proof)
		})
	}
}

// archiveStub gives one answer to every search, and holds batches from first on.
type archiveStub struct {
	stubNode
	proof   []byte
	err     error
	first   uint64
	batches []*protocol.CertifiedBatch
}

func (n archiveStub) FindBlock(context.Context, *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	return &cairnv1.FindBlockResponse{Proof: n.proof}, n.err
}

func (n archiveStub) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	if request.AfterBatchHeight+1 < n.first {
		return newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)
	}
	for _, batch := range n.batches[request.AfterBatchHeight:request.LastBatchHeight] {
		if batch == nil {
			continue
		}
		if err := stream.Send(&cairnv1.StreamBatchesResponse{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded}); err != nil {
			return err
		}
	}
	return nil
}

func TestArchiveMustProveAnExpiry(t *testing.T) {
	const expired, notReady = cairnv1.ErrorReason_ERROR_REASON_EXPIRED, cairnv1.ErrorReason_ERROR_REASON_NOT_READY
	operation := newTransfer(protocoltest.GenesisTime.Add(70*time.Second).Time(), 1) // It can execute in batches 10 to 130.
	for name, test := range map[string]struct {
		first, last, executed, omitted uint64
		expected                       cairnv1.ErrorReason
	}{
		"not executed":                {first: 9, last: 131, expected: expired},
		"executed in the first batch": {last: 140, executed: 10, expected: notReady},
		"executed in the last batch":  {last: 140, executed: 130, expected: notReady},
		"a batch is omitted":          {last: 140, omitted: 70, expected: notReady},
		"the start is withheld":       {first: 11, last: 140, expected: notReady},
		"the end is withheld":         {last: 130, expected: notReady},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(1)
			f.height.Store(test.last)
			archive := archiveStub{stubNode: stubNode{fixture: f}, err: newStatus(expired), first: test.first}
			for height := uint64(1); height <= test.last; height++ {
				switch height {
				case test.omitted:
					archive.batches = append(archive.batches, nil)
				case test.executed:
					archive.batches = append(archive.batches, certifyOperations(f.committee, height, operation))
				default:
					archive.batches = append(archive.batches, certifyOperations(f.committee, height))
				}
			}
			f.addMembers(t, archiveStub{stubNode: archive.stubNode, err: newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)})
			f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, archive)
			_, service := f.startRestoringHost(t)
			_, err := service.GetPayment(t.Context(), &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: operation.ID.String()})
			requireReason(t, test.expected, err)
		})
	}
}

func TestBlockFromBeforeTheTrustRootIsVerified(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		f, operation := newForwardingFixture(4), newTransfer(time.Now(), 1)
		proof := certifyOperations(f.committee, 1, operation).ProveBlock(0)
		if isForged {
			proof.Certificate.Votes[0].Signature[0]++
		}
		successor, proposal := f.committee.ProposeSuccessor()
		change := f.committee.CertifyChange(proposal, protocol.ResultApplied)
		f.committee, f.trustRoot = successor, &successor.Record
		f.addMembers(t, archiveStub{stubNode: stubNode{fixture: f}, err: newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)})
		f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, epochStub{archiveStub{stubNode: stubNode{fixture: f}, proof: codec.Encode(proof)}, change})
		_, service := f.startRestoringHost(t)
		_, err := service.GetPayment(t.Context(), &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: operation.ID.String()})
		require.Equal(t, isForged, err != nil, "%v", err)
	}
}

func TestDenialOfEveryMemberIsNotPassedOn(t *testing.T) {
	id := newTransfer(time.Now(), 1).ID
	for name, denial := range map[string]error{
		"no block":      nil,
		"expiry":        newStatus(cairnv1.ErrorReason_ERROR_REASON_EXPIRED),
		"unknown chain": newStatus(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN),
		"pruned":        newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED),
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			f.addMembers(t, archiveStub{stubNode: stubNode{fixture: f}, err: denial})
			_, service := f.startRestoringHost(t)
			_, err := service.GetPayment(t.Context(), &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: id.String()})
			requireOtherNodes(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, err)
		})
	}
}

// blockStub answers GetBlock and FindBlock with one proof.
type blockStub struct{ archiveStub }

func (n blockStub) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	return &cairnv1.GetBlockResponse{Proof: n.proof}, nil
}

func TestProvenAnswerRaisesTheFloor(t *testing.T) {
	const height = 3
	f, operation := newForwardingFixture(4), newTransfer(time.Now(), 1)
	stub := blockStub{archiveStub{stubNode: stubNode{fixture: f}}}
	for index := range uint64(height) {
		stub.batches = append(stub.batches, certifyOperations(f.committee, index+1, operation))
	}
	stub.proof = codec.Encode(stub.batches[height-1].ProveBlock(0))
	f.addMembers(t, stub)
	for name, callMethod := range map[string]func(context.Context, cairnv1.CairnServiceClient) error{
		"GetBlock": func(ctx context.Context, service cairnv1.CairnServiceClient) error {
			return getError(service.GetBlock(ctx, &cairnv1.GetBlockRequest{Chain: uint64(payerID), Height: 1, BatchHeight: height}))
		},
		"FindBlock": func(ctx context.Context, service cairnv1.CairnServiceClient) error {
			return getError(service.FindBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(payerID)), OperationId: operation.ID[:]}))
		},
		"StreamBatches": func(ctx context.Context, service cairnv1.CairnServiceClient) error {
			return receiveAll(service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{AfterBatchHeight: height - 1, LastBatchHeight: height}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, service := f.startRestoringHost(t)
			require.NoError(t, callMethod(t.Context(), service))
			require.EqualValues(t, height, server.partitions[0].floor.acknowledged.Load())
		})
	}
}
