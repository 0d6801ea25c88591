package apiconv

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

var updateVectors = flag.Bool("update", false, "rewrite the signing vectors")

// A failure here means that the signed bytes changed, which needs a new format version.
func TestSigningVectors(t *testing.T) {
	const path = "../../../docs/reference/signing-vectors.json"
	networkID, privateKey := protocol.Hash(bytes.Repeat([]byte{0x11}, 32)), bytes.Repeat([]byte{0x22}, 32)
	signer := protocol.NewSigner([32]byte(privateKey))
	operations := listSampleOperations()
	operations[0].Legs[0].Amount = 1 << 60
	var vectors []map[string]any
	for _, operation := range operations {
		digest := operation.ComputeDigest(networkID)
		operation.Signature = signer.Sign(digest)
		vectors = append(vectors, map[string]any{
			"operation":     json.RawMessage(protojson.Format(DescribeOperation(operation))),
			"signed_fields": hex.EncodeToString(bytes.TrimSuffix(codec.Encode(operation), operation.Signature[:])),
			"digest":        digest,
		})
	}
	actual, err := json.MarshalIndent(map[string]any{
		"network_id": networkID, "private_key": hex.EncodeToString(privateKey), "public_key": signer.PublicKey(), "vectors": vectors,
	}, "", "  ")
	require.NoError(t, err)
	if *updateVectors {
		require.NoError(t, os.WriteFile(path, append(actual, '\n'), 0o600))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}
