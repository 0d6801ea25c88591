package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestBlockWithInvalidVotesIsLeftToAnotherNode(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	p := newPartition(0, "v0", nil, committee.NewVerifier(t))
	batch := committee.CertifyBatch(protocol.Header{Height: 1, ReplayFrom: 1}, &protocol.Body{Blocks: []protocol.Block{{Chain: 7, Height: 1}}})
	request := &cairnv1.GetBlockRequest{Chain: 7, Height: 1, BatchHeight: 1, Encoding: cairnv1.Encoding_ENCODING_CANONICAL}
	response, err := p.selectBlock(batch, request)
	require.NoError(t, err)
	require.NotEmpty(t, response.Proof)

	batch.Certificate.Votes[0].Signature[0]++
	_, err = p.selectBlock(batch, request)
	require.True(t, isNodeFailure(convertError(err)), "error: %v", err)
}
