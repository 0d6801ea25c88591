package replica

import (
	"maps"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// A quorum does not wait for its slowest members, so they often learn a certificate before they have
// rebuilt its body. They then rebuild it without voting, rather than all fetch it from the leader.

// maxRebuildLag is the ledger's lag, in batches, from which the node fetches bodies. Those
// share log writes, while each rebuild must wait until the previous batch is durable.
const maxRebuildLag = 8

// decodeInputs returns the incomplete body of inputs, and the evidence that they refer to.
func (r *Replica) decodeInputs(inputs, encodedEvidence []byte) (*protocol.Body, *delivery.Evidence, error) {
	evidence, err := delivery.OpenEvidence(r.network, r.config.Partition, encodedEvidence)
	if err != nil {
		return nil, nil, err
	}
	body, err := protocol.DecodeInputs(r.network, r.config.Partition, inputs, evidence.Contents)
	return body, evidence, err
}

// rebuildProposal is executeProposal for a proposal that has only inputs.
func (r *Replica) rebuildProposal(proposal consensus.Validation, result *candidate) (missingSources []protocol.Hash, err error) {
	body, evidence, err := r.decodeInputs(proposal.Inputs, proposal.Evidence)
	if err != nil {
		return nil, err
	}
	if proposal.Prepared {
		result.execution, err = r.ledger.Rebuild(proposal.Header, body)
		return nil, err
	}
	r.startSignatureChecks(proposal, result, body)
	if missingSources, err = evidence.VerifySources(r.config.Verifier, proposal.Header); err != nil {
		return nil, err
	}
	if result.execution, err = r.ledger.Rebuild(proposal.Header, body); err != nil {
		return nil, err
	}
	return missingSources, r.checkAuthorizations(proposal.Header, result)
}

// abandonRebuild gives no verdict: only the full body can show that a batch is invalid.
func (r *Replica) abandonRebuild(failed *candidate, cause error) {
	failed.signatures.cancel()
	r.config.Logger.Debug("cannot rebuild a proposal", "height", r.ledger.NextHeight(), "error", cause)
	r.machine.HandleRebuild(r.gate.Now(), failed.headerHash, nil)
}

// bufferInputs keeps certified, which has inputs and no body, for rebuildCertifiedBatch.
func (r *Replica) bufferInputs(certified consensus.Certified) {
	height := certified.Certificate.Header.Height
	if r.follower.inputs == nil {
		r.follower.inputs = map[protocol.BatchHeight]consensus.Certified{}
	}
	r.follower.inputs[height] = certified
	maps.DeleteFunc(r.follower.inputs, func(other protocol.BatchHeight, _ consensus.Certified) bool {
		return other < r.log.NextHeight() || other > height || other+maxRebuildLag <= height
	})
}

// canRebuildNextBatch reports whether the log's next batch can be rebuilt once the ledger has applied the log.
func (r *Replica) canRebuildNextBatch() bool {
	_, hasInputs := r.follower.inputs[r.log.NextHeight()]
	if !hasInputs || r.ledger == nil || r.ledger.IsReplaying() || r.log.IsResetting() {
		return false
	}
	return r.ledger.NextHeight() <= r.log.NextHeight() && r.getTargetCertificate().Header.Height < r.ledger.NextHeight()+maxRebuildLag
}

func (r *Replica) isRebuildDue() bool {
	return r.canRebuildNextBatch() && r.ledger.NextHeight() == r.log.NextHeight()
}

// rebuildCertifiedBatch starts to rebuild the log's next batch, if that is due. After a failure the batch is fetched.
func (r *Replica) rebuildCertifiedBatch() {
	if r.follower.isRebuildQueued || !r.isRebuildDue() {
		return
	}
	r.follower.isRebuildQueued = true
	r.runExecution(func() (work, done func()) {
		r.follower.isRebuildQueued = false
		if !r.isRebuildDue() {
			return nil, nil
		}
		certified := r.follower.inputs[r.log.NextHeight()]
		header := &certified.Certificate.Header
		rebuilt := &candidate{headerHash: certified.HeaderHash}
		var err error
		work = func() {
			_, err = r.rebuildProposal(consensus.Validation{Header: header, Inputs: certified.Inputs, Evidence: certified.Evidence, Prepared: true}, rebuilt)
		}
		return work, func() {
			delete(r.follower.inputs, header.Height)
			if err != nil {
				r.config.Logger.Debug("cannot rebuild a certified batch", "height", header.Height, "error", err)
				return
			}
			r.traffic.LateRebuilds++
			r.candidates.addCandidate(rebuilt)
			r.handleCertified(certified)
		}
	})
}
