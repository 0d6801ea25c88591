package chain

import "github.com/corvane-pay/cairn/internal/protocol"

// pendingChannel is a channel that the block has read.
type pendingChannel struct {
	// recent is the entry of the recent map, and original is that entry before any change.
	// Neither takes a field from cold, so the state does not depend on whether that was read.
	recent, original Channel
	cold             Channel // zero unless isColdRead
	peer             protocol.ChainID
	// acknowledged is the last sequence that needs no outbox entry. Only a Replayer sets it.
	acknowledged         protocol.Sequence
	needsAck, isColdRead bool
}

// getKnown returns the fields that have been read or set so far.
func (p *pendingChannel) getKnown() Channel { return p.recent.fillFrom(p.cold) }

// setCold takes the entry of the cold map, which is nil if there is none. It ignores an invalid one.
func (p *pendingChannel) setCold(encoded []byte) {
	if cold, err := decodeChannel(encoded); err == nil {
		p.cold, p.isColdRead = cold, true
	}
}

// channelSet holds the channels that have been read for a draft's next block.
type channelSet struct {
	pending []pendingChannel
	peers   keyIndex[protocol.ChainID] // parallel to pending
}

func (s *channelSet) addChannel(peer protocol.ChainID, recent Channel) (index int) {
	s.peers.addKey(peer)
	s.pending = append(s.pending, pendingChannel{recent: recent, original: recent, peer: peer})
	return len(s.pending) - 1
}

func (s *channelSet) reset() {
	s.peers.reset()
	s.pending = s.pending[:0]
}

// loadChannel returns the modifiable channel with peer. The pointer is valid
// until the next call.
func (e *executor) loadChannel(peer protocol.ChainID) (*pendingChannel, error) {
	index, found := e.channels.peers.findKey(peer)
	if !found {
		key := encodeChannelKey(peer)
		encoded, _, err := e.channelMap.GetAndRetain(key[:])
		recent, err := e.previous.decodeLookup(MapRecentChannels, encoded, err)
		if err != nil {
			return nil, err
		}
		index = e.channels.addChannel(peer, recent)
	}
	return &e.channels.pending[index], nil
}

func (e *executor) loadColdChannel(channel *pendingChannel) (err error) {
	if !channel.isColdRead {
		channel.cold, err = e.previous.readColdChannel(channel.peer)
		channel.isColdRead = true
	}
	return err
}

// findReceived returns the last sequence that was consumed from the channel of message.
func (e *executor) findReceived(channel *pendingChannel, message *protocol.Message) (_ protocol.Sequence, err error) {
	switch {
	case channel.recent.Received != 0:
	case e.trusted != nil:
		return message.Sequence - 1, nil
	default:
		err = e.loadColdChannel(channel)
	}
	return channel.getKnown().Received, err
}

// assignSequence gives the outgoing message at index the next sequence of its channel.
func (e *executor) assignSequence(index int) error {
	channel, err := e.loadChannel(e.outgoing[index].Recipient)
	switch {
	case err != nil:
		return err
	case channel.recent.Sent != 0:
	case e.trusted != nil && index < len(e.trusted.Outgoing):
		channel.recent.Sent = e.trusted.Outgoing[index].Sequence - 1
	default:
		err = e.loadColdChannel(channel)
	}
	channel.recent.Sent = channel.getKnown().Sent + 1
	e.outgoing[index].Sequence = channel.recent.Sent
	return err
}

func (e *executor) writeChannels(next *Chain) error {
	next.roots[MapRecentChannels] = e.channelMap.Embed()
	for i := range e.channels.pending {
		if channel := &e.channels.pending[i]; channel.recent != channel.original {
			key := encodeChannelKey(channel.peer)
			e.buffer = channel.recent.appendTo(e.buffer[:0])
			e.batch.Set(key[:], e.buffer)
		}
	}
	return e.applyBatch(next, MapRecentChannels)
}
