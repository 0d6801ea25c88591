package stream

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// RepairRequest asks another node of the same partition for the messages of a gap.
type RepairRequest struct {
	Destination protocol.PartitionID
	// The messages with indexes from Start up to End are to be proven against the prefix of Length messages.
	// The requester knows that prefix to be certified, so the answer needs no certificate.
	Start, End, Length uint64
}

// AppendTo implements codec.Encoder.
func (r *RepairRequest) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.Destination), r.Start)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, r.End), r.Length)
}

// Decode reads a value written by AppendTo.
func (r *RepairRequest) Decode(reader *codec.Reader) {
	r.Destination = codec.ReadUnsigned[protocol.PartitionID](reader)
	r.Start = reader.ReadUvarint()
	r.End = reader.ReadUvarint()
	r.Length = reader.ReadUvarint()
}

// Repair answers a RepairRequest with some of its messages.
type Repair struct {
	Destination protocol.PartitionID
	Length      uint64
	Range       ProvenRange
}

// AppendTo implements codec.Encoder.
func (r *Repair) AppendTo(buffer []byte) []byte {
	return r.Range.AppendTo(codec.AppendUvarint(codec.AppendUvarint(buffer, r.Destination), r.Length))
}

// Decode reads a value written by AppendTo. r aliases the input.
func (r *Repair) Decode(reader *codec.Reader) {
	r.Destination = codec.ReadUnsigned[protocol.PartitionID](reader)
	r.Length = reader.ReadUvarint()
	r.Range.Decode(reader)
}

// BuildRepairRequest returns the request for the stream to destination, from its first Gap to its last. found is false if it has none.
func (s *Set) BuildRepairRequest(destination protocol.PartitionID) (request RepairRequest, found bool) {
	source := s.peers[destination].gap
	if source == nil || source.unusableCount == 0 {
		return request, false
	}
	first, last := 0, len(source.candidates)-1
	for source.candidates[first].cause == noGap {
		first++
	}
	for source.candidates[last].cause == noGap {
		last--
	}
	return RepairRequest{destination, source.start + uint64(first), source.start + uint64(last) + 1, source.end()}, true
}

// BuildRepair returns the first requested messages that s can prove, or nil if there are none.
// It accepts any request. The result is valid until the next Commit.
func (s *Set) BuildRepair(request *RepairRequest) *Repair {
	if int(request.Destination) >= len(s.peers) {
		return nil
	}
	tree := &s.peers[request.Destination].sent
	start := max(request.Start, tree.Start())
	if start >= request.End || request.End > request.Length || !tree.Contains(request.Length) {
		return nil
	}
	return &Repair{request.Destination, request.Length, s.proveRange(request.Destination, start, request.End, request.Length, MaxRangeBytes)}
}

// ApplyRepair verifies repair, and replaces the messages of the gap with its. It reports whether that has resolved
// a missing or wrong one. They enter the unfinished records once the stream has no other. The error wraps ErrInvalidProof.
func (s *Set) ApplyRepair(repair *Repair) (hasProgressed bool, err error) {
	if int(repair.Destination) >= len(s.peers) {
		return false, fmt.Errorf("%w: repair of the stream to the unknown partition %d", ErrInvalidProof, repair.Destination)
	}
	target := &s.peers[repair.Destination]
	if target.gap == nil || !target.sent.Contains(repair.Length) {
		return false, nil
	}
	var opened openedRange
	certified := target.sent.GetFrontier(repair.Length)
	if err := opened.open(&repair.Range, repair.Length, certified.ComputeRoot()); err != nil {
		return false, fmt.Errorf("%w: repair of the stream to partition %d: %w", ErrInvalidProof, repair.Destination, err)
	}
	previousCount := target.gap.unusableCount
	var message v4.Message
	for index := opened.messages.start(); index < opened.messages.end(); index++ {
		decodeMessage(&message, index+1, opened.messages.getContents(index, index+1))
		target.gap.addMessage(&message, true)
	}
	hasProgressed = target.gap.unusableCount < previousCount
	s.shortenGap(repair.Destination, &target.acked)
	return hasProgressed, nil
}
