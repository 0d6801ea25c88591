package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// handleCertificate verifies a commit certificate if it is above the highest known
// one or conflicts with a known one. Others are ignored.
func (m *Machine) handleCertificate(from protocol.PublicKey, certificate *protocol.Certificate) error {
	header := &certificate.Header
	if header.Partition != m.config.Partition {
		return fmt.Errorf("certificate of height %d is for partition %d", header.Height, header.Partition)
	}
	received := hashCertificate(certificate)
	refutesTip := header.RefutesEarlierEpoch(&m.tip.Header) && !m.isRetired(header.Epoch)
	conflicts := !refutesTip && m.hasConflict(received)
	if refutesTip && m.GetRefutation() == nil {
		switch err := m.config.Verifier.VerifyCertificate(certificate); {
		case errors.Is(err, protocol.ErrUnknownEpoch):
			m.requestEpochs(from)
		case err == nil:
			m.refutation = new(*header)
		}
	}
	if !conflicts && !m.supersedesHighest(header) {
		if body := m.buffer.findOvertakenBody(received); body != nil && header.Epoch == m.highest.Header.Epoch && m.config.Verifier.VerifyCertificate(certificate) == nil {
			m.outputCertified(Certified{Certificate: certificate, HeaderHash: received.hash, Body: body, Source: from})
		}
		return nil
	}
	switch err := m.config.Verifier.VerifyCertificate(certificate); {
	case errors.Is(err, protocol.ErrUnknownEpoch):
		m.requestEpochs(from)
	case err != nil:
		return fmt.Errorf("certificate of height %d: %w", header.Height, err)
	case conflicts && m.DeferConflict(m.now):
		return fmt.Errorf("certificate of height %d conflicts with a batch that a recovery may have discarded", header.Height)
	case conflicts:
		m.haltOnConflict(received, from)
	default:
		// Observers, and members that receive few votes, expect the certificate from its proposer.
		if m.tree.payload != nil && received.hash == m.proposalHash {
			m.voteTree.sendCertificate(certificate)
		}
		m.raiseHighest(from, received)
	}
	return nil
}

// GetRefutation returns a certified header of the current committee that shows
// that retired keys have certified the tip, or nil. The driver must then discard the tip.
func (m *Machine) GetRefutation() *protocol.Header {
	if m.refutation == nil || m.refutation.Epoch+1 < m.getLatestEpoch() {
		return nil
	}
	return m.refutation
}

// isCommitSkippable limits the signature checks of a node that is still restoring
// its ledger. A later certificate authenticates a skipped batch by parent hashes,
// and the protocol treats a skipped message like a lost one.
func (m *Machine) isCommitSkippable(header *protocol.Header) bool {
	return !m.ready && header.Height > m.highest.Header.Height && m.now.Sub(m.highestTime).Abs() < m.config.Timing.RoundTimeout/2
}

// haltOnConflict stops the partition on this node, and passes the evidence on so
// that the other nodes stop too.
func (m *Machine) haltOnConflict(received *hashedCertificate, from protocol.PublicKey) {
	m.haltErr = fmt.Errorf("partition %d: header %s at height %d from peer %s, against header %s at height %d: %w",
		m.config.Partition, received.hash, received.Header.Height, from,
		m.highest.hash, m.highest.Header.Height, ErrConflictingCertificates)
	for _, certificate := range slices.Compact([]*hashedCertificate{m.tip, m.highest, received}) {
		m.broadcastImmediately(&commitMessage{*certificate.Certificate})
	}
}

func (m *Machine) outputCertified(certified Certified) {
	if certified.Body != nil {
		m.buffer.bodyHeight = certified.Certificate.Header.Height
	}
	m.output.Certified = append(m.output.Certified, certified)
}

func (m *Machine) raiseHighest(from protocol.PublicKey, certificate *hashedCertificate) {
	certified := Certified{Certificate: certificate.Certificate, HeaderHash: certificate.hash, Source: from}
	recovered, logged := m.candidates.logged[certificate.hash]
	found := m.candidates.findCandidate(certificate.hash)
	switch {
	case recovered != nil:
		certified.Body = recovered
		certified.Logged = true
	case found != nil:
		certified.Body = found.body
		certified.Logged = logged && found.state == candidateValid
	default:
		certified.Body = m.buffer.findDeferredBody(certificate)
	}
	m.output.Events = append(m.output.Events, timing.Event{Kind: timing.Certified, Height: certificate.Header.Height, Time: m.now})
	m.outputCertified(certified)
	m.highest = certificate
	m.highestTime = m.now
	m.fence.restartQueryIfOutdated()
	m.buffer.pruneDeferredMessages()
	m.voteTree.forwardCertificate(certificate.Certificate)
	if certificate.Header.NextEpoch() > m.getLatestEpoch() {
		m.requestEpochs(from)
	}
}
