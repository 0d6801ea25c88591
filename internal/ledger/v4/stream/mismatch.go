package stream

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// MismatchError reports that certified headers of the two ends of a stream contradict each other, as after the rollback
// of one. Messages may have been lost or duplicated, so both partitions must suspend. No faulty minority can cause it.
type MismatchError struct {
	Source, Destination protocol.PartitionID
	// OwnHeight is the height of the header of this node's partition, and Peer is the header of the other end.
	OwnHeight protocol.BatchHeight
	Peer      protocol.Header
	// SourcePrefix is what the source has sent or taken as acknowledged. DestinationPrefix is what the
	// destination has consumed. A prefix that no header states has only its Length and Root.
	SourcePrefix, DestinationPrefix v4.Prefix
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("certified prefixes of the stream from partition %d to %d conflict: the source has %s, and the destination "+
		"has consumed %s (own batch %d, batch %d of the other end)", e.Source, e.Destination,
		formatPrefix(&e.SourcePrefix), formatPrefix(&e.DestinationPrefix), e.OwnHeight, e.Peer.Height)
}

// statement is a prefix with the timestamp of the header that certifies it.
type statement struct {
	prefix    *v4.Prefix
	timestamp protocol.Timestamp
}

// contradicts reports whether derived, which its partition took from some header of the other one, cannot be a prefix
// of origin. A longer one alone shows only that origin is old. But the header that it was taken from is no later
// than derived, so it precedes a later origin.
func (derived statement) contradicts(origin statement) bool {
	if derived.prefix.Length == origin.prefix.Length {
		return *derived.prefix != *origin.prefix
	}
	return derived.prefix.Length > origin.prefix.Length && origin.timestamp > derived.timestamp
}

// findMismatch compares s, which is at the header tip, with a certified state of another partition. On
// each stream, Acked must be a prefix of Consumed, and that of Sent. It returns nil if it finds no conflict.
func (s *Set) findMismatch(proof *StateProof, tip *protocol.Header) *MismatchError {
	header := &proof.Certificate.Header
	own, other := &s.states[header.Partition], &proof.State
	stateOwn := func(prefix *v4.Prefix) statement { return statement{prefix, tip.Timestamp} }
	stateOther := func(prefix *v4.Prefix) statement { return statement{prefix, header.Timestamp} }
	switch {
	case stateOwn(&own.Consumed).contradicts(stateOther(&other.Sent)):
		return s.newIncomingMismatch(header, tip, other.Sent)
	case stateOther(&other.Acked).contradicts(stateOwn(&own.Consumed)):
		return s.newIncomingMismatch(header, tip, other.Acked)
	case stateOther(&other.Consumed).contradicts(stateOwn(&own.Sent)):
		return s.newOutgoingMismatch(proof, tip, own.Sent)
	case stateOwn(&own.Acked).contradicts(stateOther(&other.Consumed)):
		return s.newOutgoingMismatch(proof, tip, own.Acked)
	}
	if root, found := s.FindSentRoot(header.Partition, other.Consumed.Length); found && root != other.Consumed.Root {
		return s.newOutgoingMismatch(proof, tip, v4.Prefix{Length: other.Consumed.Length, Root: root})
	}
	return nil
}

func (s *Set) newIncomingMismatch(source, tip *protocol.Header, sent v4.Prefix) *MismatchError {
	return &MismatchError{source.Partition, s.partition, tip.Height, *source, sent, s.states[source.Partition].Consumed}
}

func (s *Set) newOutgoingMismatch(destination *StateProof, tip *protocol.Header, sent v4.Prefix) *MismatchError {
	header := &destination.Certificate.Header
	return &MismatchError{s.partition, header.Partition, tip.Height, *header, sent, destination.State.Consumed}
}
