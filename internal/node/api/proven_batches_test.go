package api

import (
	"context"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const ledgerStubHeight = 7

// ledgerStub serves batches 1 to ledgerStubHeight. The payer has a block in each even batch. Its zero options are honest.
type ledgerStub struct {
	stubNode
	batches []*protocol.CertifiedBatch
	// omittedHeight is a batch that no stream has, and forgedHeight one whose block differs from the certified one.
	omittedHeight, forgedHeight uint64
	// lastHeight, if positive, is the batch after which a stream ends.
	lastHeight uint64
}

func newLedgerStub(f *forwardingFixture) ledgerStub {
	stub := ledgerStub{stubNode: stubNode{fixture: f}}
	block, header := protocol.Block{Chain: payerID}, protocol.Header{}
	for range ledgerStubHeight {
		body := &protocol.Body{}
		if header.Height++; header.Height%2 == 0 {
			block = protocol.Block{Chain: payerID, Height: block.Height + 1, Previous: block.ComputeHash(), PreviousBatch: header.Height - 2}
			body.Blocks = append(body.Blocks, block)
		}
		batch := f.committee.CertifyBatch(header, body)
		stub.batches, header.Parent = append(stub.batches, batch), batch.Certificate.Header.ComputeHash()
	}
	return stub
}

func (n ledgerStub) listBatches(after uint64) []*protocol.CertifiedBatch {
	return slices.DeleteFunc(slices.Clone(n.batches), func(batch *protocol.CertifiedBatch) bool {
		height := uint64(batch.Certificate.Header.Height)
		return height <= after || height == n.omittedHeight || n.lastHeight > 0 && height > n.lastHeight
	})
}

func (n ledgerStub) proveBlock(batch *protocol.CertifiedBatch) (*cairnv1.Block, []byte) {
	proof := *batch.ProveBlock(0)
	if uint64(batch.Certificate.Header.Height) == n.forgedHeight {
		forged := *proof.Block
		forged.Height += 100
		proof.Block = &forged
	}
	return apiconv.DescribeBlock(proof.Block, proof.Block.ComputeHash()), codec.Encode(&proof)
}

func (n ledgerStub) GetBlock(_ context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	block, proof := n.proveBlock(n.batches[request.BatchHeight-1])
	return &cairnv1.GetBlockResponse{Block: block, Proof: proof}, nil
}

func (n ledgerStub) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	for _, batch := range n.listBatches(request.AfterBatchHeight) {
		response, err := buildBatchResponse(v3.WrapBatch(batch), cairnv1.Encoding_ENCODING_BOTH)
		if err != nil {
			return err
		}
		if response.BatchHeight == n.forgedHeight {
			response.Batch, response.Body = &cairnv1.Batch{}, n.batches[0].Summary.Encoded
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func TestOneMemberCannotAlterForwardedHistory(t *testing.T) {
	for name, fault := range map[string]ledgerStub{
		"omits a block": {omittedHeight: 4}, "omits the last block": {omittedHeight: 6}, "forges a block": {forgedHeight: 4}, "ends early": {lastHeight: 4},
	} {
		startForwarder := func(t *testing.T) cairnv1.CairnServiceClient {
			f := newForwardingFixture(4)
			honest, faulty := newLedgerStub(f), fault
			faulty.stubNode, faulty.batches = honest.stubNode, honest.batches
			_, service := f.startWithFaultyMember(t, faulty, honest)
			return service
		}
		t.Run("StreamBatches "+name, func(t *testing.T) {
			stream, err := startForwarder(t).StreamBatches(t.Context(), &cairnv1.StreamBatchesRequest{LastBatchHeight: ledgerStubHeight})
			require.NoError(t, err)
			var blockCounts []int
			for stream.Receive() {
				blockCounts = append(blockCounts, len(stream.Msg().Batch.Blocks))
			}
			require.NoError(t, stream.Err())
			require.Equal(t, []int{0, 1, 0, 1, 0, 1, 0}, blockCounts)
		})
		t.Run("GetBlock "+name, func(t *testing.T) {
			response, err := startForwarder(t).GetBlock(t.Context(), &cairnv1.GetBlockRequest{Chain: uint64(payerID), Height: 2, BatchHeight: 4})
			require.NoError(t, err)
			require.EqualValues(t, 2, response.Block.Height)
		})
	}
}

func TestBatchesFromAnArchiveMayPrecedeTheTrustRoot(t *testing.T) {
	f := newForwardingFixture(4)
	archive := newLedgerStub(f)
	successor, proposal := f.committee.ProposeSuccessor()
	change := f.committee.CertifyChange(proposal, protocol.ResultApplied)
	f.committee, f.trustRoot = successor, &successor.Record
	f.addMembers(t, archiveStub{stubNode: archive.stubNode, first: ledgerStubHeight + 1})
	f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, epochStub{archive, change})
	_, service := f.startRestoringHost(t)
	require.NoError(t, receiveAll(service.StreamBatches(t.Context(), &cairnv1.StreamBatchesRequest{LastBatchHeight: ledgerStubHeight})))
}

func TestBatchOfAnotherNodeRefutesATokenFromADiscardedHistory(t *testing.T) {
	f := newForwardingFixture(4)
	f.addMembers(t, newLedgerStub(f))
	_, service := f.startRestoringHost(t)
	token := apiconv.NewPartitionScope(f.committee.Network.ID, 0).FormatToken(apiconv.NewCursor(3, protocol.Hash{1}.String()))
	err := receiveAll(service.StreamBatches(t.Context(), &cairnv1.StreamBatchesRequest{ResumeToken: token, Follow: true}))
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, err)
}
