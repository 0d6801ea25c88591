package consensus

import (
	"errors"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var errValidationFailed = errors.New("batch failed validation")

func (m *Machine) requestValidations() {
	for _, candidate := range m.candidates.list {
		if candidate.state != candidateReceived {
			continue
		}
		candidate.state = candidateValidating
		validation := Validation{
			Header: candidate.header, HeaderHash: candidate.hash, Body: candidate.body, Prepared: m.IsPrepared(candidate.hash),
			IsVoteExpected: m.activity.isOwnVoteExpected(),
			share:          m.computeSignatureShare(candidate.header),
		}
		if !validation.Prepared {
			validation.Evidence = candidate.evidence
		}
		m.output.Validate = append(m.output.Validate, validation)
	}
}

// HandleValidation answers an entry of Output.Validate.
func (m *Machine) HandleValidation(now time.Time, headerHash protocol.Hash, valid bool) {
	validated := m.candidates.findCandidate(headerHash)
	if validated == nil || validated.state != candidateValidating || !m.isCurrent() {
		return
	}
	m.now = now
	defer m.applyRules()
	var err error
	if !valid {
		err = errValidationFailed
	} else if !m.IsPrepared(headerHash) {
		// This check needs the next epoch's record, which may come with the body.
		err = m.checkLeadership(validated.header, validated.round)
	}
	if err != nil {
		m.candidates.deleteCandidates(func(c *candidate) bool { return c == validated })
	} else {
		m.candidates.acceptCandidate(validated)
	}
	if headerHash == m.proposalHash {
		m.round.proposalErr = err
		m.timer.recordProgress(now)
	}
}

// IsPrepared reports whether a verified lock names headerHash.
func (m *Machine) IsPrepared(headerHash protocol.Hash) bool { return m.locks.isPrepared(headerHash) }
