package v4

import (
	"encoding/binary"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// MeasureOutcome returns the ID, which aliases data, and the sizes of the key and of the whole Outcome at the start of data.
// size is 0 if that is truncated. It checks no value, and is several times faster than Outcome.Decode.
func MeasureOutcome(data []byte) (id *protocol.OperationID, keyBytes, size int) {
	idStart := skipUvarints(data, 1, 1)
	if keyBytes = idStart + len(protocol.OperationID{}); keyBytes >= len(data) {
		return nil, 0, 0
	}
	if OutcomeKind(data[0]) == OutcomeExecuted {
		size = keyBytes + 1 + ShortDigestBytes
		if protocol.Result(data[keyBytes]).NamesFirstOperation() {
			size += len(protocol.OperationID{})
		}
		size = skipUvarints(data, size, 1)
	} else {
		keyBytes = skipUvarints(data, keyBytes, 1)
		size = skipUvarints(data, keyBytes, 2)
	}
	targetCount, countBytes := codec.DecodeUvarint(data[min(size, len(data)):])
	if countBytes <= 0 || targetCount > protocol.MaxPartitions {
		return nil, 0, 0
	}
	if size = skipUvarints(data, size+countBytes, 3*int(targetCount)); size > len(data) {
		return nil, 0, 0
	}
	return (*protocol.OperationID)(data[idStart:]), keyBytes, size
}

// skipUvarints returns the offset after count uvarints, which exceeds len(data) if they are truncated.
// It finds their ends in words, because a branch on each byte is mispredicted.
func skipUvarints(data []byte, offset, count int) int {
	const continuationBits = 0x8080808080808080
	for ; count > 0 && offset+8 <= len(data); offset += 8 {
		for ends := ^binary.LittleEndian.Uint64(data[offset:]) & continuationBits; ends != 0; ends &= ends - 1 {
			if count--; count == 0 {
				return offset + bits.TrailingZeros64(ends)/8 + 1
			}
		}
	}
	for ; count > 0; offset++ {
		if offset >= len(data) || data[offset] < 0x80 {
			count--
		}
	}
	return offset
}
