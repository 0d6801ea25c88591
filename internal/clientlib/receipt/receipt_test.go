package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// No block verifies without a signature, and no block makes the derivation loop or panic.
func FuzzReceipt(f *testing.F) {
	genesis := &protocol.Genesis{
		Name: "test", Currency: "EUR", Parameters: protocol.DefaultParameters(), Timestamp: 1, LaunchDeadline: 2,
		Committee: protocol.EpochRecord{
			Members:        []protocol.Member{{Name: "member", Key: protocol.NewSigner([32]byte{1}).PublicKey()}},
			GovernanceKeys: []protocol.PublicKey{protocoltest.DeriveKey(8)}, GovernanceThreshold: 1, RegistrarKey: protocoltest.DeriveKey(9), ProtocolVersion: protocol.Version3,
		},
	}
	genesis.ManifestRoots = make([]merkle.Ref, genesis.PartitionCount)
	verifier, err := protocol.NewVerifier(genesis, protocol.Ed25519, nil)
	require.NoError(f, err)
	id := protocol.ComposeOperationID(1000, [16]byte{})
	transfer := protocol.Operation{ID: id, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 1}}}
	cycle := []protocol.Message{{Kind: protocol.MessageCredit, OperationID: id, Sequence: 1, Amount: 1}}
	seed := codec.Encode(&protocol.BlockProof{Certificate: genesis.Certificate(0), Block: &protocol.Block{
		Consumed: cycle, Operations: []protocol.ExecutedOperation{{Operation: transfer, Result: protocol.ResultApplied}}, Outgoing: cycle,
	}})
	_, err = codec.Decode[protocol.BlockProof](seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, changes := range [][][]byte{nil, {encoded}} {
			_, err := Verify(verifier, &cairnv1.Receipt{
				Version: VersionBlocks, NetworkId: verifier.Network().ID.String(), Id: id.String(), Blocks: [][]byte{encoded}, EpochChanges: changes,
			})
			require.Error(t, err)
		}
		if proof, err := codec.Decode[protocol.BlockProof](encoded); err == nil {
			evidence := NewEvidence(0, id)
			evidence.AddBlock(proof)
			_, _, _ = evidence.DerivePayment(nil)
		}
	})
}
