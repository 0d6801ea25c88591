package audit

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// appendRows appends the part of a closing of format 3 that follows the partition's appendModel, in any protocol version.
func (p *partition) appendRows(buffer []byte) []byte {
	buffer = codec.AppendBool(buffer, p.hasAccounts)
	for _, id := range slices.Sorted(maps.Keys(p.chains)) {
		row := &p.chains[id].row
		buffer = codec.AppendOptional(codec.AppendUvarint(buffer, row.batchHeight), row.account)
	}
	for _, key := range p.sortInFlight() {
		buffer = codec.AppendUvarint(buffer, p.inFlight[key].senderHeight)
	}
	return buffer
}

func (p *partition) decodeRows(reader *codec.Reader) {
	p.hasAccounts = reader.ReadBool()
	for _, id := range slices.Sorted(maps.Keys(p.chains)) {
		row := &p.chains[id].row
		row.batchHeight = protocol.BatchHeight(reader.ReadUvarint())
		row.account = codec.ReadOptional[accountModel](reader)
	}
	for _, key := range p.sortInFlight() {
		message := p.inFlight[key]
		message.senderHeight = protocol.BlockHeight(reader.ReadUvarint())
		p.inFlight[key] = message
	}
}

// AppendTo appends the part of a closing that follows the partition's appendRows. It has no element for
// a pair of chains without a message in flight.
func (m *version4Model) AppendTo(buffer []byte) []byte {
	for _, id := range slices.Sorted(maps.Keys(m.chains)) {
		row := &m.chains[id].row
		buffer = append(codec.AppendUvarint(buffer, row.uncoveredFrom), row.leaf[:]...)
	}
	for _, key := range m.sortInFlight() {
		_, isParked := slices.BinarySearch(m.inbox.queues[key.channel], key.sequence)
		buffer = codec.AppendBool(buffer, isParked)
	}
	for index := range m.streams {
		buffer = m.congestion.peers[index].AppendTo(m.streams[index].appendTo(buffer))
	}
	buffer = codec.AppendOptional(codec.AppendList(buffer, m.congestion.listPublishers()), m.state)
	buffer = codec.AppendBool(codec.AppendUvarint(buffer, m.controls.epoch), m.controls.hasController)
	return m.keys.appendTo(codec.AppendInt64(buffer, m.controls.recoveryDelay))
}

// Decode reads a value written by AppendTo. It must follow the partition's decodeRows.
func (m *version4Model) Decode(reader *codec.Reader) {
	for _, id := range slices.Sorted(maps.Keys(m.chains)) {
		row := &m.chains[id].row
		m.checkpoints.setUncoveredFrom(row, protocol.BatchHeight(reader.ReadUvarint()))
		reader.ReadFixed(row.leaf[:])
	}
	for _, key := range m.sortInFlight() {
		if reader.ReadBool() {
			m.inbox.addMessage(key)
		}
	}
	for index := range m.streams {
		m.decodeStream(reader, &m.streams[index])
		m.congestion.peers[index].Decode(reader)
	}
	for _, pair := range codec.ReadList[v4.CongestedPublisher](reader, v4.MaxCongestedChains) {
		m.congestion.publishers[pair.Chain] = pair.Subscriber
	}
	m.state = codec.ReadOptional[stateModel](reader)
	m.controls = controlModel{protocol.Epoch(reader.ReadUvarint()), reader.ReadBool(), time.Duration(reader.ReadInt64())}
	m.keys.decodeKeys(reader)
}

func (s *streamModel) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(s.consumed.appendTo(s.acked.appendTo(buffer)), len(s.unacked))
	for _, message := range s.unacked {
		buffer = message.AppendContent(buffer)
	}
	buffer = codec.AppendCount(buffer, len(s.consumptions))
	for _, stated := range s.consumptions {
		buffer = codec.AppendInt64(codec.AppendUvarint(buffer, stated.height), stated.timestamp)
		buffer = append(codec.AppendUvarint(buffer, stated.length), stated.congestionHash[:]...)
	}
	return buffer
}

func (m *version4Model) decodeStream(reader *codec.Reader, stream *streamModel) {
	stream.acked.decode(reader)
	stream.consumed.decode(reader)
	stream.sent = stream.acked
	stream.unacked = codec.ReadListFunc(reader, math.MaxInt32, func(element **sentMessage) {
		message := &sentMessage{}
		message.Sequence = protocol.Sequence(stream.sent.length + 1)
		message.DecodeContent(reader)
		message.leaf, message.size = m.computeLeaf(&message.Message)
		stream.sent.appendLeaf(message.leaf, message.size)
		if *element = message; message.BlockHeight > 0 {
			row := &m.getChain(message.Sender).row
			row.sent = append(row.sent, message)
		}
	})
	stream.consumptions = codec.ReadListFunc(reader, math.MaxInt32, func(stated *consumption) {
		stated.height, stated.timestamp = protocol.BatchHeight(reader.ReadUvarint()), protocol.Timestamp(reader.ReadInt64())
		stated.length = reader.ReadUvarint()
		reader.ReadFixed(stated.congestionHash[:])
	})
}

func (p *prefixModel) appendTo(buffer []byte) []byte {
	return p.frontier.AppendTo(codec.AppendUvarint(buffer, p.computePrefix().Bytes))
}

func (p *prefixModel) decode(reader *codec.Reader) {
	p.bytes = reader.ReadUvarint()
	p.frontier.Decode(reader)
	p.length, p.root = p.frontier.Length(), p.frontier.ComputeRoot()
}

// AppendTo implements codec.Encoder.
func (a *accountModel) AppendTo(buffer []byte) []byte {
	buffer = append(append(append(buffer, byte(a.kind), byte(a.status)), a.owner[:]...), a.highestID[:]...)
	buffer = codec.AppendBool(codec.AppendBool(buffer, a.hasRecords), a.hasUnknownLeaf)
	return codec.AppendOptional(buffer, a.extension)
}

// Decode reads a value written by AppendTo.
func (a *accountModel) Decode(reader *codec.Reader) {
	a.kind = protocol.ChainKind(reader.ReadUint8())
	a.status = v4.Status(reader.ReadUint8())
	reader.ReadFixed(a.owner[:])
	reader.ReadFixed(a.highestID[:])
	a.hasRecords, a.hasUnknownLeaf = reader.ReadBool(), reader.ReadBool()
	a.extension = codec.ReadOptional[v4.Extension](reader)
}

// AppendTo implements codec.Encoder.
func (s *stateModel) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendInt64(buffer, s.convertedAt)
	buffer = s.segments.appendTo(s.refunds.appendTo(s.inbox.appendTo(buffer)))
	buffer = codec.AppendCount(codec.AppendInt64(codec.AppendUvarint(buffer, s.expiredCount), s.coveredFrom), len(s.buckets))
	for _, bucket := range s.buckets {
		buffer = codec.AppendUvarint(codec.AppendInt64(buffer, bucket.start), bucket.segmentCount)
	}
	return buffer
}

// Decode reads a value written by AppendTo.
func (s *stateModel) Decode(reader *codec.Reader) {
	*s = *newStateModel()
	s.convertedAt = protocol.Timestamp(reader.ReadInt64())
	s.inbox.decode(reader, inboxKeyBytes)
	s.refunds.decode(reader, refundKeyBytes)
	s.segments.decode(reader)
	s.expiredCount, s.coveredFrom = reader.ReadUvarint(), protocol.Timestamp(reader.ReadInt64())
	s.buckets = codec.ReadListFunc(reader, math.MaxInt32, func(bucket *outcomeBucket) {
		*bucket = outcomeBucket{protocol.Timestamp(reader.ReadInt64()), reader.ReadUvarint()}
	})
}

func (m *mapModel) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, m.entries.Count())
	_ = m.entries.Iterate(nil, func(key, value []byte) bool { // Every page is in memory.
		buffer = codec.AppendBytes(append(buffer, key...), value)
		return true
	})
	return buffer
}

func (m *mapModel) decode(reader *codec.Reader, keyBytes int) {
	for range reader.ReadCount(math.MaxInt32) {
		if key, value := reader.ReadRaw(keyBytes), reader.ReadBytes(mapPageBytes); reader.Err() == nil {
			m.edits.Set(key, value)
		}
	}
	m.applyEdits()
}
