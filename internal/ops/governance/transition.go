package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// errUnprovenKey omits the key, which may be a private key without its prefix.
var errUnprovenKey = errors.New(`has no proof of possession: give the whole line that "cairn keygen --show FILE" prints for it`)

// CheckPossession returns an error if next has a governance, registrar or controller key that current
// lacks, and for which proofs has no valid proof. For a genesis, current is the zero record.
func CheckPossession(current, next *protocol.EpochRecord, proofs []protocol.ProvenKey) error {
	isProven := func(key protocol.PublicKey) bool {
		return slices.ContainsFunc(proofs, func(proven protocol.ProvenKey) bool { return proven.Key == key && proven.HasValidProof() })
	}
	for index, key := range next.GovernanceKeys {
		if !slices.Contains(current.GovernanceKeys, key) && !isProven(key) {
			return fmt.Errorf("governance key %d of %d %w", index+1, len(next.GovernanceKeys), errUnprovenKey)
		}
	}
	if next.RegistrarKey != current.RegistrarKey && !isProven(next.RegistrarKey) {
		return fmt.Errorf("the registrar key %w", errUnprovenKey)
	}
	if next.ControllerKey != current.ControllerKey && !next.ControllerKey.IsZero() && !isProven(next.ControllerKey) {
		return fmt.Errorf("the controller key %w", errUnprovenKey)
	}
	return nil
}

// CheckFaultTolerance returns an error if next tolerates fewer faulty members than
// current or, if neither tolerates any, keeps fewer copies of the ledger.
func CheckFaultTolerance(current, next *protocol.EpochRecord) error {
	if next.FaultLimit() < current.FaultLimit() || next.FaultLimit() == 0 && len(next.Members) < len(current.Members) {
		return fmt.Errorf("the change reduces the members from %d to %d, and the tolerated faults from %d to %d",
			len(current.Members), len(next.Members), current.FaultLimit(), next.FaultLimit())
	}
	return nil
}

// CheckUnsignedFields checks Previous and KeyProofs against current, if p proposes the epoch that follows it.
func (p *Proposal) CheckUnsignedFields(current *protocol.EpochRecord) error {
	if p.Committee == nil || p.Committee.Epoch != current.Epoch+1 {
		return nil
	}
	if p.Previous != nil && p.Previous.ComputeDigest(p.Network) != current.ComputeDigest(p.Network) {
		return fmt.Errorf("the proposal misstates epoch %d, so its signers were shown the wrong effects: propose the change again", current.Epoch)
	}
	return CheckPossession(current, p.Committee, p.KeyProofs)
}
