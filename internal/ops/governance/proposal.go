// Package governance prepares, signs and submits the decisions that need a
// threshold of governance keys: committee changes, lost-disk and resume statements. A
// proposal is a file of public data, so each key can sign on an offline machine.
// The package may import client, netstatus, config, protocol and async.
package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Proposal is a decision and its signatures so far. Exactly one of Committee, LostDisk and Resume is set.
type Proposal struct {
	Network    protocol.Hash                  `json:"network"`
	Committee  *protocol.EpochRecord          `json:"committee,omitempty"`
	LostDisk   *LostDisk                      `json:"lost_disk,omitempty"`
	Resume     *Resume                        `json:"resume,omitempty"`
	Signatures []protocol.GovernanceSignature `json:"signatures,omitempty"`

	// Previous is the record that Committee replaces, from which an offline signer derives the effects.
	// Signatures do not cover it or KeyProofs: see CheckUnsignedFields.
	Previous *protocol.EpochRecord `json:"previous,omitempty"`
	// KeyProofs proves possession of the new governance and registrar keys.
	KeyProofs []protocol.ProvenKey `json:"key_proofs,omitempty"`
}

// LostDisk holds the signed fields of a protocol.LostDiskStatement.
type LostDisk struct {
	Member    protocol.PublicKey `json:"member"`
	NotBefore protocol.Timestamp `json:"not_before_ms"`
	NotAfter  protocol.Timestamp `json:"not_after_ms"`
}

// ReadProposal reads separately signed copies of one proposal and merges their signatures.
func ReadProposal(paths ...string) (*Proposal, error) {
	var merged *Proposal
	for _, path := range paths {
		var proposal Proposal
		if err := config.ReadJSON(path, &proposal); err != nil {
			return nil, err
		}
		if err := proposal.validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if merged == nil {
			merged = &Proposal{Network: proposal.Network, Committee: proposal.Committee, LostDisk: proposal.LostDisk, Resume: proposal.Resume}
		} else if merged.ComputeDigest() != proposal.ComputeDigest() {
			return nil, fmt.Errorf("%s and %s are different proposals", paths[0], path)
		}
		merged.Previous = cmp.Or(merged.Previous, proposal.Previous)
		if proposal.Previous != nil && proposal.Previous.ComputeDigest(merged.Network) != merged.Previous.ComputeDigest(merged.Network) {
			return nil, fmt.Errorf("%s states another previous epoch than the copies before it", path)
		}
		for _, proven := range proposal.KeyProofs {
			if !slices.Contains(merged.KeyProofs, proven) {
				merged.KeyProofs = append(merged.KeyProofs, proven)
			}
		}
		for _, signature := range proposal.Signatures {
			merged.addSignature(signature)
		}
	}
	if merged == nil {
		return nil, errors.New("no proposal file is given")
	}
	return merged, nil
}

// Save writes the proposal to path.
func (p *Proposal) Save(path string) error {
	if err := p.validate(); err != nil {
		return err
	}
	return config.WriteJSON(path, p, config.PublicFileMode)
}

// CheckNetwork returns an error if the proposal is for a network other than expected.
func (p *Proposal) CheckNetwork(expected protocol.Hash) error {
	if p.Network != expected {
		return fmt.Errorf("the proposal is for network %s, expected %s", p.Network, expected)
	}
	return nil
}

// ComputeDigest returns the hash that governance keys sign.
func (p *Proposal) ComputeDigest() protocol.Hash {
	if p.Committee != nil {
		return p.Committee.ComputeDigest(p.Network)
	}
	if p.Resume != nil {
		return p.BuildResumeStatement().ComputeDigest(p.Network)
	}
	return p.BuildStatement().ComputeDigest(p.Network)
}

// BuildStatement returns the statement of a proposal whose LostDisk is set.
func (p *Proposal) BuildStatement() *protocol.LostDiskStatement {
	return &protocol.LostDiskStatement{
		Member: p.LostDisk.Member, NotBefore: p.LostDisk.NotBefore, NotAfter: p.LostDisk.NotAfter, Signatures: p.Signatures,
	}
}

// Sign adds the signature of signer.
func (p *Proposal) Sign(signer protocol.Signer) {
	p.addSignature(protocol.GovernanceSignature{Key: signer.PublicKey(), Signature: signer.Sign(p.ComputeDigest())})
}

func (p *Proposal) addSignature(added protocol.GovernanceSignature) {
	if !slices.ContainsFunc(p.Signatures, func(existing protocol.GovernanceSignature) bool { return existing.Key == added.Key }) {
		p.Signatures = append(p.Signatures, added)
	}
}

func (p *Proposal) validate() error {
	switch {
	case len(p.listKinds()) != 1:
		return errors.New("expected exactly one of the fields committee, lost_disk and resume")
	case p.Resume != nil:
		if err := p.Resume.validate(); err != nil {
			return err
		}
	case p.LostDisk != nil && p.LostDisk.NotAfter <= p.LostDisk.NotBefore:
		return errors.New("the validity period of the lost-disk statement is empty")
	case p.Committee != nil:
		if err := p.Committee.Validate(); err != nil {
			return err
		}
	}
	digest := p.ComputeDigest()
	for _, signed := range p.Signatures {
		if !protocol.Ed25519.Verify(signed.Key, digest, signed.Signature) {
			return fmt.Errorf("the signature of key %s is invalid: the file was changed after it was signed", signed.Key)
		}
	}
	return nil
}
