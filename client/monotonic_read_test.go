package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// laggingReadNode answers reads at batch 5 unless they require a later one. Its statement and its block are from batch 6.
type laggingReadNode struct {
	statementNode
	committee *protocoltest.Committee
}

func (n *laggingReadNode) GetPosition(_ context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	height := max(5, request.Options.MinBatchHeight)
	certificate := n.committee.CertifyBatch(protocol.Header{Partition: PartitionID(request.Partition), Height: BatchHeight(height)}, &protocol.Body{}).Certificate
	position := &cairnv1.Position{BatchHeight: height, TimestampMs: int64(certificate.Header.Timestamp), Certificate: codec.Encode(certificate)}
	return &cairnv1.GetPositionResponse{Position: position}, nil
}

func (n *laggingReadNode) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	header := protocol.Header{Partition: n.committee.Network.PartitionOf(1), Height: 6}
	batch := n.committee.CertifyBatch(header, &protocol.Body{Blocks: []protocol.Block{{Chain: 1, Height: 1}}})
	return &cairnv1.GetBlockResponse{Proof: codec.Encode(batch.ProveBlock(0))}, nil
}

func TestReadsIncludeAnEarlierStatementOrBlock(t *testing.T) {
	node := &laggingReadNode{}
	config := newScriptedConfig(t, node)
	addScriptedMember(t, &config, node)
	node.committee = newScriptedCommittee(config.Genesis)
	for name, readHistory := range map[string]func(*Client) (any, error){
		"statement": func(c *Client) (any, error) {
			return c.StreamStatement(t.Context(), 1, time.Time{}, time.UnixMilli(5), func([]*cairnv1.StatementRow) error { return nil })
		},
		"block": func(c *Client) (any, error) { return c.GetBlock(t.Context(), 1, 1, 6) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, config.TrustNodes = range []bool{true, false} {
				c := newTestClient(t, config)
				_, err := readHistory(c)
				require.NoError(t, err)
				height, err := c.GetBatchHeight(t.Context(), c.network.PartitionOf(1), ReadOptions{})
				require.NoError(t, err)
				require.EqualValues(t, 6, height, "TrustNodes is %t", config.TrustNodes)
			}
		})
	}
}
