package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestExtractedBlocksEqualThoseOfTheDecodedBatch(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	body := newPaymentBody(&committee.Network.Parameters, 9)
	body.Blocks[0].Operations = append(body.Blocks[0].Operations, protocol.ExecutedOperation{
		Operation: protocol.Operation{Chain: body.Blocks[0].Chain, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte("value")},
		Result:    protocol.ResultApplied,
	})
	body.Checkpoints = []protocol.Block{{Chain: body.Blocks[3].Chain, Checkpoint: &protocol.Checkpoint{}}}
	batch, verifier := committee.CertifyBatch(protocol.Header{Height: 1}, body), committee.NewVerifier(t)
	encoded := batch.Summary.Encoded
	for id, blockCount := range map[protocol.ChainID]int{0: 0, body.Blocks[0].Chain: 1, body.Blocks[3].Chain: 2} {
		buffer := bytes.Clone(encoded)
		proofs, err := protocol.ExtractChainBlocks(batch.Certificate, buffer, id)
		clear(buffer) // The caller reuses it.
		require.NoError(t, err)
		require.Len(t, proofs, blockCount)
		require.Equal(t, batch.ProveChainBlocks(id), proofs)
		for _, proof := range proofs {
			require.NoError(t, verifier.VerifyBlockProof(proof))
		}
	}
	body.Blocks[5].Height++
	for _, altered := range [][]byte{encoded[:len(encoded)/2], body.Summarize(committee.Network).Encoded} {
		_, err := protocol.ExtractChainBlocks(batch.Certificate, altered, 0)
		require.ErrorIs(t, err, protocol.ErrInvalidBody)
	}
}

func BenchmarkProveOneChain(b *testing.B) {
	committee := protocoltest.NewCommittee(4, 1)
	batch := committee.CertifyBatch(protocol.Header{Height: 1}, newPaymentBody(&committee.Network.Parameters, 125))
	id := batch.Body.Blocks[100].Chain
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			body, summary, err := protocol.DecodeBody(committee.Network, 0, batch.Summary.Encoded)
			require.NoError(b, err)
			(&protocol.CertifiedBatch{Body: body, Summary: summary}).ProveChainBlocks(id)
		}
	})
	b.Run("extract", func(b *testing.B) {
		for b.Loop() {
			_, err := protocol.ExtractChainBlocks(batch.Certificate, batch.Summary.Encoded, id)
			require.NoError(b, err)
		}
	})
}
