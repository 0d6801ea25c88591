package stream

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Request asks a node of another partition for a Delivery. It describes what a Receiver has, so a provider keeps no position.
type Request struct {
	// Start is the number of messages received, and MaxBytes the room for more.
	Start, MaxBytes uint64
	// ConsumedLength and CongestionHash are those of the latest header that the receiver has of that partition.
	ConsumedLength uint64
	CongestionHash v4.Hash
}

// AppendTo implements codec.Encoder.
func (r *Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Start), r.MaxBytes)
	return append(codec.AppendUvarint(buffer, r.ConsumedLength), r.CongestionHash[:]...)
}

// Decode reads a value written by AppendTo.
func (r *Request) Decode(reader *codec.Reader) {
	r.Start = reader.ReadUvarint()
	r.MaxBytes = reader.ReadUvarint()
	r.ConsumedLength = reader.ReadUvarint()
	reader.ReadFixed(r.CongestionHash[:])
}

// Delivery is all that one partition tells another, under one certificate: messages, an ack and its congested chains.
type Delivery struct {
	StateProof
	// Range extends to State.Sent.
	Range ProvenRange
	// Consumed is the frontier of State.Consumed. With it, a node can prove the ack although it lacks earlier messages.
	Consumed   accumulator.Frontier
	Congestion v4.Congestion
}

// AppendTo implements codec.Encoder.
func (d *Delivery) AppendTo(buffer []byte) []byte {
	return d.Congestion.AppendTo(d.Consumed.AppendTo(d.Range.AppendTo(d.StateProof.AppendTo(buffer))))
}

// Decode reads a value written by AppendTo. d aliases the input.
func (d *Delivery) Decode(reader *codec.Reader) {
	d.StateProof.Decode(reader)
	d.Range.Decode(reader)
	d.Consumed.Decode(reader)
	d.Congestion.Decode(reader)
}

// HasNews reports whether a delivery to destination has a message, an ack or a change of congestion
// that its request lacks. s is at the header tip.
func (s *Set) HasNews(tip *protocol.Header, destination protocol.PartitionID, request *Request) bool {
	consumedLength, source := s.states[destination].Consumed.Length, &s.unacked.queues[destination]
	if consumedLength > request.ConsumedLength || consumedLength == request.ConsumedLength && tip.CongestionHash != request.CongestionHash {
		return true
	}
	return s.peers[destination].sent.Contains(request.Start) && request.Start < source.end() &&
		uint64(len(source.getContents(request.Start, request.Start+1))) <= request.MaxBytes
}

// BuildDelivery answers request of destination. s and congestion are the state at tip, which proves messages of
// any age. If s cannot prove the requested start, the range is empty and starts at the nearest length that it can prove.
// The result is valid until the next Commit.
func (s *Set) BuildDelivery(
	tip *protocol.Certificate, congestion *v4.Congestion, destination protocol.PartitionID, request *Request,
) *Delivery {
	source := &s.peers[destination]
	start, maxEnd := request.Start, source.sent.Length()
	if !source.sent.Contains(start) {
		start = min(max(start, source.sent.Start()), maxEnd)
		maxEnd = start
	}
	path := merkle.ProveRange(s.getLeaves(), int(destination), int(destination)+1)
	return &Delivery{
		StateProof: StateProof{*tip, s.states[destination], path},
		Range:      s.proveRange(destination, start, maxEnd, source.sent.Length(), request.MaxBytes),
		Consumed:   source.consumed, Congestion: *congestion,
	}
}

// getLeaves returns the leaves of the header's MessagesRoot, which it computes once for all destinations.
func (s *Set) getLeaves() []v4.Hash {
	if s.leaves == nil {
		s.leaves = v4.ComputeStreamLeaves(s.states)
	}
	return s.leaves
}
