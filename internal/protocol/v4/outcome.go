package v4

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// OutcomeKind says which input of a block an Outcome records.
type OutcomeKind uint8

// The kinds of Outcome.
const (
	OutcomeExecuted OutcomeKind = iota + 1
	OutcomeForwarded
	OutcomeRefunded
)

// OutcomeKey identifies an Outcome within a partition's log.
type OutcomeKey struct {
	// Payer is the chain of the operation with ID.
	Payer protocol.ChainID
	ID    protocol.OperationID
	// Leg is 0 for OutcomeExecuted.
	Leg  uint16
	Kind OutcomeKind
}

// AppendTo implements codec.Encoder. No encoded key is a prefix of another, and each starts its Outcome.
func (k *OutcomeKey) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUvarint(append(buffer, byte(k.Kind)), k.Payer), k.ID[:]...)
	if k.Kind == OutcomeExecuted {
		return buffer
	}
	return codec.AppendUvarint(buffer, k.Leg)
}

// Decode reads a value written by AppendTo.
func (k *OutcomeKey) Decode(reader *codec.Reader) {
	*k = OutcomeKey{Kind: OutcomeKind(reader.ReadUint8()), Payer: protocol.ChainID(reader.ReadUvarint())}
	reader.ReadFixed(k.ID[:])
	if k.Kind < OutcomeExecuted || k.Kind > OutcomeRefunded {
		reader.Failf("outcome has the unknown kind %d", k.Kind)
	} else if k.Kind != OutcomeExecuted {
		k.Leg = codec.ReadUnsigned[uint16](reader)
	}
}

// Target is the consecutive messages that one input has added to one stream.
type Target struct {
	// Recipient is that of the first message. Its partition is the stream's destination.
	Recipient protocol.ChainID
	First     protocol.Sequence
	Count     uint64
}

// Outcome records an operation, or a credit that was forwarded or refunded.
type Outcome struct {
	OutcomeKey
	// Targets locates the operation's messages, in the order of their first, or the forwarded or refunded credit.
	Targets []Target
	// Chain and BlockHeight identify the block. Chain is Payer for OutcomeExecuted.
	Chain       protocol.ChainID
	BlockHeight protocol.BlockHeight
	// ShortDigest and Result are set only for OutcomeExecuted.
	ShortDigest [ShortDigestBytes]byte
	Result      protocol.Result
	// FirstID is that of the Executed.
	FirstID protocol.OperationID
}

// CountDigestBytes returns the length of the known prefix of an operation's digest. An outcome that
// was converted from version 1 or 2 has only WeakDigestBytes, which zeros follow.
func CountDigestBytes(shortDigest *[ShortDigestBytes]byte) int {
	if [ShortDigestBytes - WeakDigestBytes]byte(shortDigest[WeakDigestBytes:]) == [ShortDigestBytes - WeakDigestBytes]byte{} {
		return WeakDigestBytes
	}
	return ShortDigestBytes
}

// MatchesDigest reports whether an operation with the same ID and the given digest is a retry, and not a conflict.
func (o *Outcome) MatchesDigest(digest Hash) bool {
	return bytes.HasPrefix(digest[:], o.ShortDigest[:CountDigestBytes(&o.ShortDigest)])
}

// AppendTo implements codec.Encoder.
func (o *Outcome) AppendTo(buffer []byte) []byte { return o.AppendValue(o.OutcomeKey.AppendTo(buffer)) }

// AppendValue appends the part of the encoding that follows the key.
func (o *Outcome) AppendValue(buffer []byte) []byte {
	if o.Kind == OutcomeExecuted {
		buffer = append(append(buffer, byte(o.Result)), o.ShortDigest[:]...)
		if o.Result.NamesFirstOperation() {
			buffer = append(buffer, o.FirstID[:]...)
		}
	} else {
		buffer = codec.AppendUvarint(buffer, o.Chain)
	}
	buffer = codec.AppendCount(codec.AppendUvarint(buffer, o.BlockHeight), len(o.Targets))
	for _, target := range o.Targets {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, target.Recipient), target.First)
		buffer = codec.AppendUvarint(buffer, target.Count)
	}
	return buffer
}

// Decode reads a value written by AppendTo. It reuses the memory of o.Targets.
func (o *Outcome) Decode(reader *codec.Reader) {
	o.OutcomeKey.Decode(reader)
	o.DecodeValue(reader)
}

// DecodeValue reads a value written by AppendValue for the key that o has. It reuses the memory of o.Targets.
func (o *Outcome) DecodeValue(reader *codec.Reader) {
	o.Chain, o.Targets = o.Payer, o.Targets[:0]
	o.FirstID = protocol.OperationID{}
	if o.Kind == OutcomeExecuted {
		if o.Result = protocol.Result(reader.ReadUint8()); !o.Result.IsValid() {
			reader.Failf("outcome has the unknown result %d", o.Result)
		}
		reader.ReadFixed(o.ShortDigest[:])
		if o.Result.NamesFirstOperation() {
			reader.ReadFixed(o.FirstID[:])
		}
	} else {
		o.Chain = protocol.ChainID(reader.ReadUvarint())
		o.Result, o.ShortDigest = 0, [ShortDigestBytes]byte{}
	}
	o.BlockHeight = protocol.BlockHeight(reader.ReadUvarint())
	for range reader.ReadCount(protocol.MaxPartitions) {
		o.Targets = append(o.Targets, Target{
			Recipient: protocol.ChainID(reader.ReadUvarint()), First: protocol.Sequence(reader.ReadUvarint()), Count: reader.ReadUvarint(),
		})
	}
}

// SegmentHeader starts a segment of a log. At least one entry follows it, up to the segment's
// end. The SHA-256 hash of the whole segment is its leaf in the log's accumulator.
type SegmentHeader struct {
	Height    protocol.BatchHeight
	Timestamp protocol.Timestamp
}

// AppendTo implements codec.Encoder.
func (h *SegmentHeader) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendUvarint(append(buffer, tagSegment), h.Height), h.Timestamp)
}

// Decode reads a value written by AppendTo.
func (h *SegmentHeader) Decode(reader *codec.Reader) {
	if tag := reader.ReadUint8(); tag != tagSegment {
		reader.Failf("segment has format %#x, expected %#x", tag, tagSegment)
	}
	h.Height = protocol.BatchHeight(reader.ReadUvarint())
	h.Timestamp = protocol.Timestamp(reader.ReadInt64())
}

// ComputeCoveredFrom returns LogState.CoveredFrom of the outcome log after a batch at time now, unless it
// is already later. An ID is valid for twice the operation lifetime, so no outcome expires while its ID can execute.
func ComputeCoveredFrom(parameters *protocol.Parameters, now protocol.Timestamp) protocol.Timestamp {
	oldest := now.Add(-max(parameters.OutcomeRetention, 2*parameters.OperationTTL))
	return max(oldest-oldest%protocol.Timestamp(OutcomeBucketInterval.Milliseconds()), 0)
}
