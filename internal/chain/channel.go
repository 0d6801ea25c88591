package chain

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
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

func (c Channel) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, c.Sent), c.Received)
	if c.RefundedAt != 0 {
		buffer = codec.AppendInt64(buffer, c.RefundedAt)
	}
	return buffer
}

// decodeChannel takes the result of a lookup in the channels of c.
func (c *Chain) decodeChannel(encoded []byte, found bool, err error) (Channel, error) {
	if !found {
		return Channel{}, c.wrapMapError(MapChannels, err)
	}
	reader := codec.NewReader(encoded)
	channel := Channel{Sent: protocol.Sequence(reader.ReadUvarint()), Received: protocol.Sequence(reader.ReadUvarint())}
	if reader.Remaining() > 0 {
		channel.RefundedAt = protocol.Timestamp(reader.ReadInt64())
	}
	return channel, c.wrapMapError(MapChannels, reader.Finish())
}

// ReadChannel returns the channel with peer, which is zero if it was never used.
func (c *Chain) ReadChannel(peer protocol.ChainID) (Channel, error) {
	key := encodeChannelKey(peer)
	return c.decodeChannel(c.openMap(MapChannels).Get(key[:]))
}

// CheckAck verifies that c may emit ack: it must name the last sequence that c
// has consumed from ack.Sender.
func (c *Chain) CheckAck(ack protocol.Ack) error {
	channel, err := c.ReadChannel(ack.Sender)
	if err != nil {
		return err
	}
	if ack.Recipient != c.id || ack.Sequence == 0 || ack.Sequence != channel.Received {
		return fmt.Errorf("%w: ack of sequence %d from chain %d to chain %d, but chain %d at height %d has received %d",
			ErrBlockMismatch, ack.Sequence, ack.Sender, ack.Recipient, c.id, c.height, channel.Received)
	}
	return nil
}
