package historystore

import (
	"math/bits"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxSentMessages bounds the memory of a sentModel, which forgets its streams before the batch that would exceed it.
const maxSentMessages = 1 << 17

// sentModel derives what the batches of a segment have sent. An ack states the peaks and the size of a
// prefix of those messages, so a segment need not store them.
type sentModel struct {
	// parameters has only its PartitionCount.
	parameters   protocol.Parameters
	streams      [protocol.MaxPartitions]*sentStream
	messageCount int

	batch    v4.Batch
	messages []v4.Message
	leaves   []v4.Hash
}

// sentStream holds consecutive messages to one partition. The nodes of tree that cover an earlier message are wrong.
type sentStream struct {
	tree accumulator.Tree
	// sizeSums[i] is the size of the first i messages of the window of tree.
	sizeSums []uint64
	// added holds the leaves of the current batch.
	added []v4.Hash
}

func newSentStream(start uint64) *sentStream {
	var frontier accumulator.Frontier
	_ = frontier.Advance(start, make([]v4.Hash, bits.OnesCount64(start))) // That is the number of peaks at start.
	stream := &sentStream{sizeSums: []uint64{0}}
	stream.tree.Reset(&frontier)
	return stream
}

// addBatch takes the next body of partition. It ignores the messages of one that is malformed.
func (m *sentModel) addBatch(partition protocol.PartitionID, body []byte) {
	if m.batch.DecodeWithoutHashes(&m.parameters, partition, body) != nil || !m.deriveMessages() {
		return
	}
	if m.messageCount += len(m.messages); m.messageCount > maxSentMessages {
		clear(m.streams[:])
		m.messageCount = len(m.messages)
	}
	for _, outgoing := range m.batch.Outgoing {
		if stream := m.streams[outgoing.Partition]; stream == nil || stream.tree.Length() != outgoing.Start {
			m.streams[outgoing.Partition] = newSentStream(outgoing.Start)
		}
	}
	queue := multihash.NewQueue(m.leaves[:0])
	for index := range m.messages {
		message, preimage := &m.messages[index], queue.StartMessage()
		stream, contentStart := m.getStream(message), len(preimage)+1
		preimage = message.AppendLeafPreimage(preimage)
		stream.sizeSums = append(stream.sizeSums, stream.sizeSums[len(stream.sizeSums)-1]+uint64(len(preimage)-contentStart))
		queue.AddMessage(preimage)
	}
	m.leaves = queue.Finish()
	for index, leaf := range m.leaves {
		stream := m.getStream(&m.messages[index])
		stream.added = append(stream.added, leaf)
	}
	for _, outgoing := range m.batch.Outgoing {
		stream := m.streams[outgoing.Partition]
		stream.tree.AppendLeaves(stream.added)
		stream.added = stream.added[:0]
	}
}

// deriveMessages sets m.messages, and reports whether they are within the limit of a batch and fill its outgoing ranges exactly.
func (m *sentModel) deriveMessages() bool {
	m.messages = m.messages[:0]
	for index := range m.batch.Blocks {
		if m.messages = m.batch.Blocks[index].AppendOutgoing(m.messages); len(m.messages) > v4.MaxBatchMessages {
			return false
		}
	}
	var counts [protocol.MaxPartitions]uint64
	for index := range m.messages {
		counts[m.parameters.PartitionOf(m.messages[index].Recipient)]++
	}
	for _, outgoing := range m.batch.Outgoing {
		counts[outgoing.Partition] -= outgoing.Count
	}
	return counts == [protocol.MaxPartitions]uint64{}
}

func (m *sentModel) getStream(message *v4.Message) *sentStream {
	return m.streams[m.parameters.PartitionOf(message.Recipient)]
}

// predictSize returns the size of the messages from the length start to the length end, or 0 if s lacks one. s may be nil.
func (s *sentStream) predictSize(start, end uint64) uint64 {
	if s == nil || !s.tree.Contains(start) || !s.tree.Contains(end) {
		return 0
	}
	return s.sizeSums[end-s.tree.Start()] - s.sizeSums[start-s.tree.Start()]
}

// appendPeaks appends the peaks of the frontier at length, from the highest, or none if s does not reach length. s may be nil.
func (s *sentStream) appendPeaks(peaks []v4.Hash, length uint64) []v4.Hash {
	if s == nil || !s.tree.Contains(length) {
		return peaks
	}
	frontier := s.tree.GetFrontier(length)
	return frontier.AppendNewPeaks(peaks, 0)
}
