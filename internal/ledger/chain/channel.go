package chain

import (
	"cmp"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Channel is a chain's position in the message streams to and from one peer.
type Channel struct {
	// Sent is the last sequence sent to the peer. Sequences start at 1.
	Sent protocol.Sequence
	// Received is the last sequence consumed from the peer.
	Received protocol.Sequence
	// RefundedAt is the timestamp of the last block that refunded a credit from
	// the peer, or 0. A consumed credit that was sent after it was not refunded.
	RefundedAt protocol.Timestamp
}

// minChannelBytes is the size of the shortest result of Channel.appendTo.
const minChannelBytes = 2

func (c Channel) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, c.Sent), c.Received)
	if c.RefundedAt != 0 {
		buffer = codec.AppendInt64(buffer, c.RefundedAt)
	}
	return buffer
}

// fillFrom returns c with each zero field taken from older.
func (c Channel) fillFrom(older Channel) Channel {
	return Channel{cmp.Or(c.Sent, older.Sent), cmp.Or(c.Received, older.Received), cmp.Or(c.RefundedAt, older.RefundedAt)}
}

// decodeChannel takes a value from a map of channels, which is nil for a missing key.
func decodeChannel(encoded []byte) (Channel, error) {
	if encoded == nil {
		return Channel{}, nil
	}
	reader := codec.NewReader(encoded)
	channel := Channel{Sent: protocol.Sequence(reader.ReadUvarint()), Received: protocol.Sequence(reader.ReadUvarint())}
	if reader.Remaining() > 0 {
		channel.RefundedAt = protocol.Timestamp(reader.ReadInt64())
	}
	return channel, reader.Finish()
}

// decodeLookup is decodeChannel for the result of a lookup that may have failed.
func (c *Chain) decodeLookup(kind MapKind, encoded []byte, lookupErr error) (Channel, error) {
	channel, err := decodeChannel(encoded)
	return channel, c.wrapMapError(kind, cmp.Or(lookupErr, err))
}

func (c *Chain) readRecentChannel(peer protocol.ChainID) (Channel, error) {
	key := encodeChannelKey(peer)
	encoded, _, err := c.openMap(MapRecentChannels).Get(key[:])
	return c.decodeLookup(MapRecentChannels, encoded, err)
}

// ReadChannel returns the channel with peer, which is zero if it was never used.
func (c *Chain) ReadChannel(peer protocol.ChainID) (Channel, error) {
	recent, err := c.readRecentChannel(peer)
	if err != nil {
		return Channel{}, err
	}
	cold, err := c.readColdChannel(peer)
	return recent.fillFrom(cold), err
}

// ReadReceived returns Channel.Received. It often reads fewer pages than ReadChannel.
func (c *Chain) ReadReceived(peer protocol.ChainID) (protocol.Sequence, error) {
	channel, err := c.readRecentChannel(peer)
	if err == nil && channel.Received == 0 {
		channel, err = c.readColdChannel(peer)
	}
	return channel.Received, err
}

// CheckAck verifies that c may emit ack: it must name the last sequence that c
// has consumed from ack.Sender.
func (c *Chain) CheckAck(ack protocol.Ack) error {
	received, err := c.ReadReceived(ack.Sender)
	if err != nil {
		return err
	}
	if ack.Recipient != c.id || ack.Sequence == 0 || ack.Sequence != received {
		return fmt.Errorf("%w: ack of sequence %d from chain %d to chain %d, but chain %d at height %d has received %d",
			ErrBlockMismatch, ack.Sequence, ack.Sender, ack.Recipient, c.id, c.height, received)
	}
	return nil
}
