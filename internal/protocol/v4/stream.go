package v4

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Prefix commits to the first elements of a stream or a log. The zero Prefix is empty.
type Prefix struct {
	Length uint64
	// Bytes is the total size of the elements, for messages in the form of Message.AppendContent.
	Bytes uint64
	// Root is the root of the accumulator over the elements' leaves.
	Root Hash
}

// AppendTo implements codec.Encoder.
func (p *Prefix) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, p.Length)
	if p.Length == 0 {
		return buffer
	}
	return append(codec.AppendUvarint(buffer, p.Bytes), p.Root[:]...)
}

// Decode reads a value written by AppendTo.
func (p *Prefix) Decode(reader *codec.Reader) {
	if *p = (Prefix{Length: reader.ReadUvarint()}); p.Length > 0 {
		p.Bytes = reader.ReadUvarint()
		reader.ReadFixed(p.Root[:])
	}
}

// StreamState is what a partition's header certifies about one peer partition, which may be itself.
type StreamState struct {
	// Sent and Acked are prefixes of the stream to the peer.
	Sent, Acked Prefix
	// Consumed is the prefix of the stream from the peer whose messages are in blocks or in the inbox.
	Consumed Prefix
}

// AppendTo implements codec.Encoder.
func (s *StreamState) AppendTo(buffer []byte) []byte {
	return s.Consumed.AppendTo(s.Acked.AppendTo(s.Sent.AppendTo(buffer)))
}

// Decode reads a value written by AppendTo.
func (s *StreamState) Decode(reader *codec.Reader) {
	s.Sent.Decode(reader)
	s.Acked.Decode(reader)
	s.Consumed.Decode(reader)
}

// ComputeStreamLeaves returns the leaves whose list root is Header.MessagesRoot, given
// the state of each partition in order. A merkle.RangeProof proves one of them.
func ComputeStreamLeaves(states []StreamState) []Hash {
	leaves := multihash.NewQueue(make([]Hash, 0, len(states)))
	for index := range states {
		leaves.AddMessage(states[index].AppendTo(append(leaves.StartMessage(), tagStreamState)))
	}
	return leaves.Finish()
}

// IsFull reports whether the stream to the peer has at least MaxStreamBytes without an ack.
func (s *StreamState) IsFull() bool { return s.Sent.Bytes-s.Acked.Bytes >= MaxStreamBytes }

// ComputeStreamsRoot returns Header.MessagesRoot.
func ComputeStreamsRoot(states []StreamState) Hash {
	return merkle.ComputeListRoot(ComputeStreamLeaves(states))
}

// Congestion lists the chains and streams of one partition to which operations must not add messages.
// Each list ascends strictly, and must not be modified.
type Congestion struct {
	// Recipients have at least CongestionThreshold parked messages.
	Recipients []protocol.ChainID
	// Publishers have a subscriber that is among the Recipients of any partition.
	Publishers []protocol.ChainID
	// FullStreams holds the destinations for which the partition has at least MaxStreamBytes without an ack.
	FullStreams []protocol.PartitionID
}

// IsEmpty reports whether c lists nothing.
func (c *Congestion) IsEmpty() bool {
	return len(c.Recipients)+len(c.Publishers)+len(c.FullStreams) == 0
}

// Equal reports whether c and other have the same lists.
func (c *Congestion) Equal(other *Congestion) bool {
	return slices.Equal(c.Recipients, other.Recipients) && slices.Equal(c.Publishers, other.Publishers) &&
		slices.Equal(c.FullStreams, other.FullStreams)
}

// Clone returns a copy that shares no memory with c.
func (c *Congestion) Clone() Congestion {
	return Congestion{slices.Clone(c.Recipients), slices.Clone(c.Publishers), slices.Clone(c.FullStreams)}
}

// ComputeHash returns Header.CongestionHash.
func (c *Congestion) ComputeHash() Hash {
	if c.IsEmpty() {
		return Hash{}
	}
	return merkle.ComputeHash(c.AppendTo([]byte{tagCongestion}))
}

// AppendTo implements codec.Encoder.
func (c *Congestion) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarints(codec.AppendUvarints(buffer, c.Recipients), c.Publishers)
	return codec.AppendUvarints(buffer, c.FullStreams)
}

// Decode reads a value written by AppendTo.
func (c *Congestion) Decode(reader *codec.Reader) {
	var arena codec.Arena[protocol.ChainID]
	c.Recipients = readChainSet(reader, MaxCongestedChains, &arena)
	c.Publishers = readChainSet(reader, MaxCongestedChains, &arena)
	c.FullStreams = codec.ReadUvarints[protocol.PartitionID](reader, protocol.MaxPartitions)
	for index := 1; index < len(c.FullStreams); index++ {
		if c.FullStreams[index-1] >= c.FullStreams[index] {
			reader.Failf("partition %d follows partition %d in a set", c.FullStreams[index], c.FullStreams[index-1])
		}
	}
}

// Ack is what a batch learns from one certified header of Partition: how much of the
// stream to it is consumed, and which of its chains are congested.
type Ack struct {
	// Peaks holds, from the highest, the peaks of the frontier at Length that the frontier at
	// the previously acknowledged length lacks. So a node needs no message to apply the ack.
	Peaks      []Hash
	Congestion Congestion
	// Height is that of the header. It exceeds the Height of every earlier ack of Partition.
	Height protocol.BatchHeight
	// Length and Bytes are those of the header's Consumed prefix. Length may equal that of the previous ack.
	Length, Bytes uint64
	Partition     protocol.PartitionID
}

// AppendTo implements codec.Encoder.
func (a *Ack) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, a.Partition), a.Height)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, a.Length), a.Bytes)
	return a.Congestion.AppendTo(codec.AppendArrays(buffer, a.Peaks))
}

// Decode reads a value written by AppendTo.
func (a *Ack) Decode(reader *codec.Reader) {
	a.Partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	a.Height = protocol.BatchHeight(reader.ReadUvarint())
	a.Length = reader.ReadUvarint()
	a.Bytes = reader.ReadUvarint()
	a.Peaks = codec.ReadArrays[Hash](reader, maxPeaks)
	a.Congestion.Decode(reader)
}

// Range is the part of the stream to or from Partition that one batch adds or consumes:
// the messages with sequences Start+1 to Start+Count. Count is at least 1.
type Range struct {
	Start, Count uint64
	Partition    protocol.PartitionID
}

// End returns the length of the prefix that ends with r.
func (r *Range) End() uint64 { return r.Start + r.Count }

// AppendTo implements codec.Encoder.
func (r *Range) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Partition), r.Start), r.Count)
}

// Decode reads a value written by AppendTo.
func (r *Range) Decode(reader *codec.Reader) {
	r.Partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	r.Start = reader.ReadUvarint()
	r.Count = reader.ReadUvarint()
	if r.End() <= r.Start || r.Count > MaxBatchMessages {
		reader.Failf("range has %d messages after %d, expected 1 to %d", r.Count, r.Start, MaxBatchMessages)
	}
}
