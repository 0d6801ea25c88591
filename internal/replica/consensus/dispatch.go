package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func (m *Machine) dispatchMessage(from protocol.PublicKey, received message, payloadBytes int) error {
	switch message := received.(type) {
	case *voteMessage:
		return m.handleVote(from, message, payloadBytes)
	case *commitMessage:
		if m.isCommitSkippable(&message.Header) {
			return nil
		}
		return m.handleCertificate(from, &message.Certificate)
	case *fenceAnswer:
		return m.handleFenceAnswer(from, message)
	case *fenceQuery:
		m.sendResumeStatements(from)
		m.handleFenceQuery(from, message)
	case *resumeMessage:
		m.handleResumeMessage(from, &message.ResumeStatement)
	case *generationMessage:
		m.handleGenerationMessage(from, message)
	case *positionMessage:
		m.handlePosition(from, message)
	case *reportMessage:
		m.reports.handleReport(from, message)
	case *reportOverflow:
		m.reports.handleOverflow(from, message)
	case *voteBundle:
		m.voteTree.handleBundle(from, message)
	case *signatureListMessage:
		m.lists.handleList(from, message, m.ready)
	case *draftMessage:
		m.drafts.handlePart(from, message, m.ready)
	case *bodyRequest:
		m.candidates.handleBodyRequest(from, message)
	case *bodyResponse:
		m.locks.handleBodyResponse(from, message)
	case *proposalMessage:
		if m.mayRetainMessage(from, payloadBytes) {
			m.buffer.latestProposal = message
		}
		if leaves := m.tree.forwardProposal(from, message); len(leaves) > 0 && message.sharesTree {
			m.voteTree.startBranch(from, &message.header, leaves)
		}
		return m.routeRoundMessage(deferredMessage{from, message, m.now, payloadBytes})
	case *lockMessage:
		m.fence.observeLock(from, &message.Certificate)
		return m.routeRoundMessage(deferredMessage{from, message, m.now, payloadBytes})
	case *timeoutMessage:
		m.fence.observeLock(from, message.lock)
		return m.routeRoundMessage(deferredMessage{from, message, m.now, payloadBytes})
	case roundMessage:
		return m.routeRoundMessage(deferredMessage{from, message, m.now, payloadBytes})
	}
	return nil
}

// routeRoundMessage handles, defers or discards received, according to its height.
func (m *Machine) routeRoundMessage(received deferredMessage) error {
	from, message := received.from, received.message
	position := message.getPosition()
	var err error
	switch {
	case position.Height <= m.highest.Header.Height:
		if message.getKind() == kindTimeout {
			m.positions.sendPositionProof(from, position)
		}
		return nil
	case position.Height == m.position.Height:
		err = m.handleRoundMessage(from, message, received.receiveTime)
	default:
		m.buffer.deferMessage(received)
	}
	m.positions.requestPositionProof(from, position)
	return err
}

func (m *Machine) handleRoundMessage(from protocol.PublicKey, received roundMessage, receiveTime time.Time) error {
	member, ok := m.committee.record.FindMember(from)
	if !ok {
		return nil
	}
	if certificate, ok := received.(*timeoutCertificate); ok {
		return m.handleTimeoutCertificate(certificate)
	}
	m.activity.markReachable(member)
	switch message := received.(type) {
	case *proposalMessage:
		return m.handleProposal(member, message, receiveTime)
	case *voteMessage:
		return m.recordVote(member, message)
	case *headerMessage:
		return m.handleHeader(member, message, receiveTime)
	case *treeNotice:
		if err := m.tree.recordNotice(member, message, receiveTime); err != nil {
			return err
		}
		return m.acceptForwardedCopy()
	case *lockMessage:
		return m.handleLock(member, message)
	case *timeoutMessage:
		return m.handleTimeout(member, message)
	}
	return nil
}

func (m *Machine) replayDeferredMessages() {
	for _, d := range m.buffer.takeMessages() {
		if m.routeRoundMessage(d) != nil {
			m.counters.InvalidMessages++
		}
	}
}
