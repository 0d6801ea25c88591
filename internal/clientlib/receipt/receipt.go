package receipt

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// VersionBlocks is the format of a receipt with whole blocks, which reveal other payments.
	VersionBlocks = 1
	// VersionEntries is the format of a receipt that proves one leg and reveals no other payment.
	VersionEntries = 2
	// MaxBytes bounds the proofs in one receipt.
	MaxBytes = 192 << 20
	// maxSteps is the longest route of a leg: relay, refunding recipient, payer.
	maxSteps = 3
)

// Verify checks every proof in receipt against the committees that follow from the
// trust root of verifier, which it extends, and returns the payment that they prove.
// A leg with STATUS_SENT may have been credited or refunded since.
func Verify(verifier *protocol.Verifier, receipt *cairnv1.Receipt) (*cairnv1.Payment, error) {
	return VerifyLeg(verifier, receipt, nil)
}

// VerifyLeg is Verify, except that it limits the payment of a receipt with whole blocks to leg, if that is not nil and the operation has it.
func VerifyLeg(verifier *protocol.Verifier, receipt *cairnv1.Receipt, leg *uint32) (*cairnv1.Payment, error) {
	if version := receipt.GetVersion(); version != VersionBlocks && version != VersionEntries {
		return nil, fmt.Errorf("receipt has version %d, expected %d or %d", version, VersionBlocks, VersionEntries)
	}
	if len(receipt.Blocks) > 0 && len(receipt.Entries) > 0 {
		return nil, fmt.Errorf("receipt has both %d blocks and %d entries", len(receipt.Blocks), len(receipt.Entries))
	}
	if expected := verifier.Network().ID.String(); receipt.NetworkId != expected {
		return nil, fmt.Errorf("receipt is from network %.64q, expected %s", receipt.NetworkId, expected)
	}
	var id protocol.OperationID
	if err := id.UnmarshalText([]byte(receipt.Id)); err != nil {
		return nil, err
	}
	for index, encoded := range receipt.EpochChanges {
		change, err := codec.Decode[protocol.EpochChange](encoded)
		// A change that an earlier committee certified is known, or precedes the trust root.
		if err == nil && change.Certificate.Header.Epoch >= verifier.LatestEpoch().Epoch {
			err = verifier.AddEpochChange(change)
		}
		if err != nil {
			return nil, fmt.Errorf("committee change %d: %w", index, err)
		}
	}
	if receipt.Version == VersionEntries {
		return verifyEntries(verifier, protocol.ChainID(receipt.Sender), id, receipt.Entries)
	}
	evidence := NewEvidence(protocol.ChainID(receipt.Sender), id)
	for index, encoded := range receipt.Blocks {
		proof, err := formats.DecodeBlockProof(encoded)
		if err == nil {
			err = verifier.VerifyBlockProof(proof)
		}
		if err != nil {
			return nil, fmt.Errorf("block proof %d: %w", index, err)
		}
		evidence.AddBlock(proof)
	}
	payment, _, err := evidence.DerivePayment(leg)
	if errors.Is(err, ErrNoLeg) {
		payment, _, err = evidence.DerivePayment(nil)
	}
	return payment, err
}
