package replica

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// Signatures are verified in groups, on several cores. Up to maxSmallGroupSignatures are split into small
// groups, which finish sooner. A large group costs a quarter less per signature. See journal/payment-cpu.md.
const (
	smallSignatureGroup, largeSignatureGroup = 64, 384
	maxSmallGroupSignatures                  = 3 * smallSignatureGroup
)

func countSignatureGroups(signatureCount int) int {
	size := largeSignatureGroup
	if signatureCount <= maxSmallGroupSignatures {
		size = smallSignatureGroup
	}
	return (signatureCount + size - 1) / size
}

// queueValidation first handles the messages that wait for the loop. If they
// certify the height, a node that has fallen behind saves the checks and the votes.
// While the node's other partitions are still restoring, it waits longer, and so
// spends its CPU time on a vote only if the quorum needs it. It does not wait
// once leaders rely on its votes. See journal/mass-recovery.md.
func (r *Replica) queueValidation(proposal consensus.Validation) {
	answerUnlessCertified := func() {
		if proposal.Header.Height > r.machine.HighestCertificate().Header.Height {
			r.answerValidation(proposal)
		}
	}
	switch {
	case !proposal.IsVoteExpected && r.isNodeRejoining():
		r.config.Loop.Schedule(r.options.Consensus.RoundTimeout/2, func() { r.runTask(answerUnlessCertified) })
	case r.queue.countBytes() > 0:
		r.postTask(answerUnlessCertified)
	default:
		r.answerValidation(proposal)
	}
}

// answerValidation gives the machine its verdict on a proposal, after fetching
// the source certificates that the evidence omits and this node lacks.
func (r *Replica) answerValidation(proposal consensus.Validation) {
	sendVerdict := func(err error) {
		if err != nil {
			r.config.Logger.Warn("rejecting a proposal", "height", proposal.Header.Height, "error", err)
		}
		r.machine.HandleValidation(r.config.Loop.Now(), proposal.HeaderHash, err == nil)
	}
	missingSources, err := r.validateProposal(proposal)
	if len(missingSources) > 0 && r.delivery == nil {
		err = ErrNotReady
	}
	if err != nil || len(missingSources) == 0 {
		sendVerdict(err)
		return
	}
	r.delivery.FetchCertificates(r.machine.Leader(), missingSources, func(areCertified bool) {
		r.postTask(func() {
			switch executed := r.proposer.candidates[proposal.HeaderHash]; {
			case executed == nil: // The height has ended, or the ledger was closed.
				r.machine.HandleValidation(r.config.Loop.Now(), proposal.HeaderHash, false)
			case areCertified || r.machine.IsPrepared(proposal.HeaderHash): // A lock shows that a quorum has checked the sources.
				executed.awaitsSources = false
				sendVerdict(nil)
			default:
				sendVerdict(fmt.Errorf("the votes of a source batch did not arrive within %s; the leader may be unreachable", r.options.Delivery.RetryInterval))
			}
		})
	})
}

// validateProposal decides whether the node may vote for a batch, provided that
// the source headers in missingSources turn out to be certified.
func (r *Replica) validateProposal(proposal consensus.Validation) (missingSources []protocol.Hash, err error) {
	if known := r.proposer.candidates[proposal.HeaderHash]; known != nil && !known.awaitsSources {
		if protocol.ComputeBodyHash(proposal.Body) != proposal.Header.BodyHash {
			return nil, protocol.ErrInvalidBody
		}
		return nil, nil
	}
	if r.ledger == nil {
		return nil, ErrNotReady
	}
	r.recordProposal(r.config.Loop.Now())
	batch, err := r.decodeBatch(&protocol.Certificate{Header: *proposal.Header}, proposal.Body)
	if err != nil {
		return nil, err
	}
	if change := batch.Body.EpochChange; change != nil {
		if epoch := change.Certificate.Header.Epoch; epoch != proposal.Header.Epoch {
			return nil, fmt.Errorf("epoch change ends epoch %d, expected %d", epoch, proposal.Header.Epoch)
		}
		if err := r.config.Verifier.AddEpochChange(change); err != nil {
			return nil, err
		}
	}
	if !proposal.Prepared {
		if missingSources, err = delivery.VerifyEvidence(r.config.Verifier, proposal.Header, batch.Body, proposal.Evidence); err != nil {
			return nil, err
		}
	}
	execution, err := r.ledger.Execute(proposal.Header, batch.Body, batch.Summary)
	if err != nil {
		return nil, err
	}
	if !proposal.Prepared {
		for _, request := range execution.Authorizations {
			if changesOtherEpoch(request.Operation, proposal.Header.Epoch) {
				return nil, fmt.Errorf("committee change starts epoch %d, expected %d", request.Operation.Change.Record.Epoch, proposal.Header.Epoch+1)
			}
		}
		unverified := slices.DeleteFunc(slices.Clone(execution.Authorizations), func(request chain.Request) bool {
			isAssigned := request.Operation.Kind == protocol.OperationChangeCommittee || proposal.MustCheckSignature(request.Digest)
			return !isAssigned || r.mempool.IsVerified(request)
		})
		for index, err := range r.verifyAuthorizations(unverified) {
			if err != nil {
				return nil, fmt.Errorf("operation %s: %w", unverified[index].Operation.ID, err)
			}
		}
	}
	r.proposer.candidates[proposal.HeaderHash] = &candidate{execution: execution, awaitsSources: len(missingSources) > 0}
	return missingSources, nil
}

// changesOtherEpoch reports a committee change that does not end epoch. A batch of epoch must not
// have one: whether a voter could check its signatures would depend on that voter's trust root.
func changesOtherEpoch(operation *protocol.Operation, epoch protocol.Epoch) bool {
	return operation.Change != nil && operation.Change.Record.Epoch != epoch+1
}

// verifyAuthorizations returns, for each request, nil or why it is not
// authorized. It is safe to call outside the loop.
func (r *Replica) verifyAuthorizations(requests []chain.Request) []error {
	results := make([]error, len(requests))
	groupCount := countSignatureGroups(len(requests))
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
