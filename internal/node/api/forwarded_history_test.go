package api

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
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
	f.height.Store(ledgerStubHeight - 1) // A survey adds one.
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

func (n ledgerStub) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	for _, batch := range n.listBatches(request.AfterBatchHeight) {
		response := &cairnv1.WatchChainResponse{BatchHeight: uint64(batch.Certificate.Header.Height)}
		if len(batch.Body.Blocks) > 0 {
			block, proof := n.proveBlock(batch)
			response.Blocks, response.Proofs = []*cairnv1.Block{block}, [][]byte{proof}
		} else if response.BatchHeight < ledgerStubHeight {
			continue
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func (n ledgerStub) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	for _, batch := range n.listBatches(request.AfterBatchHeight) {
		response := buildBatchResponse(batch, cairnv1.Encoding_ENCODING_BOTH)
		if response.BatchHeight == n.forgedHeight {
			response.Batch, response.Body = &cairnv1.Batch{}, n.batches[0].Summary.Encoded
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func listWatchedHeights(t *testing.T, service cairnv1.CairnServiceClient) (heights []uint64) {
	stream, err := service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{Chain: uint64(payerID)})
	require.NoError(t, err)
	for stream.Receive() {
		require.Empty(t, stream.Msg().Proofs)
		for _, block := range stream.Msg().Blocks {
			heights = append(heights, block.Height)
		}
	}
	require.NoError(t, stream.Err())
	return heights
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
		t.Run("WatchChain "+name, func(t *testing.T) {
			require.Equal(t, []uint64{1, 2, 3}, listWatchedHeights(t, startForwarder(t)))
		})
		t.Run("StreamBatches "+name, func(t *testing.T) {
			stream, err := startForwarder(t).StreamBatches(t.Context(), &cairnv1.StreamBatchesRequest{})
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

// prunedLedgerStub has no batch up to the last block of a ledgerStub.
type prunedLedgerStub struct{ ledgerStub }

func (n prunedLedgerStub) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	if request.AfterBatchHeight < ledgerStubHeight-1 {
		return newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)
	}
	return n.ledgerStub.WatchChain(ctx, request, stream)
}

func TestWatchChainFromAnArchiveMayPrecedeTheTrustRoot(t *testing.T) {
	f := newForwardingFixture(4)
	archive := newLedgerStub(f)
	successor, proposal := f.committee.ProposeSuccessor()
	change := f.committee.CertifyChange(proposal, protocol.ResultApplied)
	f.committee, f.trustRoot = successor, &successor.Record
	f.addMembers(t, prunedLedgerStub{archive})
	f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, epochStub{archive, change})
	_, service := f.startForwarder(t, forwarderSigner)
	require.Equal(t, []uint64{1, 2, 3}, listWatchedHeights(t, service))
}

// balanceStub answers reads of state with the result of getState for the requested minimum height.
type balanceStub struct {
	stubNode
	getState func(minimum uint64) (height, value uint64)
}

func (n balanceStub) GetChain(_ context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	height, value := n.getState(request.Options.MinBatchHeight)
	return &cairnv1.GetChainResponse{Position: &cairnv1.Position{BatchHeight: height}, Chain: &cairnv1.Chain{Balance: value}}, nil
}

func (n balanceStub) GetRecord(_ context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	height, value := n.getState(request.Options.MinBatchHeight)
	return &cairnv1.GetRecordResponse{Position: &cairnv1.Position{BatchHeight: height}, Value: fmt.Append(nil, value)}, nil
}

func TestOneMemberCannotAlterForwardedState(t *testing.T) {
	for name, getFalseState := range map[string]func(uint64) (uint64, uint64){
		"an earlier answer":                func(uint64) (uint64, uint64) { return 2, 1000 },
		"an earlier position":              func(uint64) (uint64, uint64) { return 2, 750 },
		"earlier state at a late position": func(minimum uint64) (uint64, uint64) { return minimum, 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			_, service := f.startWithFaultyMember(t, balanceStub{stubNode{fixture: f}, getFalseState},
				balanceStub{stubNode{fixture: f}, func(minimum uint64) (uint64, uint64) { return minimum, 750 }})
			state, err := service.GetChain(t.Context(), &cairnv1.GetChainRequest{Options: &cairnv1.ReadOptions{MinBatchHeight: 3}})
			require.NoError(t, err)
			require.EqualValues(t, 750, state.Chain.Balance)
			require.GreaterOrEqual(t, state.Position.BatchHeight, uint64(3))
			record, err := service.GetRecord(t.Context(), &cairnv1.GetRecordRequest{})
			require.NoError(t, err)
			require.Equal(t, "750", string(record.Value))
		})
	}
}

func TestForwardedReadOfStateThatChangesInEveryBatch(t *testing.T) {
	f := newForwardingFixture(4)
	var latest atomic.Uint64
	latest.Store(200)
	// A batch is certified between any two calls, so only calls that wait for a future one agree.
	f.addMembers(t, balanceStub{stubNode{fixture: f}, func(minimum uint64) (uint64, uint64) {
		height := max(latest.Add(1), minimum)
		return height, height
	}})
	_, service := f.startForwarder(t, forwarderSigner)
	state, err := service.GetChain(t.Context(), &cairnv1.GetChainRequest{})
	require.NoError(t, err)
	require.Equal(t, state.Position.BatchHeight, state.Chain.Balance)
}

// chainsStub returns the first chainCount chains of a GetChains request.
type chainsStub struct {
	stubNode
	chainCount int
}

func (n chainsStub) GetChains(_ context.Context, request *cairnv1.GetChainsRequest) (*cairnv1.GetChainsResponse, error) {
	response := &cairnv1.GetChainsResponse{Position: &cairnv1.Position{BatchHeight: request.Options.MinBatchHeight}}
	for _, id := range request.Chains[:n.chainCount] {
		response.Chains = append(response.Chains, &cairnv1.ProvenChain{Chain: &cairnv1.Chain{Id: id}})
	}
	return response, nil
}

func TestOnlyProofsEndAForwardedListOfChainsEarly(t *testing.T) {
	for includesProof, expectedCount := range map[bool]int{false: 3, true: 1} {
		f := newForwardingFixture(4)
		_, service := f.startWithFaultyMember(t, chainsStub{stubNode{fixture: f}, 1}, chainsStub{stubNode{fixture: f}, 3})
		response, err := service.GetChains(t.Context(), &cairnv1.GetChainsRequest{Chains: []uint64{1, 2, 3}, Options: &cairnv1.ReadOptions{IncludeProof: includesProof}})
		require.NoError(t, err)
		require.Len(t, response.Chains, expectedCount)
	}
}

// hungReadStub never answers GetChain.
type hungReadStub struct{ stubNode }

func (hungReadStub) GetChain(ctx context.Context, _ *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// idleChainStub refuses a minimum more than two batches after the latest. Until its first refusal, every call certifies two batches.
type idleChainStub struct {
	balanceStub
	latest *atomic.Uint64
	isIdle *atomic.Bool
}

func (n idleChainStub) GetChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	if request.Options.MinBatchHeight > n.latest.Load()+2 {
		n.isIdle.Store(true)
		return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_NOT_READY)
	}
	return n.balanceStub.GetChain(ctx, request)
}

func TestForwardedReadOfChangingStateDoesNotWaitForAPausedMember(t *testing.T) {
	for name, becomesIdle := range map[string]bool{"the answers differ": false, "the requested batch does not come": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForwardingFixture(4)
			var latest atomic.Uint64
			var isIdle atomic.Bool
			latest.Store(200)
			busy := balanceStub{stubNode{fixture: f}, func(minimum uint64) (uint64, uint64) {
				if isIdle.Load() {
					return max(latest.Load(), minimum), 0
				}
				height := max(latest.Add(2), minimum)
				return height, height
			}}
			var live cairnv1.CairnServiceHandler = busy
			if becomesIdle {
				live = idleChainStub{busy, &latest, &isIdle}
			}
			// The second hung member stands for a drained forwarder, which votes but cannot answer.
			for index, handler := range []cairnv1.CairnServiceHandler{live, live, hungReadStub{busy.stubNode}, hungReadStub{busy.stubNode}} {
				f.addNode(t, nodepool.Node{Key: f.committee.Members[index].PublicKey()}, handler)
			}
			_, service := f.startForwarder(t, forwarderSigner)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			_, err := service.GetChain(ctx, &cairnv1.GetChainRequest{})
			require.NoError(t, err)
		})
	}
}

// labelStub answers at height with state that has changed in batch 150.
type labelStub struct {
	stubNode
	height uint64
}

func (n labelStub) GetChain(_ context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	return &cairnv1.GetChainResponse{Position: &cairnv1.Position{BatchHeight: max(n.height, request.Options.MinBatchHeight)}, Chain: &cairnv1.Chain{BatchHeight: 150}}, nil
}

func (n labelStub) GetRecord(_ context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	return &cairnv1.GetRecordResponse{Position: &cairnv1.Position{BatchHeight: max(n.height, request.Options.MinBatchHeight)}, Value: []byte("from batch 150")}, nil
}

func startWithLowPosition(t *testing.T) cairnv1.CairnServiceClient {
	f := newForwardingFixture(4)
	f.addNode(t, nodepool.Node{Key: f.committee.Members[0].PublicKey()}, labelStub{stubNode{fixture: f}, 120})
	for _, member := range f.committee.Members[1:] {
		f.addNode(t, nodepool.Node{Key: member.PublicKey()}, confirmingLabelStub{labelStub{stubNode{fixture: f}, 160}})
	}
	_, service := f.startForwarder(t, forwarderSigner)
	return service
}

// confirmingLabelStub refuses to be the source of a record, so the order of the candidates does not matter.
type confirmingLabelStub struct{ labelStub }

func (n confirmingLabelStub) GetRecord(ctx context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	if request.Options.MinBatchHeight < 120 {
		return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED)
	}
	return n.labelStub.GetRecord(ctx, request)
}

func TestOneMemberCannotLowerThePositionOfAForwardedChain(t *testing.T) {
	f := newForwardingFixture(4)
	_, service := f.startWithFaultyMember(t, labelStub{stubNode{fixture: f}, 120}, labelStub{stubNode{fixture: f}, 160})
	response, err := service.GetChain(t.Context(), &cairnv1.GetChainRequest{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, response.Position.BatchHeight, response.Chain.BatchHeight)
}

// See journal/bug-one-member-lowered-a-forwarded-position.md.
func TestKnownBugOneMemberLowersThePositionOfAForwardedRecord(t *testing.T) {
	response, err := startWithLowPosition(t).GetRecord(t.Context(), &cairnv1.GetRecordRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 120, response.Position.BatchHeight, "the bug is fixed: require at least batch 150")
}

// earlierEndStub serves WatchChain from its start as it was at batch 5, before the payer's last block.
// If hidesBlock, it omits the block in batch 4 as well.
type earlierEndStub struct {
	ledgerStub
	hidesBlock bool
}

func (n earlierEndStub) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	if n.hidesBlock {
		n.omittedHeight = 4
	}
	if request.AfterBatchHeight > 0 {
		return n.ledgerStub.WatchChain(ctx, request, stream)
	}
	n.lastHeight = 5
	if err := n.ledgerStub.WatchChain(ctx, request, stream); err != nil {
		return err
	}
	return stream.Send(&cairnv1.WatchChainResponse{BatchHeight: n.lastHeight})
}

func TestLaterBlockProvesTheEndOfAWatchThatMembersHavePruned(t *testing.T) {
	for _, hidesBlock := range []bool{false, true} {
		f := newForwardingFixture(4)
		archive := newLedgerStub(f)
		f.height.Store(4)
		f.addMembers(t, prunedLedgerStub{archive})
		f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, earlierEndStub{archive, hidesBlock})
		_, service := f.startForwarder(t, forwarderSigner)
		if hidesBlock {
			requireReason(t, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, receiveAll(service.WatchChain(t.Context(), &cairnv1.WatchChainRequest{Chain: uint64(payerID)})))
		} else {
			require.Equal(t, []uint64{1, 2}, listWatchedHeights(t, service))
		}
	}
}
