package consensus

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var errValidationFailed = errors.New("batch failed validation")

type candidateState uint8

const (
	candidateReceived candidateState = iota
	candidateValidating
	// candidateValid also implies that the body has been output for the log.
	candidateValid
)

// candidate is a batch that may be certified at the current height. There is at
// most one per header hash.
type candidate struct {
	header         *protocol.Header
	hash           protocol.Hash
	body, evidence []byte
	// round is the round in which the batch was received.
	round protocol.Round
	state candidateState
}

// addCandidate returns the candidate with headerHash, creating it if necessary.
func (m *Machine) addCandidate(header *protocol.Header, headerHash protocol.Hash, body, evidence []byte) *candidate {
	if existing := m.findCandidate(headerHash); existing != nil {
		return existing
	}
	added := &candidate{header: header, hash: headerHash, body: body, evidence: evidence, round: m.position.Round}
	m.height.candidates = append(m.height.candidates, added)
	return added
}

func (m *Machine) findCandidate(headerHash protocol.Hash) *candidate {
	for _, candidate := range m.height.candidates {
		if candidate.hash == headerHash {
			return candidate
		}
	}
	return nil
}

func (m *Machine) findValidCandidate(headerHash protocol.Hash) *candidate {
	if found := m.findCandidate(headerHash); found != nil && found.state == candidateValid {
		return found
	}
	return nil
}

func (m *Machine) requestValidations() {
	for _, candidate := range m.height.candidates {
		if candidate.state != candidateReceived {
			continue
		}
		candidate.state = candidateValidating
		validation := Validation{
			Header: candidate.header, HeaderHash: candidate.hash, Body: candidate.body, Prepared: m.IsPrepared(candidate.hash),
			IsVoteExpected: m.isOwnVoteExpected(),
			half:           protocol.GetMemberHalf(m.committee.self),
		}
		if m.config.Proposals.SplitMinOperations > 0 {
			validation.exemption = computeExemption(m.committee.record, candidate.header, m.committee.self)
		}
		if !validation.Prepared {
			validation.Evidence = candidate.evidence
		}
		m.output.Validate = append(m.output.Validate, validation)
	}
}

// HandleValidation answers an entry of Output.Validate.
func (m *Machine) HandleValidation(now time.Time, headerHash protocol.Hash, valid bool) {
	validated := m.findCandidate(headerHash)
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
		m.height.candidates = slices.DeleteFunc(m.height.candidates, func(c *candidate) bool { return c == validated })
	} else {
		m.acceptCandidate(validated)
	}
	if headerHash == m.round.proposalHash {
		m.round.proposalErr = err
		m.timer.recordProgress(now)
	}
}

func (m *Machine) acceptCandidate(accepted *candidate) {
	accepted.state = candidateValid
	if _, logged := m.height.logged[accepted.hash]; !logged {
		m.height.logged[accepted.hash] = nil
		m.output.Bodies = append(m.output.Bodies, Body{
			Height: m.position.Height, HeaderHash: accepted.hash, Encoded: accepted.body,
		})
	}
}

// pruneCandidates bounds memory across rounds. It keeps locked batches, the
// proposal of the round that is ending, and batches with a validation in
// progress, whose result must not be attributed to another body.
func (m *Machine) pruneCandidates() {
	m.height.candidates = slices.DeleteFunc(m.height.candidates, func(c *candidate) bool {
		return c.state != candidateValidating && c.hash != m.round.proposalHash && !m.IsPrepared(c.hash)
	})
}
