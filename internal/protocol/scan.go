package protocol

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Effect locates, in an encoded body, an item that changes a chain: an incoming
// ack, or a block of either list.
type Effect struct {
	Chain ChainID
	// Start and End are the offsets of the item's encoding.
	Start, End int
	IsAck      bool
}

// ScanEffects checks encoded against the body hash of a certified header, and calls
// visit for its effects in the order in which they apply. It reports whether the body
// can concern the committee, through an EpochChange or a block of the admin chain.
func ScanEffects(header *Header, encoded []byte, visit func(Effect)) (concernsCommittee bool, err error) {
	if ComputeBodyHash(encoded) != header.BodyHash {
		return false, fmt.Errorf("%w: body hash differs from header %d of partition %d", ErrInvalidBody, header.Height, header.Partition)
	}
	reader := codec.NewReader(encoded)
	readEffects(reader, func(effect Effect) {
		concernsCommittee = concernsCommittee || effect.Chain == AdminChain
		visit(effect)
	})
	for range reader.ReadCount(MaxListItems) {
		new(Ack).Decode(reader)
	}
	hasEpochChange := reader.ReadBool()
	if reader.Err() == nil {
		return concernsCommittee || hasEpochChange, nil
	}
	return false, fmt.Errorf("%w: batch %d of partition %d: %w", ErrInvalidBody, header.Height, header.Partition, reader.Err())
}

// readEffects reads the first three lists of a body, and calls visit for each item until reader fails.
func readEffects(reader *codec.Reader, visit func(Effect)) {
	var decoder BlockDecoder
	for _, isAck := range [...]bool{true, false, false} { // Body.IncomingAcks, Body.Blocks and Body.Checkpoints
		for range reader.ReadCount(MaxListItems) {
			// Both kinds of item start with the ID of their chain.
			lookahead := *reader
			effect := Effect{Chain: ChainID(lookahead.ReadUvarint()), Start: reader.Offset(), IsAck: isAck}
			if isAck {
				new(Ack).Decode(reader)
			} else {
				decoder.DecodeTemporary(reader)
			}
			effect.End = reader.Offset()
			if reader.Err() == nil {
				visit(effect)
			}
		}
	}
}

// ComputeBlockHash is Block.ComputeHash for an encoded block.
func ComputeBlockHash(encoded []byte) Hash { return computeHash(domainBlock, encoded) }
