package engine

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// This file holds what exists only in protocol versions 1 to 3.

// ChannelView is a Chain that has a numbered channel with each peer and an outbox of its own, as in versions 1 to 3.
type ChannelView interface {
	Chain
	// ReadChannel returns the channel with peer, which is zero if it was never used.
	ReadChannel(peer protocol.ChainID) (Channel, error)
	// CountBacklog returns the number of outbox entries for recipient, and CountSubscriberBacklog the largest among the subscribers.
	CountBacklog(recipient protocol.ChainID) (uint64, error)
	CountSubscriberBacklog() (uint64, error)
	// CountRemovedSubscriberEvents returns the number of outbox entries that are events for former subscribers, as of the last second.
	CountRemovedSubscriberEvents(now time.Time) (uint64, error)
	// IterateOutbox calls visit, until it returns false, for each outbox entry from the given one, in order of recipient and sequence.
	IterateOutbox(recipient protocol.ChainID, sequence protocol.Sequence, visit func(*protocol.OutboxEntry) bool) error
}

// Channel holds a chain's counters for one peer.
type Channel struct {
	Sent, Received protocol.Sequence
	// RefundedAt is the timestamp of the latest refund to the peer, or 0.
	RefundedAt protocol.Timestamp
}

// ComputeOutboxLimit returns the number of messages without an ack, over all its channels, at which
// a chain takes no more work. channelLimit is that number for one channel. Execution ignores both.
func ComputeOutboxLimit(channelLimit uint64) uint64 {
	const minLimit, channelCount = 1 << 16, 4
	return max(minLimit, channelCount*channelLimit)
}

// RelayShare is the number of one payer's credits that a congested relay still forwards at a time.
const RelayShare = 16

// ComputeRelayCongestionLimit returns the size of its outbox from which a relay is congested.
// The rest, up to ComputeOutboxLimit, is for the payers within RelayShare.
func ComputeRelayCongestionLimit(channelLimit uint64) uint64 {
	return ComputeOutboxLimit(channelLimit) / 4 * 3
}
