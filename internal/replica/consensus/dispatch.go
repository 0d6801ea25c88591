package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// deferredMessage is a message for a height that the tip has not reached. The
// next proposal usually arrives while the driver is still applying a batch.
type deferredMessage struct {
	from         protocol.PublicKey
	message      roundMessage
	receiveTime  time.Time
	payloadBytes int
}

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
		m.handleFenceQuery(from, message)
	case *positionMessage:
		m.handlePosition(from, message)
	case *reportMessage:
		m.handleReport(from, message)
	case *bodyRequest:
		m.handleBodyRequest(from, message)
	case *bodyResponse:
		m.handleBodyResponse(from, message)
	case *proposalMessage:
		m.forwardProposal(from, message)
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
			m.sendPositionProof(from, position)
		}
		return nil
	case position.Height == m.position.Height:
		err = m.handleRoundMessage(from, message, received.receiveTime)
	default:
		m.deferMessage(received)
	}
	m.requestPositionProof(from, position)
	return err
}

// deferMessage buffers received, which is above the node's position, unless its
// height is already certified or more than maxDeferredHeights ahead.
func (m *Machine) deferMessage(received deferredMessage) {
	from, message := received.from, received.message
	height := message.getPosition().Height
	if height <= m.highest.Header.Height || height > m.highest.Header.Height+maxDeferredHeights || !m.mayRetainMessage(from, received.payloadBytes) {
		return
	}
	m.deferred = slices.DeleteFunc(m.deferred, func(d deferredMessage) bool {
		return d.from == from && d.message.getKind() == message.getKind() && d.message.getPosition().Height == height
	})
	m.deferred = append(m.deferred, received)
}

// mayRetainMessage reports whether the node keeps a message of payloadBytes that it cannot
// check yet. Like a lost message, a discarded one is requested when it is needed.
func (m *Machine) mayRetainMessage(from protocol.PublicKey, payloadBytes int) bool {
	return payloadBytes <= max(maxRetainedBytes/m.network.PartitionCount, minRetainedBytes) || from == m.Leader()
}

func (m *Machine) handleRoundMessage(from protocol.PublicKey, received roundMessage, receiveTime time.Time) error {
	member, ok := m.committee.record.FindMember(from)
	if !ok {
		return nil
	}
	if certificate, ok := received.(*timeoutCertificate); ok {
		return m.handleTimeoutCertificate(certificate)
	}
	m.markReachable(member)
	switch message := received.(type) {
	case *proposalMessage:
		return m.handleProposal(member, message, receiveTime)
	case *voteMessage:
		return m.recordVote(member, message)
	case *relayNotice:
		return m.handleRelayNotice(member, message, receiveTime)
	case *lockMessage:
		return m.handleLock(member, message)
	case *timeoutMessage:
		return m.handleTimeout(member, message)
	}
	return nil
}

func (m *Machine) replayDeferredMessages() {
	m.pruneDeferredMessages()
	deferred := m.deferred
	m.deferred = nil
	for _, d := range deferred {
		if m.routeRoundMessage(d) != nil {
			m.counters.InvalidMessages++
		}
	}
}

func (m *Machine) pruneDeferredMessages() {
	m.deferred = slices.DeleteFunc(m.deferred, func(d deferredMessage) bool {
		return d.message.getPosition().Height <= m.highest.Header.Height
	})
}

// findDeferredBody returns the body of a deferred proposal that certificate certifies.
func (m *Machine) findDeferredBody(certificate *hashedCertificate) []byte {
	for _, d := range m.deferred {
		if proposal, ok := d.message.(*proposalMessage); ok && proposal.header.ComputeHash() == certificate.hash {
			return proposal.body
		}
	}
	return nil
}
