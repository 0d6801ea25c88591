package v4

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// PartitionState is what Header.StateHash covers: the state that belongs to no chain and no
// stream. It follows from the batches alone. Its slices are shared between versions, so they must not be modified.
type PartitionState struct {
	// Peers has one element for each partition, this one included.
	Peers []Peer
	// Publishers holds, in ascending order, each chain whose latest block named a subscriber that is still congested.
	Publishers []CongestedPublisher
	// ConvertedAt is the timestamp of the partition's last batch of version 3, or 0. The outcome log has no
	// refund, forward or target from before the conversion.
	ConvertedAt protocol.Timestamp
	// Inbox is the root of the parked messages.
	Inbox merkle.Ref
	// Refunds is the root of the partition's own unfinished record: its unacknowledged refunds for unopened chains.
	Refunds merkle.Ref
	// Outcomes is the log of Outcome entries.
	Outcomes LogState
	// Keys is the root of the idempotency keys in use, a map with KeysLayout.
	Keys merkle.Ref
}

// Peer is what the latest Ack of one partition has stated beside its prefix.
type Peer struct {
	Congestion Congestion
	Height     protocol.BatchHeight
}

// AppendTo implements codec.Encoder.
func (p *Peer) AppendTo(buffer []byte) []byte {
	return p.Congestion.AppendTo(codec.AppendUvarint(buffer, p.Height))
}

// Decode reads a value written by AppendTo.
func (p *Peer) Decode(reader *codec.Reader) {
	p.Height = protocol.BatchHeight(reader.ReadUvarint())
	p.Congestion.Decode(reader)
}

// CongestedPublisher is a chain with the Block.CongestedSubscriber of its latest block.
type CongestedPublisher struct{ Chain, Subscriber protocol.ChainID }

// AppendTo implements codec.Encoder.
func (p *CongestedPublisher) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, p.Chain), p.Subscriber)
}

// Decode reads a value written by AppendTo.
func (p *CongestedPublisher) Decode(reader *codec.Reader) {
	p.Chain = protocol.ChainID(reader.ReadUvarint())
	p.Subscriber = protocol.ChainID(reader.ReadUvarint())
}

// LogState commits to an append-only log with one segment for each batch that has entries.
type LogState struct {
	// Segments commits to every segment since genesis.
	Segments Prefix
	// ExpiredCount is the number of segments with a timestamp before CoveredFrom. No node needs those.
	ExpiredCount uint64
	// CoveredFrom is the time from which the log has the entries of every batch.
	CoveredFrom protocol.Timestamp
}

// AppendTo implements codec.Encoder.
func (s *LogState) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendUvarint(s.Segments.AppendTo(buffer), s.ExpiredCount), s.CoveredFrom)
}

// Decode reads a value written by AppendTo.
func (s *LogState) Decode(reader *codec.Reader) {
	s.Segments.Decode(reader)
	s.ExpiredCount = reader.ReadUvarint()
	s.CoveredFrom = protocol.Timestamp(reader.ReadInt64())
}

// ComputeHash returns Header.StateHash.
func (s *PartitionState) ComputeHash() Hash {
	return merkle.ComputeHash(s.AppendTo(append(make([]byte, 0, 512), tagPartitionState)))
}

// AppendTo implements codec.Encoder.
func (s *PartitionState) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendList(buffer, s.Peers), s.Publishers)
	buffer = codec.AppendInt64(buffer, s.ConvertedAt)
	return s.Keys.AppendTo(s.Outcomes.AppendTo(s.Refunds.AppendTo(s.Inbox.AppendTo(buffer))))
}

// Decode reads a value written by AppendTo.
func (s *PartitionState) Decode(reader *codec.Reader) {
	s.Peers = codec.ReadList[Peer](reader, protocol.MaxPartitions)
	s.Publishers = codec.ReadList[CongestedPublisher](reader, MaxCongestedChains)
	s.ConvertedAt = protocol.Timestamp(reader.ReadInt64())
	s.Inbox.Decode(reader)
	s.Refunds.Decode(reader)
	s.Outcomes.Decode(reader)
	s.Keys.Decode(reader)
}
