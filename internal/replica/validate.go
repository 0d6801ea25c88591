package replica

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/chain"
	"github.com/corvane-pay/cairn/internal/consensus"
	"github.com/corvane-pay/cairn/internal/delivery"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// signatureGroupSize is the size above which a batch verification gains little
// per signature, so that larger sets are split over cores.
const signatureGroupSize = 512

// validateProposal decides whether the node may vote for a batch.
func (r *Replica) validateProposal(proposal consensus.Validation) error {
	if r.proposer.candidates[proposal.HeaderHash] != nil {
		if protocol.ComputeBodyHash(proposal.Body) != proposal.Header.BodyHash {
			return protocol.ErrInvalidBody
		}
		return nil
	}
	if r.ledger == nil {
		return ErrNotReady
	}
	r.proposer.lastProposalTime = r.config.Loop.Now()
	batch, err := r.decodeBatch(&protocol.Certificate{Header: *proposal.Header}, proposal.Body)
	if err != nil {
		return err
	}
	if change := batch.Body.EpochChange; change != nil {
		if epoch := change.Certificate.Header.Epoch; epoch != proposal.Header.Epoch {
			return fmt.Errorf("epoch change ends epoch %d, expected %d", epoch, proposal.Header.Epoch)
		}
		if err := r.config.Verifier.AddEpochChange(change); err != nil {
			return err
		}
	}
	if !proposal.Prepared {
		if err := delivery.VerifyEvidence(r.config.Verifier, proposal.Header, batch.Body, proposal.Evidence); err != nil {
			return err
		}
	}
	execution, err := r.ledger.Execute(proposal.Header, batch.Body, batch.Summary)
	if err != nil {
		return err
	}
	if !proposal.Prepared {
		unverified := slices.DeleteFunc(slices.Clone(execution.Authorizations), r.mempool.isVerified)
		for index, err := range r.verifyAuthorizations(unverified) {
			if err != nil {
				return fmt.Errorf("operation %s: %w", unverified[index].Operation.ID, err)
			}
		}
	}
	r.proposer.candidates[proposal.HeaderHash] = &candidate{execution: execution}
	return nil
}

// verifyAuthorizations returns, for each request, nil or why it is not
// authorized. It is safe to call outside the loop.
func (r *Replica) verifyAuthorizations(requests []chain.Request) []error {
	results := make([]error, len(requests))
	groupCount := (len(requests) + signatureGroupSize - 1) / signatureGroupSize
	r.config.Loop.RunParallel(groupCount, func(group int) {
		start, end := group*len(requests)/groupCount, (group+1)*len(requests)/groupCount
		checks, indexes := make([]protocol.SignatureCheck, 0, end-start), make([]int, 0, end-start)
		for index := start; index < end; index++ {
			request := &requests[index]
			if request.Operation.Kind != protocol.OperationChangeCommittee {
				checks = append(checks, protocol.SignatureCheck{Key: request.Key, Digest: request.Digest, Signature: request.Operation.Signature})
				indexes = append(indexes, index)
			} else if err := r.config.Verifier.VerifyCommitteeChange(request.Operation.Change); err != nil {
				results[index] = fmt.Errorf("%w: %w", ErrInvalidSignature, err)
			}
		}
		allValid, valid := r.config.Verifier.Scheme().VerifyBatch(checks)
		for checkIndex, index := range indexes {
			if !allValid && !valid[checkIndex] {
				results[index] = fmt.Errorf("%w: chain %d requires key %s", ErrInvalidSignature, requests[index].Operation.Chain, requests[index].Key)
			}
		}
	})
	return results
}
