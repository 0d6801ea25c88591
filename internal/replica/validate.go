package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// queueValidation first handles the messages that wait for the loop. If they
// certify the height, a node that has fallen behind saves the checks and the votes.
// While the node's other partitions are still restoring, it waits longer, and so
// spends its CPU time on a vote only if the quorum needs it. It does not wait
// once leaders rely on its votes, or while the quorum is slow. See docs/internals/bootstrap.md#scheduling.
func (r *Replica) queueValidation(proposal consensus.Validation) {
	ledger, arrivalTime := r.ledger, r.gate.Now()
	start := func() {
		if r.ledger == ledger {
			r.runExecution(func() (work, done func()) { return r.prepareValidation(proposal, arrivalTime) })
		}
	}
	switch {
	case !proposal.IsVoteExpected && r.isNodeRejoining() && !r.isQuorumSlow(proposal.Header):
		r.gate.Schedule(r.options.Consensus.RoundTimeout/2, start)
	case r.queue.countBytes() > 0:
		r.gate.Post(start)
	default:
		start()
	}
}

// isQuorumSlow reports that the parent of header was late and had no spare voters, so one more vote would replace the slowest.
// It compares timestamps, because a joiner's own times include its restore.
func (r *Replica) isQuorumSlow(header *protocol.Header) bool {
	parent := &r.follower.machineTip.Header
	return !r.hasSpareVoters(parent) && header.Timestamp.Sub(parent.Timestamp) > r.policy.GetTargetDuration()/2
}

// prepareValidation returns the execution of a proposal, unless the verdict is known or unnecessary.
func (r *Replica) prepareValidation(proposal consensus.Validation, arrivalTime time.Time) (work, done func()) {
	if proposal.Header.Height <= r.machine.HighestCertificate().Header.Height {
		return nil, nil
	}
	if r.candidates.byHash[proposal.HeaderHash] != nil {
		r.runTask(func() { r.validateAgain(proposal) })
		return nil, nil
	}
	var rebuilt engine.RebuiltBatch
	if draft := r.rebuilder.FindBuilt(proposal.Header); draft != nil && bytes.Equal(draft.Rebuilt.GetExecution().Body().Encoded(), proposal.Body) {
		rebuilt, arrivalTime = draft.Rebuilt, arrivalTime.Add(-draft.BuildDuration)
	} else {
		r.policy.RecordProposal(r.gate.Now())
		r.timing.Record(timing.ExecutionStarted, proposal.Header.Height)
	}
	proposal.Prepared = proposal.Prepared || r.machine.IsPrepared(proposal.HeaderHash)
	executed := &candidate{headerHash: proposal.HeaderHash, arrivalTime: arrivalTime}
	executed.signatures = &proposalSignatures{early: r.signatures.takeEarlyJob(proposal.Header.Height)}
	executed.signatures.isDeferred = rebuilt != nil && executed.signatures.early == nil && r.shedder.shouldShed(&r.follower.applied.Header)
	if err := r.config.Verifier.CheckGeneration(&r.follower.applied.Header, proposal.Header); err != nil && !proposal.Prepared {
		r.runTask(func() { r.rejectCandidate(executed, err) })
		return nil, nil
	}
	var missingSources []protocol.Hash
	var err error
	return func() { missingSources, err = r.executeProposal(proposal, rebuilt, executed) }, func() {
		r.timing.Record(timing.Executed, proposal.Header.Height)
		if err == nil && len(missingSources) > 0 && r.delivery == nil {
			err = ErrNotReady
		}
		if err != nil {
			r.rejectCandidate(executed, err)
			return
		}
		r.candidates.addCandidate(executed)
		r.candidates.pending = append(r.candidates.pending, executed)
		if signatures := executed.signatures; signatures != nil && signatures.isDeferred {
			r.shedder.scheduleCheck(&signatures.late, r.policy.LastDuration(), r.signatures.startJob)
		}
		if len(missingSources) > 0 {
			r.fetchSources(executed, missingSources)
		}
	}
}

// validateAgain answers for a header that an earlier round has proposed, possibly with another body.
func (r *Replica) validateAgain(proposal consensus.Validation) {
	known := r.candidates.byHash[proposal.HeaderHash]
	switch {
	case protocol.ComputeBodyHash(proposal.Body) != proposal.Header.BodyHash:
		r.sendVerdict(proposal.HeaderHash, protocol.ErrInvalidBody)
	case !slices.Contains(r.candidates.pending, known):
		r.sendVerdict(proposal.HeaderHash, nil)
	}
}

// executeProposal runs outside the loop, and sets the execution of result and starts to check its signatures. The node may vote for the
// batch if those signatures are valid, and the source headers in missingSources turn out to be certified. rebuilt is nil, or that batch.
func (r *Replica) executeProposal(
	proposal consensus.Validation, rebuilt engine.RebuiltBatch, result *candidate,
) (missingSources []protocol.Hash, err error) {
	header := proposal.Header
	if rebuilt == nil {
		result.execution, missingSources, err = r.executeBody(proposal)
	} else if result.execution = rebuilt.GetExecution(); !proposal.Prepared {
		missingSources, err = rebuilt.VerifyEvidence(header, proposal.Evidence)
	}
	if err != nil || proposal.Prepared {
		result.signatures.cancel()
		result.signatures = nil
		return nil, err
	}
	for _, request := range result.execution.Authorizations() {
		if changesOtherEpoch(request.Operation, header.Epoch) {
			return nil, fmt.Errorf("committee change starts epoch %d, expected %d", request.Operation.Change.Record.Epoch, header.Epoch+1)
		}
	}
	r.signatures.startLateJob(result.signatures, result.execution.Authorizations(), proposal.MustCheckSignature, r.mempool.IsSignatureVerified)
	return missingSources, nil
}

// executeBody decodes and executes proposal, and checks its evidence unless it is prepared.
func (r *Replica) executeBody(proposal consensus.Validation) (execution engine.Execution, missingSources []protocol.Hash, err error) {
	header := proposal.Header
	batch, err := r.decodeBatch(&protocol.Certificate{Header: *header}, proposal.Body)
	if err != nil {
		return nil, nil, err
	}
	if change := batch.Body.FindEpochChange(); change != nil {
		if epoch := change.Certificate.Header.Epoch; epoch != header.Epoch {
			return nil, nil, fmt.Errorf("epoch change ends epoch %d, expected %d", epoch, header.Epoch)
		}
		if err := r.config.Verifier.AddEpochChange(change); err != nil {
			return nil, nil, err
		}
	}
	if proposal.Prepared {
		execution, err = r.ledger.Execute(header, batch.Body)
		return execution, nil, err
	}
	return r.ledger.ExecuteProposal(header, batch.Body, proposal.Evidence)
}

// changesOtherEpoch reports a committee change that does not end epoch. A batch of epoch must not
// have one: whether a voter could check its signatures would depend on that voter's trust root.
func changesOtherEpoch(operation *protocol.Operation, epoch protocol.Epoch) bool {
	return operation.Change != nil && operation.Change.Record.Epoch != epoch+1
}

// fetchSources asks the leader for the source certificates that the evidence omits and this node lacks.
func (r *Replica) fetchSources(executed *candidate, headerHashes []protocol.Hash) {
	executed.awaitsSources = true
	r.delivery.FetchCertificates(r.machine.Leader(), headerHashes, func(err error) {
		r.postTask(func() {
			switch {
			case !slices.Contains(r.candidates.pending, executed):
			case err == nil || r.machine.IsPrepared(executed.headerHash): // A lock shows that a quorum has checked the sources.
				executed.awaitsSources = false
			default:
				r.rejectCandidate(executed, err)
			}
		})
	})
}

// finishValidation gives the machine one verdict that has become possible, and reports whether
// there was one. A lock shows that a quorum has checked the signatures, so it ends the wait for them.
func (r *Replica) finishValidation() bool {
	for index, pending := range r.candidates.pending {
		needsSignatures := pending.signatures != nil && !r.machine.IsPrepared(pending.headerHash)
		if pending.awaitsSources || needsSignatures && !pending.signatures.isDone() {
			continue
		}
		if needsSignatures {
			if err := pending.signatures.findError(); err != nil {
				r.rejectCandidate(pending, err)
				return true
			}
			r.shedder.promptHeight = r.ledger.NextHeight()
		}
		if pending.signatures.hasUselessList() {
			r.machine.PenalizeSignatureList(r.gate.Now(), pending.signatures.early.sender)
			if pending.signatures.early.hasInvalidSignature() {
				r.vouchers.reportForgery()
			}
		}
		pending.signatures.cancel()
		pending.signatures, pending.localDuration = nil, r.gate.Now().Sub(pending.arrivalTime)
		r.candidates.pending = slices.Delete(r.candidates.pending, index, index+1)
		r.sendVerdict(pending.headerHash, nil)
		return true
	}
	return false
}

func (r *Replica) rejectCandidate(rejected *candidate, cause error) {
	if errors.Is(cause, ErrInvalidSignature) {
		r.signatures.forgedProposalCount++
		r.vouchers.reportForgery()
	}
	rejected.signatures.cancel()
	delete(r.candidates.byHash, rejected.headerHash)
	r.candidates.pending = slices.DeleteFunc(r.candidates.pending, func(pending *candidate) bool { return pending == rejected })
	r.sendVerdict(rejected.headerHash, cause)
}

func (r *Replica) sendVerdict(headerHash protocol.Hash, err error) {
	if err != nil {
		r.config.Logger.Warn("rejecting a proposal", "height", r.ledger.NextHeight(), "error", err)
	}
	r.timing.Record(timing.Validated, r.follower.machineTip.Header.Height+1)
	r.machine.HandleValidation(r.gate.Now(), headerHash, err == nil)
}
