package replica

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/drafts"
)

// draftSender lets the voters work on a leader's batch before its proposal. It sends operations while the previous batch
// is voted on, and the remaining input while the batch is built. Only the loop uses writer.
type draftSender struct {
	replica *Replica
	writer  drafts.Writer
	// evidence is that of the latest draft.
	evidence []byte
}

func (s *draftSender) findDrafter(itemCount int) engine.Drafter {
	r := s.replica
	if minItems := r.options.Proposals.DraftMinItems; minItems == 0 || itemCount < minItems || !r.machine.CanSendDraft() {
		return nil
	}
	drafter, _ := r.ledger.(engine.Drafter)
	return drafter
}

func (s *draftSender) sendPart(height protocol.BatchHeight, index int, content []byte, isLast bool) bool {
	return s.replica.machine.SendDraftPart(s.replica.gate.Now(), height, index, content, isLast)
}

// sendAhead sends the waiting operations for the next batch, once the node's proposal has a lock and enough of them wait.
func (s *draftSender) sendAhead() {
	r, minCount := s.replica, s.replica.options.Proposals.AheadMinOperations
	if minCount == 0 || !r.isParticipating() || !r.isProposalOpen() || r.leader.next != r.self || !r.machine.HasLock() {
		return
	}
	unsentCount := s.writer.CountUnsent(r.ledger.NextHeight()+1, r.mempool.CountVerified())
	if unsentCount < minCount || s.findDrafter(unsentCount) == nil {
		return
	}
	s.writer.SendAhead(r.mempool.SelectRequests(s.writer.CountNeeded(), 0, r.machine.IsChainBlocked), s.sendPart)
	r.processOutput()
}

// announceInput must precede the build of input. It sends the draft, or else a signature list, once that build has started.
func (s *draftSender) announceInput(height protocol.BatchHeight, input *engine.BuildInput) {
	r, operations := s.replica, input.Operations
	var encodedInput []byte
	if drafter := s.findDrafter(len(operations) + input.Selection.CountItems()); drafter != nil {
		encodedInput = drafter.EncodeInput(input)
		s.evidence = input.Selection.EncodeEvidence(0)
	}
	parentDuration := r.policy.LastDuration()
	r.gate.Loop.Post(func() {
		r.runVotingTask(func() {
			s.writer.SendsHints = r.options.Proposals.AreSignaturesSignificant(len(operations), parentDuration)
			if encodedInput != nil && s.writer.SendLast(height, operations, encodedInput, s.evidence, s.sendPart) {
				s.writer.StartHeight(height+1, operations)
				return
			}
			s.writer = drafts.Writer{} // The next batch probably has no draft either, so nothing is sent ahead.
			r.machine.WithdrawDraft()
			r.machine.SendSignatureList(r.gate.Now(), listSignatureChecks(operations), parentDuration)
		})
	})
}

// confirmEvidence must precede the proposal. The evidence changes if the batch has no room for every offered message.
func (s *draftSender) confirmEvidence(evidence []byte) {
	if !bytes.Equal(evidence, s.evidence) {
		s.replica.machine.WithdrawDraft()
	}
}
