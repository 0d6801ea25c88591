package audit

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// prefixModel is a prefix of a stream or a log. Without a full model, only its length is meaningful.
type prefixModel struct {
	length, bytes uint64
	// frontier lacks pendingLeaves, which are hashed together.
	frontier      accumulator.Frontier
	pendingLeaves []protocol.Hash
	root          protocol.Hash
}

func (p *prefixModel) appendLeaf(leaf protocol.Hash, size uint64) {
	p.length++
	p.bytes += size
	p.pendingLeaves = append(p.pendingLeaves, leaf)
}

// computePrefix also updates p.frontier.
func (p *prefixModel) computePrefix() v4.Prefix {
	if len(p.pendingLeaves) > 0 {
		p.frontier.AppendLeaves(p.pendingLeaves)
		p.pendingLeaves, p.root = p.pendingLeaves[:0], p.frontier.ComputeRoot()
	}
	return v4.Prefix{Length: p.length, Bytes: p.bytes, Root: p.root}
}

// sentMessage is a message with its leaf and its size in a stream.
type sentMessage struct {
	v4.Message
	leaf    protocol.Hash
	size    uint64
	isAcked bool
}

// consumption is what a partition's headers from height on state to one source.
type consumption struct {
	height         protocol.BatchHeight
	timestamp      protocol.Timestamp
	length         uint64
	congestionHash protocol.Hash
}

// streamModel holds the stream to one peer partition, and the consumed prefix of the stream from it.
type streamModel struct {
	sent, acked, consumed prefixModel
	// unacked holds the messages after acked. It is empty without a full model.
	unacked []*sentMessage
	// consumptions has an element for each change, from the one that the peer has acknowledged last.
	consumptions []consumption
	// listed is the latest state that a node has reported, in an audit from state.
	listed v4.StreamState
	// hasIncomingRange reports that such an audit knows the consumed length.
	hasIncomingRange bool

	// These describe the stream after the acks of the current batch.
	startSentLength, startConsumedLength uint64
	isFull                               bool
}

func (s *streamModel) startBatch() {
	s.startSentLength, s.startConsumedLength = s.sent.length, s.consumed.length
	s.isFull = s.hasReachedLimit()
}

func (s *streamModel) hasReachedLimit() bool { return s.sent.bytes-s.acked.bytes >= v4.MaxStreamBytes }

// timedAck is an ack with the header of the batch that applied it.
type timedAck struct {
	*v4.Ack
	header *protocol.Header
}

func (m *version4Model) computeLeaf(message *v4.Message) (leaf protocol.Hash, size uint64) {
	m.buffer = message.AppendLeafPreimage(m.buffer[:0])
	return merkle.ComputeHash(m.buffer), uint64(len(m.buffer) - v4.LeafTagBytes)
}

// adoptLengths takes the lengths that an audit from state does not know yet from the ranges of body.
func (m *version4Model) adoptLengths(body *v4.Body) {
	for _, incoming := range body.Incoming {
		if stream := &m.streams[incoming.Partition]; !stream.hasIncomingRange {
			stream.consumed.length, stream.hasIncomingRange = incoming.Start, true
		}
	}
	for _, outgoing := range body.Outgoing {
		if sent := &m.streams[outgoing.Partition].sent; sent.length == 0 {
			sent.length = outgoing.Start
		}
	}
}

func (m *version4Model) applyAcks(acks []v4.Ack) {
	for index := range acks {
		ack, stream := &acks[index], &m.streams[acks[index].Partition]
		if previous := m.congestion.peers[ack.Partition].Height; ack.Height <= previous || ack.Length < stream.acked.length {
			m.addViolation(CheckOrder, "batch %d of partition %d has an ack of %d messages by batch %d of partition %d, after one of %d by batch %d",
				m.header.Height, m.id, ack.Length, ack.Height, ack.Partition, stream.acked.length, previous)
			continue
		}
		if sent := max(stream.sent.length, stream.listed.Sent.Length); ack.Length > sent {
			m.addViolation(CheckOutboxes, "batch %d of partition %d has an ack of %d messages to partition %d, but sent only %d",
				m.header.Height, m.id, ack.Length, ack.Partition, sent)
			continue
		}
		m.congestion.peers[ack.Partition] = v4.Peer{Height: ack.Height, Congestion: ack.Congestion.Clone()}
		m.uncheckedAcks = append(m.uncheckedAcks, timedAck{ack, m.header})
		if m.hasFullModel {
			m.removeAcked(stream, ack)
		} else {
			stream.acked.length = ack.Length
		}
	}
}

func (m *version4Model) removeAcked(stream *streamModel, ack *v4.Ack) {
	previousLength := stream.acked.length
	acked := stream.unacked[:ack.Length-previousLength]
	for _, message := range acked {
		stream.acked.appendLeaf(message.leaf, message.size)
		if message.isAcked = true; message.BlockHeight == 0 {
			m.state.removeRefund(ack.Partition, message.Sequence)
			continue
		}
		chain := m.chains[message.Sender]
		if chain.outboxSize--; uint64(len(chain.row.sent)) > 2*chain.outboxSize {
			chain.row.dropAcked()
		}
	}
	clear(acked)
	stream.unacked = stream.unacked[len(acked):]
	if stream.acked.computePrefix().Bytes != ack.Bytes || !slices.Equal(ack.Peaks, stream.acked.frontier.AppendNewPeaks(nil, previousLength)) {
		m.addViolation(CheckOutboxes, "batch %d of partition %d has an ack of partition %d whose size or peaks are not those of the first %d messages",
			m.header.Height, m.id, ack.Partition, ack.Length)
	}
}

func (r *rowModel) dropAcked() {
	if r.sent = slices.DeleteFunc(r.sent, func(message *sentMessage) bool { return message.isAcked }); len(r.sent) == 0 {
		r.sent = nil
	}
}

// checkAcks compares the acks of this replayWindow with their partitions, which must all have applied it.
// Of another partition, it changes only the consumptions of the stream from this one.
func (m *version4Model) checkAcks() {
	for _, ack := range m.uncheckedAcks {
		destination := m.partitions[ack.Partition].version4
		if destination == nil || destination.header == nil {
			m.addViolation(CheckOutboxes, "batch %d of partition %d has an ack of partition %d, which has no batch of protocol version 4",
				ack.header.Height, m.id, ack.Partition)
		} else if m.hasFullModel {
			destination.compareAck(ack)
		} else if stream := &destination.streams[m.id]; ack.Length > max(stream.consumed.length, stream.listed.Consumed.Length) {
			m.reportPrematureAck(ack, max(stream.consumed.length, stream.listed.Consumed.Length))
		}
	}
	m.uncheckedAcks = nil
}

// compareAck checks that ack repeats what this partition had certified by then.
func (m *version4Model) compareAck(ack timedAck) {
	stream := &m.streams[ack.header.Partition]
	hasStated := func(index int) bool {
		return index < len(stream.consumptions) &&
			stream.consumptions[index].height <= ack.Height && stream.consumptions[index].timestamp <= ack.header.Timestamp
	}
	for hasStated(1) {
		stream.consumptions = stream.consumptions[1:]
	}
	var stated consumption
	if hasStated(0) {
		stated = stream.consumptions[0]
	}
	isBatchKnown := ack.Height <= m.header.Height
	if ack.Length != stated.length {
		m.reportPrematureAck(ack, stated.length)
	} else if isBatchKnown && ack.Congestion.ComputeHash() != stated.congestionHash {
		m.addViolation(CheckLedgerRules, "batch %d of partition %d has other congested chains than batch %d of partition %d",
			ack.header.Height, ack.header.Partition, ack.Height, m.id)
	}
}

func (a *auditor) reportPrematureAck(ack timedAck, consumedLength uint64) {
	a.addViolation(CheckOutboxes, "%d messages left the stream in batch %d of partition %d, but by then and by its batch %d, partition %d had consumed %d",
		ack.Length, ack.header.Height, ack.header.Partition, ack.Height, ack.Partition, consumedLength)
}

// applyArrivals checks that each message of the incoming ranges is in exactly one block or parked, and parks those.
func (m *version4Model) applyArrivals(body *v4.Body) {
	arrivals := make([][]*v4.Message, len(m.streams))
	for _, incoming := range body.Incoming {
		if length := m.streams[incoming.Partition].consumed.length; incoming.Start != length {
			m.addViolation(CheckOrder, "batch %d of partition %d takes the stream from partition %d after message %d, expected %d",
				m.header.Height, m.id, incoming.Partition, incoming.Start, length)
		} else {
			arrivals[incoming.Partition] = make([]*v4.Message, incoming.Count)
		}
	}
	addArrival := func(message *v4.Message) {
		source := m.genesis.PartitionOf(message.Sender)
		index := uint64(message.Sequence) - m.streams[source].startConsumedLength - 1
		if index >= uint64(len(arrivals[source])) || arrivals[source][index] != nil {
			m.addViolation(CheckExactlyOnce, "batch %d of partition %d has message %d from partition %d twice, or outside its incoming range",
				m.header.Height, m.id, message.Sequence, source)
			return
		}
		arrivals[source][index] = message
	}
	for index := range body.Parked {
		message := &body.Parked[index]
		addArrival(message)
		m.inbox.addMessage(getMessageKey(&message.Message))
		m.state.addParked(message, m.header.Timestamp)
		m.parkedMessages = append(m.parkedMessages, timedMessage{&message.Message, m.header.Timestamp, message.BlockHeight})
	}
	for blockIndex := range body.Blocks {
		for index := range body.Blocks[blockIndex].Consumed {
			if message := &body.Blocks[blockIndex].Consumed[index].Message; m.isArrival(message) {
				addArrival(message)
			}
		}
	}
	for source, messages := range arrivals {
		consumed := &m.streams[source].consumed
		for _, message := range messages {
			if message == nil {
				m.addViolation(CheckExactlyOnce, "batch %d of partition %d neither consumes nor parks message %d from partition %d",
					m.header.Height, m.id, consumed.length+1, source)
				message = &v4.Message{}
			}
			consumed.appendLeaf(m.computeLeaf(message))
		}
		consumed.computePrefix()
	}
}

// isArrival reports whether a block's message comes from its stream, and not from the inbox.
func (m *version4Model) isArrival(message *v4.Message) bool {
	stream := &m.streams[m.genesis.PartitionOf(message.Sender)]
	// Until an audit from state has seen a range, it knows only an upper bound of the consumed length.
	if !m.hasFullModel && !stream.hasIncomingRange {
		return uint64(message.Sequence) > stream.listed.Consumed.Length
	}
	return uint64(message.Sequence) > stream.startConsumedLength
}

// sendMessage appends a message of block to its stream. chain is nil for a block of height 0.
func (m *version4Model) sendMessage(block blockID, chain *chainModel, content protocol.Message) *sentMessage {
	destination := m.genesis.PartitionOf(content.Recipient)
	stream := &m.streams[destination]
	content.Sender, content.Sequence = block.chain, protocol.Sequence(stream.sent.length+1)
	message := &sentMessage{Message: v4.Message{Message: content, BlockHeight: block.height}}
	message.leaf, message.size = m.computeLeaf(&message.Message)
	stream.sent.appendLeaf(message.leaf, message.size)
	m.recordSent(&message.Message.Message, block.height)
	if !m.hasFullModel {
		return message
	}
	stream.unacked = append(stream.unacked, message)
	if chain == nil {
		m.state.addRefund(destination, &message.Message)
	} else {
		chain.row.sent = append(chain.row.sent, message)
		chain.outboxSize++
	}
	return message
}

// finishStreams compares the batch's outgoing ranges with the messages of its blocks, and records what it has consumed.
func (m *version4Model) finishStreams(outgoing []v4.Range) {
	var expected []v4.Range
	for index := range m.streams {
		stream := &m.streams[index]
		if count := stream.sent.computePrefix().Length - stream.startSentLength; count > 0 {
			expected = append(expected, v4.Range{Partition: protocol.PartitionID(index), Start: stream.startSentLength, Count: count})
		}
		var latest consumption
		if count := len(stream.consumptions); count > 0 {
			latest = stream.consumptions[count-1]
		}
		if m.hasFullModel && (latest.length != stream.consumed.length || latest.congestionHash != m.header.CongestionHash) {
			stream.consumptions = append(stream.consumptions,
				consumption{m.header.Height, m.header.Timestamp, stream.consumed.length, m.header.CongestionHash})
		}
	}
	if !slices.Equal(outgoing, expected) {
		m.addViolation(CheckOrder, "batch %d of partition %d states the outgoing ranges %+v, but its blocks send %+v",
			m.header.Height, m.id, outgoing, expected)
	}
}

func (m *version4Model) computeStreamsRoot() protocol.Hash {
	states := make([]v4.StreamState, len(m.streams))
	for index := range m.streams {
		stream := &m.streams[index]
		states[index] = v4.StreamState{
			Sent: stream.sent.computePrefix(), Acked: stream.acked.computePrefix(), Consumed: stream.consumed.computePrefix(),
		}
	}
	return v4.ComputeStreamsRoot(states)
}
