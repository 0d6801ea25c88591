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

// messageBuffer holds the deferred messages, one per peer, kind and height.
type messageBuffer struct {
	*view
	messages []deferredMessage
	// latestProposal is retained after a higher certificate. On a congested link, its own certificate follows on the leader's connection.
	latestProposal *proposalMessage
	// bodyHeight is the height of the latest element of Output.Certified that had a body.
	bodyHeight protocol.BatchHeight
}

// takeMessages empties the buffer, and returns the messages whose height has no certificate.
func (b *messageBuffer) takeMessages() []deferredMessage {
	b.pruneDeferredMessages()
	taken := b.messages
	b.messages = nil
	return taken
}

// deferMessage buffers received, which is above the node's position, unless its
// height is already certified or more than maxDeferredHeights ahead.
func (b *messageBuffer) deferMessage(received deferredMessage) {
	from, message := received.from, received.message
	height := message.getPosition().Height
	if height <= b.highest.Header.Height || height > b.highest.Header.Height+maxDeferredHeights || !b.mayRetainMessage(from, received.payloadBytes) {
		return
	}
	b.messages = slices.DeleteFunc(b.messages, func(d deferredMessage) bool {
		return d.from == from && d.message.getKind() == message.getKind() && d.message.getPosition().Height == height
	})
	b.messages = append(b.messages, received)
}

// mayRetainMessage reports whether the node keeps a message of payloadBytes that it cannot
// check yet. Like a lost message, a discarded one is requested when it is needed.
func (v *view) mayRetainMessage(from protocol.PublicKey, payloadBytes int) bool {
	return payloadBytes <= max(maxRetainedBytes/v.network.PartitionCount, minRetainedBytes) || from == v.getLeaderKey()
}

func (b *messageBuffer) pruneDeferredMessages() {
	b.messages = slices.DeleteFunc(b.messages, func(d deferredMessage) bool {
		return d.message.getPosition().Height <= b.highest.Header.Height
	})
}

// findOvertakenBody returns the body of latestProposal if certificate certifies it above the tip and bodyHeight.
// Bodies are unchecked, so with lower heights a peer could displace valid ones or fill the driver's memory.
func (b *messageBuffer) findOvertakenBody(certificate *hashedCertificate) []byte {
	proposal, height := b.latestProposal, certificate.Header.Height
	if proposal == nil || proposal.header.Height != height || height <= max(b.tip.Header.Height, b.bodyHeight) || proposal.header.ComputeHash() != certificate.hash {
		return nil
	}
	return proposal.body
}

// findDeferredBody returns the body of a deferred proposal that certificate certifies.
func (b *messageBuffer) findDeferredBody(certificate *hashedCertificate) []byte {
	for _, d := range b.messages {
		if proposal, ok := d.message.(*proposalMessage); ok && proposal.header.ComputeHash() == certificate.hash {
			return proposal.body
		}
	}
	return nil
}
