package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/drafts"
)

const maxQueuedDraftParts = 2 * drafts.MaxLagBatches

// machineRequests is the part of the machine's output that needs the gate's state.
type machineRequests struct {
	// certified holds at most maxBufferedBatches. The replica fetches those that it drops.
	certified   []consensus.Certified
	validations []consensus.Validation
	// signatureList is the latest one, or nil.
	signatureList *consensus.SignatureList
	// draftParts holds at most maxQueuedDraftParts.
	draftParts []consensus.DraftPart
}

// processOutput acts on the machine's output: it persists, then sends. It uses only the voting state.
func (r *Replica) processOutput() {
	if r.log.Err() != nil {
		return
	}
	output := r.machine.TakeOutput()
	if r.findVotingFailure() != nil {
		clear(r.pauses.peers)
		r.sendConsensusMessages(output.ImmediateMessages) // The evidence of a conflict halts the peers too.
		return
	}
	r.timing.RecordEvents(output.Events...)
	if output.ObservedProposal != nil {
		r.config.Observer.ObserveProposal(r.config.Partition, output.ObservedProposal)
	}
	r.log.PersistThenSend(&output)
	r.sendConsensusMessages(output.ImmediateMessages)
	for _, key := range output.UnknownEpochFrom {
		r.requestEpochs(key, r.config.Partition)
	}
	for _, vote := range output.ObservedVotes {
		r.config.Observer.ObserveVote(r.config.Partition, vote)
	}
	for _, conflict := range output.Conflicts {
		r.equivocationCount++
		r.config.Logger.Error("a member signed two different batches", "member", conflict.Member, "kind", conflict.Kind,
			"height", conflict.Position.Height, "round", conflict.Position.Round)
	}
	certified := slices.Concat(r.requests.certified, output.Certified)
	r.requests.certified = certified[max(0, len(certified)-maxBufferedBatches):]
	r.requests.validations = append(r.requests.validations, output.Validate...)
	parts := slices.Concat(r.requests.draftParts, output.DraftParts)
	r.requests.draftParts = parts[max(0, len(parts)-maxQueuedDraftParts):]
	r.requests.signatureList = cmp.Or(output.SignatureList, r.requests.signatureList)
}

// findVotingFailure returns the failed log write or the conflict for which the partition must stop, or nil.
func (r *Replica) findVotingFailure() error {
	if err := r.machine.Err(); errors.Is(err, consensus.ErrConflictingCertificates) {
		return err
	}
	// The partitions of a node share the store, so another one's write can have failed it (P3).
	return cmp.Or(r.log.Err(), r.config.Store.Err())
}

// processRequest does the next thing that the machine or the log waits for,
// and reports whether there was one.
func (r *Replica) processRequest() bool {
	requests := &r.requests
	switch {
	case r.findVotingFailure() != nil:
		r.stopPartition(r.findVotingFailure())
	case len(requests.draftParts) > 0:
		part := requests.draftParts[0]
		requests.draftParts = slices.Delete(requests.draftParts, 0, 1)
		r.rebuilder.handlePart(&part)
	case len(requests.certified) > 0:
		certified := requests.certified[0]
		requests.certified = requests.certified[1:]
		r.handleCertified(certified)
	case requests.signatureList != nil:
		r.signatures.startEarlyJob(requests.signatureList, r.mempool.IsSignatureVerified)
		requests.signatureList = nil
	case len(requests.validations) > 0:
		validation := requests.validations[0]
		requests.validations = slices.Delete(requests.validations, 0, 1)
		r.queueValidation(validation)
	default:
		return r.finishValidation() || r.log.RunCallback() || r.appendBufferedBatches() || r.rebuilder.continueRebuild()
	}
	return true
}

// castVote signs the vote that the machine waits for, if any. Chains stop only in tasks
// of the gate and in executions, so none can between the list and the signature (P3).
func (r *Replica) castVote() {
	headerHash, isPending := r.machine.FindPendingVote()
	if !isPending || r.log.Err() != nil || !r.recovery.mayVoteFor(headerHash) {
		return
	}
	voted := r.candidates.byHash[headerHash]
	if !voted.vouched.isVoteAllowed(r.machine.IsPrepared(headerHash)) {
		return
	}
	excluded := r.ledger.ListExcluded(voted.execution, func(requests []engine.Request) bool {
		return errors.Join(r.signatures.verifyRequests(requests)...) == nil
	})
	r.machine.CastVote(r.gate.Now(), headerHash, excluded)
}

func (r *Replica) sendConsensusMessages(messages []consensus.Message) {
	for _, message := range messages {
		r.timing.Record(message.SendEvent, message.Height)
		recipients := message.To
		if message.Broadcast {
			recipients = r.listPeerKeys()
		}
		for _, key := range recipients {
			switch {
			case !r.pauses.admitMessage(key, message.Payload, r.gate.Now):
			case len(messages) == 1 && len(recipients) == 1:
				peer.SendDirectly(r.config.Sender, key, r.config.Partition, message.Payload)
			default:
				r.sendMessage(key, peer.LaneConsensus, message.Payload)
			}
		}
	}
}
