package replica

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

const (
	// vouchingSuspension follows any member's report of an invalid owner signature in a proposal.
	// It bounds the rate at which false vouchers can fail a round.
	vouchingSuspension = 10 * time.Minute
	// minReportInterval bounds the reports that a faulty leader can cause.
	minReportInterval = time.Second
	// A leader waits for a lock without its own vote for ownVoteBatches, and at most the round timeout divided by ownVoteTimeoutDivisor.
	ownVoteBatches, ownVoteTimeoutDivisor = 2, 3
)

// voucherMonitor decides when a leader proposes transfers that only their entry nodes have checked, and finds false vouchers.
// Safety does not depend on it, except that isVoteAllowed withholds the leader's prepare vote until it has checked its share.
// See docs/internals/consensus.md#vouchers and journal/vouchers.md.
type voucherMonitor struct {
	config     *Config
	pool       *mempool.Pool
	signatures *signatureStage
	// forgeryTime is that of the latest report by any member, and reportTime that of the node's own.
	forgeryTime, reportTime time.Time
	// lateLockTime is when a lock was last late without this leader's vote.
	lateLockTime time.Time
}

// vouchedProposal is the part of a leader's own proposal that it has not checked.
type vouchedProposal struct {
	mempool.VouchedSignatures
	// share checks the signatures that its prepare vote needs.
	share signatureJob
}

// updateTrust must precede each check and each proposal. canRiskRound is the machine's, and the node has applied parent.
func (m *voucherMonitor) updateTrust(canRiskRound bool, parent *protocol.Header) {
	mustCheck := !canRiskRound || m.isSuspended()
	if mustCheck {
		m.pool.DropVouched()
	}
	m.pool.SetTrustsVouchers(!mustCheck && m.config.Options.TrustsVouchers && m.hasSpareVoter(parent))
}

// hasSpareVoter reports that the active members of parent exceed a quorum without the leader.
func (m *voucherMonitor) hasSpareVoter(parent *protocol.Header) bool {
	epoch := m.config.Verifier.LatestEpoch()
	return parent.Epoch == epoch.Epoch && parent.Leadership.Active.Count()-1 > epoch.Quorum()
}

func (m *voucherMonitor) isSuspended() bool {
	return m.config.Loop.Now().Sub(m.forgeryTime).Abs() < vouchingSuspension
}

// reportForgery suspends vouching on every member, of which many have not checked the signature that this node has found invalid.
func (m *voucherMonitor) reportForgery() {
	epoch, now := m.config.Verifier.LatestEpoch(), m.config.Loop.Now()
	if now.Sub(m.reportTime).Abs() < minReportInterval || !epoch.HasVersion(protocol.Version4) {
		return
	}
	m.forgeryTime, m.reportTime = now, now
	for _, member := range epoch.Members {
		m.config.Sender.Send(member.Key, m.config.Partition, peer.LaneReplica, encodeMessage(kindForgeryNotice, &forgeryNotice{}))
	}
}

// handleNotice needs no evidence: a faulty member could also propose a forged signature itself, and a suspension costs only CPU time.
// Every notice renews the suspension, so that those of the correct members end together.
func (m *voucherMonitor) handleNotice(from protocol.PublicKey) {
	if _, isMember := m.config.Verifier.LatestEpoch().FindMember(from); !isMember {
		return
	}
	if !m.isSuspended() {
		m.config.Logger.Warn("a member reports a forged proposal, so this node checks every signature when it leads", "member", from, "duration", vouchingSuspension)
	}
	m.forgeryTime = m.config.Loop.Now()
}

// watchProposal follows the proposal of header. A lock usually arrives without the leader's vote, so it checks its share only if that lock is late.
func (m *voucherMonitor) watchProposal(machine *consensus.Machine, header *protocol.Header, vouched mempool.VouchedSignatures, parentDuration time.Duration) *vouchedProposal {
	if len(vouched.Checks) == 0 {
		return nil
	}
	proposal, isAssigned := &vouchedProposal{VouchedSignatures: vouched}, machine.GetSignatureShare(header)
	startCheck := func() {
		proposal.share.checks = slices.DeleteFunc(slices.Clone(vouched.Checks), func(check protocol.SignatureCheck) bool { return !isAssigned(check.Digest) })
		m.signatures.startJob(&proposal.share)
	}
	if !m.hasSpareVoter(header) || m.config.Loop.Now().Sub(m.lateLockTime).Abs() < sheddingSuspension {
		startCheck()
		return proposal
	}
	m.config.Loop.Schedule(min(ownVoteBatches*parentDuration, m.config.Options.Consensus.RoundTimeout/ownVoteTimeoutDivisor), func() {
		if !proposal.share.isCanceled.Load() {
			m.lateLockTime = m.config.Loop.Now()
			startCheck()
			m.signatures.onJobDone() // An empty job is done at once.
		}
	})
	return proposal
}

// isVoteAllowed reports whether the leader may vote for its proposal, which has a lock if isPrepared. It accepts a nil receiver.
func (p *vouchedProposal) isVoteAllowed(isPrepared bool) bool {
	if p == nil || isPrepared {
		p.cancel()
		return true
	}
	return p.share.isDone && !slices.ContainsFunc(p.share.results, func(err error) bool { return err != nil })
}

// cancel accepts a nil receiver.
func (p *vouchedProposal) cancel() {
	if p != nil {
		p.share.isCanceled.Store(true)
	}
}

// auditFailedProposal checks the vouched signatures of the node's own candidate, unless that is certified.
func (m *voucherMonitor) auditFailedProposal(candidates *candidateSet, certified *candidate) {
	var suspects mempool.VouchedSignatures
	for _, failed := range candidates.byHash {
		if failed != certified && failed.vouched != nil {
			suspects = failed.vouched.VouchedSignatures // Only a proposal of round 0 has any.
		}
	}
	if len(suspects.Checks) == 0 {
		return
	}
	job := &signatureJob{checks: suspects.Checks}
	m.config.Loop.Offload(func() { m.signatures.runJob(job) }, func() {
		for index, err := range job.results {
			if err != nil && m.pool.DistrustVoucher(suspects.Vouchers[index]) {
				m.config.Logger.Error("a member vouched for an invalid owner signature", "member", suspects.Vouchers[index])
				m.reportForgery()
			}
		}
	})
}
