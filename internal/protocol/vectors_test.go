package protocol_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// A failure here means that a format changed, which needs a new format version.
func TestDocumentedVectors(t *testing.T) {
	network := &protocol.Network{ID: protocol.Hash(bytes.Repeat([]byte{0x11}, 32)), Parameters: protocol.Parameters{PartitionCount: 1}}
	signer, reference := protocol.NewSigner([32]byte(bytes.Repeat([]byte{0x22}, 32))), []byte("order-1")
	operation := protocol.Operation{Chain: 7, ID: sampleID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{
		{Recipient: 300, Amount: 1250, HasVia: true, Via: 3, Reference: reference},
	}}
	operation.Signature = signer.Sign(operation.ComputeDigest(network.ID))
	block := protocol.Block{
		Chain: 7, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: operation, Result: protocol.ResultApplied}},
		Outgoing: []protocol.Message{{
			Sender: 7, Recipient: 3, Sequence: 1, Kind: protocol.MessageCredit, OperationID: sampleID, Payer: 7,
			Amount: 1250, HasFinalRecipient: true, FinalRecipient: 300, Data: reference,
		}},
	}
	summary := (&protocol.Body{Blocks: []protocol.Block{block}}).Summarize(network)
	header := protocol.Header{
		Network: network.ID, Height: 1, Timestamp: protocoltest.GenesisTime,
		BodyHash: summary.BodyHash, BlocksRoot: summary.BlocksRoot, MessagesRoot: summary.MessagesRoot,
	}
	partitions := make([]byte, 8)
	for chain := range partitions {
		partitions[chain] = byte((&protocol.Parameters{PartitionCount: 8}).PartitionOf(protocol.ChainID(chain)))
	}

	document, err := os.ReadFile("../../docs/internals/encoding.md")
	require.NoError(t, err)
	for name, value := range map[string]any{
		"Public key":       signer.PublicKey(),
		"Signed fields":    fmt.Sprintf("%x", bytes.TrimSuffix(codec.Encode(&operation), operation.Signature[:])),
		"Operation digest": operation.ComputeDigest(network.ID),
		"Signature":        operation.Signature,
		"Block hash":       block.ComputeHash(),
		"Header hash":      header.ComputeHash(),
		"Vote digest":      protocol.ComputeVoteDigest(network.ID, 0, 0, 1, 0, protocol.PhaseCommit, header.ComputeHash(), []protocol.ChainID{7}),

		"Partitions of chains 0 to 7, of 8": fmt.Sprintf("%x", partitions),
	} {
		row := fmt.Appendf(nil, "| %s | `%s` |", name, value)
		require.True(t, bytes.Contains(document, row), "encoding.md has no row %s", row)
	}
}
