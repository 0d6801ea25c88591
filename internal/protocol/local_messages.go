package protocol

// LocalMessage is a message that one batch sends, consumes and acknowledges: an incoming ack of
// that batch covers it. It enters neither an outbox nor a bundle. A valid batch of version 1 has none.
type LocalMessage struct {
	*Message
	// BlockIndex is the index of the sender's block in Body.Blocks.
	BlockIndex int
	// IsFirst reports that the batch sends no earlier message on the same channel.
	IsFirst bool
}

type channelKey struct{ sender, recipient ChainID }

// localChannels describes the channels within the partition that have an incoming ack in one body.
type localChannels struct {
	indexes  map[channelKey]int32
	channels []localChannel
}

type localChannel struct {
	acknowledged    Sequence
	hasLocalMessage bool
}

// findCovering returns the channel whose incoming ack covers sequence, or nil.
func (l *localChannels) findCovering(sender, recipient ChainID, sequence Sequence) *localChannel {
	if index, found := l.indexes[channelKey{sender, recipient}]; found && sequence <= l.channels[index].acknowledged {
		return &l.channels[index]
	}
	return nil
}

// isLocalAck reports whether the body applies the emitted ack together with a local message.
func (l *localChannels) isLocalAck(ack Ack) bool {
	channel := l.findCovering(ack.Sender, ack.Recipient, ack.Sequence)
	return channel != nil && channel.hasLocalMessage
}

// ListLocalMessages returns the local messages in body order.
func (b *Body) ListLocalMessages(network *Network) []LocalMessage {
	messages, _ := b.findLocalMessages(network)
	return messages
}

func (b *Body) findLocalMessages(network *Network) (messages []LocalMessage, local localChannels) {
	if len(b.Blocks) == 0 || len(b.IncomingAcks) == 0 {
		return nil, local
	}
	partition, capacity := network.PartitionOf(b.Blocks[0].Chain), len(b.IncomingAcks)/network.PartitionCount
	local = localChannels{make(map[channelKey]int32, capacity), make([]localChannel, 0, capacity)}
	for _, ack := range b.IncomingAcks {
		if network.PartitionOf(ack.Recipient) == partition && local.findCovering(ack.Sender, ack.Recipient, ack.Sequence) == nil {
			local.indexes[channelKey{ack.Sender, ack.Recipient}] = int32(len(local.channels))
			local.channels = append(local.channels, localChannel{acknowledged: ack.Sequence})
		}
	}
	for blockIndex := range b.Blocks {
		outgoing := b.Blocks[blockIndex].Outgoing
		for index := range outgoing {
			message := &outgoing[index]
			if network.PartitionOf(message.Recipient) != partition {
				continue
			}
			if channel := local.findCovering(message.Sender, message.Recipient, message.Sequence); channel != nil {
				if messages == nil {
					messages = make([]LocalMessage, 0, len(local.channels))
				}
				messages = append(messages, LocalMessage{message, blockIndex, !channel.hasLocalMessage})
				channel.hasLocalMessage = true
			}
		}
	}
	return messages, local
}
