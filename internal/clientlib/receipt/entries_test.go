package receipt

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var firstLeg = protocol.LegID{Payer: 1, OperationID: protocol.ComposeOperationID(1000, [16]byte{})}

func certifyPayroll(committee *protocoltest.Committee, nonce protocol.Salt) *protocol.CertifiedBatch {
	transfer := protocol.Operation{
		Chain: 1, ID: firstLeg.OperationID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 2, Amount: 5}, {Recipient: 3, Amount: 7}},
	}
	block := protocol.Block{Chain: 1, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: transfer, Result: protocol.ResultApplied}}}
	return committee.CertifyBatch(protocol.Header{Height: 1, Nonce: nonce}, &protocol.Body{Blocks: []protocol.Block{block}})
}

func TestReceiptCannotAttributeAPaymentToAnotherChain(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	batch := certifyPayroll(committee, protocol.Salt{})
	for _, receipt := range []*cairnv1.Receipt{
		{Version: VersionBlocks, Blocks: [][]byte{codec.Encode(batch.ProveBlock(0))}},
		{Version: VersionEntries, Entries: [][]byte{codec.Encode(batch.ProveEntry(1, firstLeg))}},
	} {
		receipt.NetworkId, receipt.Id, receipt.Sender = committee.Network.ID.String(), firstLeg.OperationID.String(), 1
		_, err := Verify(committee.NewVerifier(t), receipt)
		require.NoError(t, err)
		receipt.Sender = 9
		_, err = Verify(committee.NewVerifier(t), receipt)
		require.ErrorIs(t, err, ErrNoOperation)
	}
}

func TestEntryProofCoversEveryByteAndConfirmsNoGuess(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	batch, verifier := certifyPayroll(committee, protocol.Salt([]byte("a 16-byte secret"))), committee.NewVerifier(t)
	proof, header := batch.ProveEntry(1, firstLeg), &batch.Certificate.Header
	for index := range codec.Encode(proof) {
		encoded := codec.Encode(proof)
		encoded[index] ^= 1
		if altered, err := codec.Decode[protocol.EntryProof](encoded); err == nil {
			require.Error(t, verifier.VerifyEntryProof(altered), "byte %d", index)
		}
	}
	// A holder who guesses the whole batch correctly, but lacks the nonce, computes no hash that the proof contains.
	guess := certifyPayroll(committee, proof.Salt).ProveEntry(1, firstLeg)
	otherSalt := batch.ProveEntry(1, protocol.LegID{Payer: 1, OperationID: firstLeg.OperationID, Index: 1}).Salt
	for _, secret := range [][]byte{
		header.Nonce[:], header.BodyHash[:], header.BlocksRoot[:], otherSalt[:], guess.Path.Siblings[0][:], guess.Header.ContentHash[:],
	} {
		require.NotContains(t, string(codec.Encode(proof)), string(secret))
	}
}

func TestReceiptOfTheFirstReleaseVerifies(t *testing.T) {
	var genesis protocol.Genesis
	var receipt cairnv1.Receipt
	text, err := os.ReadFile("testdata/genesis.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &genesis))
	text, err = os.ReadFile("testdata/receipt.json")
	require.NoError(t, err)
	require.NoError(t, protojson.Unmarshal(text, &receipt))
	verifier, err := protocol.NewVerifier(&genesis, protocol.Ed25519, nil)
	require.NoError(t, err)
	payment, err := Verify(verifier, &receipt)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, payment.Status)
}
