package consensus

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Voters share the owner signatures of a header with SplitsChecks. Safety rests on
// two rules: its lock of round 0 needs f+1 votes from each half of the committee
// (protocol.Certificate.HasEnoughVotes), and a later round accepts it only with a
// lock (checkProposal). The leader's choices in this file affect only liveness.

var errSplitAfterRoundZero = errors.New("fresh proposal splits signature checks in a round above 0")

// signatureShare selects the owner signatures that one member checks in one batch. The zero value selects all.
type signatureShare struct {
	isSplit   bool
	half      protocol.Half
	exemption exemption
}

func (v *view) computeSignatureShare(header *protocol.Header) signatureShare {
	share := signatureShare{isSplit: header.SplitsChecks, half: protocol.GetMemberHalf(v.committee.self)}
	if v.config.Proposals.SplitMinOperations > 0 {
		share.exemption = computeExemption(v.committee.record, header, v.committee.self)
	}
	return share
}

func (s signatureShare) containsOperation(operationDigest protocol.Hash) bool {
	if s.isSplit {
		return protocol.GetOperationHalf(operationDigest) == s.half
	}
	return !s.exemption.coversOperation(operationDigest)
}

// MustCheckSignature reports whether this node must check the owner's or
// registrar's signature over operationDigest, in a batch that is not Prepared.
func (v *Validation) MustCheckSignature(operationDigest protocol.Hash) bool {
	return v.share.containsOperation(operationDigest)
}

// GetSignatureShare returns Validation.MustCheckSignature for the node's own proposal of header.
func (m *Machine) GetSignatureShare(header *protocol.Header) func(operationDigest protocol.Hash) bool {
	return m.computeSignatureShare(header).containsOperation
}

// CanRiskRound reports that the node leads round 0, and that its term has certified the batches which faulty members must not be able to prevent.
func (m *Machine) CanRiskRound() bool {
	return m.position.Round == 0 && m.isLeader() && m.leadership.ownBatchCount >= unsplitBatchCount
}

// canSplitChecks reports whether a proposal with SplitsChecks can expect a lock.
// After a round change, the view of the voting members needs time to settle. So does
// a member that has just resumed voting: a joiner may have voted only on one slow batch.
func (m *Machine) canSplitChecks() bool {
	isReliable := func(member protocol.MemberIndex) bool { return m.activity.hasBeenVoting(member, splitBackoffWindows) }
	return m.CanRiskRound() && m.tip.Round == 0 && !m.reports.anyUnavailable &&
		m.now.Sub(m.splitBackoffStart) >= splitBackoffWindows*m.config.Timing.ActivityWindow &&
		m.countInSmallerHalf(isReliable) > m.committee.record.FaultLimit()+m.config.Proposals.SplitSpareVoters
}

// recordSplitWait suspends split checks if the lock of header has waited long for one half.
func (m *Machine) recordSplitWait(header *protocol.Header) {
	if header.SplitsChecks && m.now.Sub(m.votes.prepares.quorumTime) > m.timer.timeout/slowSplitDivisor+m.timer.marginDistance {
		m.splitBackoffStart = m.now
	}
}

// isSplitStalled reports whether this leader's proposal is unlikely to get enough
// votes from one half. The next round needs only a quorum.
func (m *Machine) isSplitStalled() bool {
	proposal, prepares := m.candidates.findCandidate(m.proposalHash), &m.votes.prepares
	if m.tree.payload == nil || m.position.Round > 0 || prepares.complete || proposal == nil || !proposal.header.SplitsChecks {
		return false
	}
	possibleCount := m.countInSmallerHalf(func(member protocol.MemberIndex) bool {
		return prepares.senders.Contains(member) || !m.activity.isUnreachable(member)
	})
	return possibleCount <= m.committee.record.FaultLimit() ||
		!prepares.quorumTime.IsZero() && m.isDue(prepares.quorumTime.Add(m.timer.timeout/splitWaitDivisor))
}
