package receipt

import (
	"cmp"
	"fmt"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var stepKinds = map[protocol.EntryKind]cairnv1.EntryKind{
	protocol.EntryReceived:       cairnv1.EntryKind_ENTRY_KIND_RECEIVED,
	protocol.EntryForwarded:      cairnv1.EntryKind_ENTRY_KIND_FORWARDED,
	protocol.EntryRefundSent:     cairnv1.EntryKind_ENTRY_KIND_REFUND_SENT,
	protocol.EntryRefundReceived: cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED,
}

// verifyEntries returns the one leg of operation id of chain sender that entries prove.
func verifyEntries(verifier *protocol.Verifier, sender protocol.ChainID, id protocol.OperationID, entries [][]byte) (*cairnv1.Payment, error) {
	if len(entries) == 0 || len(entries) > 1+maxSteps {
		return nil, fmt.Errorf("receipt has %d entries, expected 1 to %d", len(entries), 1+maxSteps)
	}
	proofs := make([]*protocol.EntryProof, len(entries))
	for index, encoded := range entries {
		proof, err := codec.Decode[protocol.EntryProof](encoded)
		if err == nil {
			err = verifier.VerifyEntryProof(proof)
		}
		if err != nil {
			return nil, fmt.Errorf("entry proof %d: %w", index, err)
		}
		proofs[index] = proof
	}
	origin := &proofs[0].Entry
	epoch, _ := verifier.FindEpoch(proofs[0].Header.Epoch) // Its committee has verified the proof.
	if origin.Kind != protocol.EntryExecuted || origin.Chain != sender || origin.LegID.OperationID != id {
		return nil, fmt.Errorf("%w %v of chain %d", ErrNoOperation, id, sender)
	}
	payment := describeExecution(proofs[0])
	for index, proof := range proofs[1:] {
		entry := &proof.Entry
		if next, isInFlight := findNextChain(origin, &proofs[index].Entry, epoch); !isInFlight || entry.Chain != next ||
			entry.LegID != origin.LegID || !canFollow(entry, &proofs[index].Entry) {
			return nil, fmt.Errorf("entry %d (%v on chain %d) is not the next step of leg %d", index+1, entry.Kind, entry.Chain, origin.LegID.Index)
		}
		addStep(payment.Legs[0], &cairnv1.PaymentStep{
			Chain: uint64(entry.Chain), Kind: stepKinds[entry.Kind],
			BlockHeight: uint64(entry.Height), BatchHeight: uint64(proof.Header.Height), TimestampMs: int64(proof.Header.Timestamp),
		})
	}
	payment.Status = payment.Legs[0].Status
	return payment, nil
}

// describeExecution returns the payment, with one leg and no steps, that proof shows.
func describeExecution(proof *protocol.EntryProof) *cairnv1.Payment {
	entry := &proof.Entry
	operation := protocol.Operation{
		Chain: entry.Chain, ID: entry.LegID.OperationID, Kind: cmp.Or(entry.Origin, protocol.OperationTransfer), Legs: []protocol.Leg{*entry.Leg},
	}
	executed := &protocol.ExecutedOperation{Operation: operation, Result: entry.Result}
	if entry.Origin == protocol.OperationCaptureHold {
		executed.Operation.Hold = &protocol.HoldTerms{ID: *entry.RelatedID}
	} else if entry.RelatedID != nil {
		executed.Effects = &protocol.Effects{FirstID: *entry.RelatedID}
	}
	payment := describePayment(executed, operation.Legs)
	payment.BlockHeight, payment.BatchHeight, payment.TimestampMs = uint64(entry.Height), uint64(proof.Header.Height), int64(proof.Header.Timestamp)
	payment.Legs[0].Index = uint32(entry.LegID.Index)
	payment.HasOtherLegs = !entry.IsOnlyLeg
	if entry.IsOnlyLeg && entry.Origin == 0 {
		payment.Digest = operation.ComputeDigest(proof.Header.Network).String()
	}
	return payment
}

// describePayment returns the operation, with legs, just after its execution.
func describePayment(executed *protocol.ExecutedOperation, legs []protocol.Leg) *cairnv1.Payment {
	operation, outcome := &executed.Operation, apiconv.DescribeOutcome(executed.Result, executed.GetEffects().FirstID)
	payment := &cairnv1.Payment{
		Sender: uint64(operation.Chain), Id: operation.ID.String(), Kind: apiconv.DescribeOperationKind(operation.Kind),
		Status: outcome.Status, DeclineReason: outcome.DeclineReason, FirstId: outcome.FirstId,
	}
	if executed.Result == protocol.ResultRepeated { // A second receipt must not look like a second payment.
		payment.Status = cairnv1.Status_STATUS_REPEATED
	}
	if operation.Kind == protocol.OperationCreateHold {
		payment.Hold = apiconv.DescribeHold(v4.NewHold(operation))
	} else if operation.Kind.IsSignedByResolver() {
		payment.Hold = &cairnv1.Hold{Id: operation.Hold.ID.String()}
	}
	for index, leg := range apiconv.DescribeLegs(legs) {
		payment.Legs = append(payment.Legs, &cairnv1.PaymentLeg{
			Index: uint32(index), Recipient: leg.Recipient, Amount: leg.Amount, Via: leg.Via, Reference: leg.Reference, Status: payment.Status,
		})
	}
	return payment
}

// findNextChain returns the chain to which the money of origin's leg travels after previous. epoch has certified origin.
func findNextChain(origin, previous *protocol.PaymentEntry, epoch *protocol.EpochRecord) (next protocol.ChainID, isInFlight bool) {
	switch previous.Kind {
	case protocol.EntryExecuted:
		next = origin.Leg.FirstHop()
		if epoch.HasVersion(protocol.Version4) && !v4.IsRelayed(origin.Leg, origin.Chain) {
			next = origin.Leg.Recipient
		}
		return next, origin.Result == protocol.ResultApplied
	case protocol.EntryForwarded:
		return origin.Leg.Recipient, true
	case protocol.EntryRefundSent:
		return origin.Chain, true
	default:
		return 0, false
	}
}

// canFollow refuses a repeated or omitted step on a route that visits one chain twice.
func canFollow(entry, previous *protocol.PaymentEntry) bool {
	return entry.Kind != protocol.EntryExecuted && entry.Kind != previous.Kind &&
		(entry.Kind == protocol.EntryRefundReceived) == (previous.Kind == protocol.EntryRefundSent)
}

// addStep appends step to leg and updates the leg's status.
func addStep(leg *cairnv1.PaymentLeg, step *cairnv1.PaymentStep) {
	leg.Steps = append(leg.Steps, step)
	if step.Kind == cairnv1.EntryKind_ENTRY_KIND_RECEIVED {
		leg.Status = cairnv1.Status_STATUS_CREDITED
	} else if step.Kind != cairnv1.EntryKind_ENTRY_KIND_FORWARDED {
		leg.Status = cairnv1.Status_STATUS_REFUNDED
	}
}
