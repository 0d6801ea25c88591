package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A fresh proposal of round 0 may carry the inputs of its body instead of the body. The driver
// rebuilds the body, which is then logged and served like a received one. If it cannot, the node asks
// the leader for the body. Later rounds carry bodies, so progress never depends on a rebuild.

// ShouldProposeInputs reports whether the driver should pass inputs to Propose.
func (m *Machine) ShouldProposeInputs() bool {
	return m.config.Proposals.InputsOnly && m.position.Round == 0 && !m.reports.anyUnavailable
}

// HandleRebuild answers a Validation that has Inputs. body must match the header's BodyHash, and
// HandleValidation must follow. A nil body reports that the rebuild has failed, and ends that Validation.
func (m *Machine) HandleRebuild(now time.Time, headerHash protocol.Hash, body []byte) {
	rebuilt := m.candidates.findCandidate(headerHash)
	if rebuilt == nil || rebuilt.state != candidateValidating || rebuilt.inputs == nil || !m.isCurrent() {
		return
	}
	rebuilt.body, rebuilt.inputs = body, nil
	if body != nil {
		m.counters.RebuiltProposals++
		return
	}
	m.now = now
	m.counters.RebuildFailures++
	// Without the candidate, a lock of this batch makes the node ask that lock's holders too.
	m.candidates.deleteCandidates(func(c *candidate) bool { return c == rebuilt })
	if headerHash == m.proposalHash {
		m.round.incomplete = rebuilt
	}
	m.applyRules()
}

// requestProposalBody asks the leader for the body that the node could not rebuild. The round
// timer keeps running, so a leader that does not answer is replaced like a silent one.
func (m *Machine) requestProposalBody() {
	incomplete := m.round.incomplete
	if incomplete == nil || m.timeouts.timedOut || m.IsPrepared(incomplete.hash) {
		return
	}
	if m.startInterval(&m.round.bodyRequestTime, m.timer.getRetransmitInterval()) {
		m.sendImmediately(&bodyRequest{headerHash: incomplete.hash}, m.committee.keys[m.leader])
	}
}

// acceptProposalBody makes the leader's answer a candidate, with the evidence of its proposal.
func (m *Machine) acceptProposalBody(from protocol.PublicKey, response *bodyResponse) {
	incomplete := m.round.incomplete
	if incomplete != nil && response.headerHash == incomplete.hash && from == m.committee.keys[m.leader] {
		m.round.incomplete = nil
		if m.candidates.findCandidate(incomplete.hash) == nil {
			incomplete.body, incomplete.state = response.body, candidateReceived
			m.candidates.list = append(m.candidates.list, incomplete)
		}
	}
}
