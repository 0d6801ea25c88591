package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// historyNode serves batches that each hold one block of chain 1. Like a released node, it checks no hash.
type historyNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	batches atomic.Pointer[[]*CertifiedBatch]
}

// replaceHistory creates one batch for each byte of states.
func (n *historyNode) replaceHistory(network *Network, states string) {
	committee := protocoltest.NewCommittee(1, 1)
	committee.Network = network
	header, block := protocol.Header{Partition: network.PartitionOf(1)}, protocol.Block{Chain: 1}
	transfer := newTestTransfer()
	transfer.ID = protocol.ComposeOperationID(1, [16]byte{})
	block.Operations = []protocol.ExecutedOperation{{Operation: *transfer, Result: protocol.ResultInsufficientFunds}}
	var batches []*CertifiedBatch
	for _, state := range []byte(states) {
		header.Height, block.Height, block.StateHash = header.Height+1, block.Height+1, Hash{state}
		batch := committee.CertifyBatch(header, &protocol.Body{Blocks: []protocol.Block{block}})
		batches = append(batches, batch)
		header.Parent, block.Previous, block.PreviousBatch = batch.Certificate.Header.ComputeHash(), block.ComputeHash(), header.Height
	}
	n.batches.Store(&batches)
}

func (n *historyNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	batches := *n.batches.Load()
	return &cairnv1.GetChainResponse{Chain: &cairnv1.Chain{BatchHeight: uint64(len(batches)), BlockHash: batches[len(batches)-1].Summary.BlockHashes[0].String()}}, nil
}

func (n *historyNode) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	batches := *n.batches.Load()
	for _, batch := range batches[request.AfterBatchHeight:] {
		_ = stream.Send(&cairnv1.WatchChainResponse{BatchHeight: uint64(batch.Certificate.Header.Height), Proofs: [][]byte{codec.Encode(batch.ProveBlock(0))}})
	}
	return stream.Send(&cairnv1.WatchChainResponse{BatchHeight: uint64(len(batches)), TimestampMs: 1})
}

func (n *historyNode) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	for _, batch := range (*n.batches.Load())[request.AfterBatchHeight:] {
		_ = stream.Send(&cairnv1.StreamBatchesResponse{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded})
	}
	return nil
}

func TestResumeTokenOfDiscardedHistoryIsRefused(t *testing.T) {
	node := &historyNode{}
	var c *Client
	for name, resume := range map[string]func(token string) (string, error){
		"chain": func(token string) (string, error) {
			err := c.WatchChain(t.Context(), 1, StreamOptions{ResumeToken: token}, func(update ChainUpdate) error { token = update.ResumeToken; return nil })
			return token, err
		},
		"partition": func(token string) (string, error) {
			err := c.StreamBatches(t.Context(), c.network.PartitionOf(1), StreamOptions{ResumeToken: token},
				func(batch *CertifiedBatch) error { token = FormatResumeToken(batch); return nil })
			return token, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c = newTestClient(t, newScriptedConfig(t, node))
			node.replaceHistory(c.network, "ab")
			token, err := resume("")
			require.NoError(t, err)
			node.replaceHistory(c.network, "abc")
			releasedToken := strings.Join(strings.Split(token, ".")[:3], ".")
			for _, valid := range []string{token, releasedToken} {
				next, err := resume(valid)
				require.NoError(t, err)
				require.True(t, strings.HasPrefix(next, "3."), next)
			}
			// A chain can stay without a later block, but a partition always gets another batch.
			for _, recovered := range map[string][]string{"chain": {"ax", "axyz"}, "partition": {"axyz"}}[name] {
				node.replaceHistory(c.network, recovered)
				_, err = resume(token)
				require.ErrorIs(t, err, ErrInvalidRequest, recovered)
			}
		})
	}
}
