package outcomes

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// A packed segment is the form in which peers send one, and is about a fifth smaller if its chain IDs are below 2^56.
// It is the segment's size, its timestamp, and entries that each start with a tag of two bytes.
// The high bits of a tag are one of these kinds.
const (
	// tagLiteral precedes as many bytes of the segment as the tag's value says.
	tagLiteral = iota << tagValueBits
	// tagPayment precedes the outcome of an applied operation that has sent one message, without its constant fields.
	// The value replaces the timestamp of its ID. With tagNextPayment, the message follows the previous one of its stream.
	tagPayment
	tagNextPayment

	tagValueBits = 14
	maxTagValue  = 1<<tagValueBits - 1
	// maxIDLead is the most milliseconds by which a packed ID is later than its segment.
	maxIDLead = 1 << 12

	tagBytes                 = 2
	idTimeBytes, idRestBytes = 6, 10
	// maxFieldBytes bounds each uvarint of a packed payment.
	maxFieldBytes = 8
	// maxExpansion bounds the size of a segment, in units of its packed size.
	maxExpansion = 2
)

// segmentCoder packs or unpacks the payments of one segment.
type segmentCoder struct {
	parameters *protocol.Parameters
	// latestTime is the timestamp of an ID whose tag has the value 0.
	latestTime uint64
	// cursors has, for each stream, the encoding of the last position with 1 added to its first byte.
	// That is the encoding of the next position, except for one in 128.
	cursors [protocol.MaxPartitions]uint64
}

func (c *segmentCoder) findCursor(w *window, recipientOffset uint8) *uint64 {
	recipient, _ := codec.DecodeUvarint(w[recipientOffset:])
	return &c.cursors[c.parameters.PartitionOf(protocol.ChainID(recipient))]
}

// window is the bytes from the start of an entry. All offsets in it fit a byte, so that accesses need no bounds checks,
// and fields of up to 8 bytes are copied as whole words.
type window [256 + v4.ShortDigestBytes + 8]byte

// getWindow returns the start of data, in spare with zeros after it if data is shorter than a window.
func getWindow(data []byte, spare *window) *window {
	if len(data) >= len(spare) {
		return (*window)(data)
	}
	clear(spare[copy(spare[:], data):])
	return spare
}

// extendWindow returns the window after the end of buffer, which it may move.
func extendWindow(buffer []byte) ([]byte, *window) {
	buffer = slices.Grow(buffer, len(window{}))
	return buffer, (*window)(buffer[len(buffer):cap(buffer)])
}

func (w *window) getWord(offset uint8) uint64 { return binary.LittleEndian.Uint64(w[offset:]) }

// measureUvarint returns the size of the uvarint at offset, or more than maxFieldBytes.
func (w *window) measureUvarint(offset uint8) uint8 {
	return uint8(bits.TrailingZeros64(^w.getWord(offset)&0x8080808080808080)/8 + 1)
}

// copyField copies a uvarint of up to maxFieldBytes to w, and returns its size.
func (w *window) copyField(offset uint8, source *window, sourceOffset uint8) uint8 {
	binary.LittleEndian.PutUint64(w[offset:], source.getWord(sourceOffset))
	return source.measureUvarint(sourceOffset)
}

// AppendPacked appends the packed form of segment, which may be any bytes.
func AppendPacked(buffer []byte, parameters *protocol.Parameters, segment []byte) []byte {
	var header v4.SegmentHeader
	reader := codec.NewReader(segment)
	header.Decode(reader)
	coder := segmentCoder{parameters: parameters, latestTime: uint64(header.Timestamp) + maxIDLead}
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(len(segment))), coder.latestTime)
	var spare window
	literalStart := 0
	for offset := reader.Offset(); offset < len(segment); {
		entry := getWindow(segment[offset:], &spare)
		if size, isPayment := coder.measurePayment(entry); isPayment {
			var packed *window
			buffer, packed = extendWindow(appendLiterals(buffer, segment[literalStart:offset]))
			buffer = buffer[:len(buffer)+coder.packPayment(packed, entry)]
			offset += size
			literalStart = offset
		} else if _, _, size = v4.MeasureOutcome(segment[offset:]); size > 0 {
			offset += size
		} else {
			break
		}
	}
	return appendLiterals(buffer, segment[literalStart:])
}

func appendLiterals(buffer, data []byte) []byte {
	for len(data) > 0 {
		size := min(len(data), maxTagValue)
		buffer = append(binary.BigEndian.AppendUint16(buffer, tagLiteral|uint16(size)), data[:size]...)
		data = data[size:]
	}
	return buffer
}

func (w *window) getIDTime(idOffset uint8) uint64 { return binary.BigEndian.Uint64(w[idOffset:]) >> 16 }

// measurePayment returns the size of the outcome in entry, and whether packPayment can describe it.
func (c *segmentCoder) measurePayment(entry *window) (size int, isPayment bool) {
	payerBytes := entry.measureUvarint(1)
	result := 1 + payerBytes + idTimeBytes + idRestBytes
	heightBytes := entry.measureUvarint(result + 1 + v4.ShortDigestBytes)
	targetCount := result + 1 + v4.ShortDigestBytes + heightBytes
	recipientBytes := entry.measureUvarint(targetCount + 1)
	firstBytes := entry.measureUvarint(targetCount + 1 + recipientBytes)
	messageCount := targetCount + 1 + recipientBytes + firstBytes
	return int(messageCount) + 1, v4.OutcomeKind(entry[0]) == v4.OutcomeExecuted && protocol.Result(entry[result]) == protocol.ResultApplied &&
		entry[targetCount] == 1 && entry[messageCount] == 1 && max(payerBytes, heightBytes, recipientBytes, firstBytes) <= maxFieldBytes &&
		c.latestTime-entry.getIDTime(1+payerBytes) <= maxTagValue
}

// packPayment returns the size of the entry that it has written to packed.
func (c *segmentCoder) packPayment(packed, entry *window) int {
	size := packed.copyField(tagBytes, entry, 1)
	read, written := 1+size, tagBytes+size
	tag := tagPayment | uint16(c.latestTime-entry.getIDTime(read))
	read += idTimeBytes
	*(*[idRestBytes]byte)(packed[written:]) = [idRestBytes]byte(entry[read:])
	read, written = read+idRestBytes+1, written+idRestBytes
	*(*[v4.ShortDigestBytes]byte)(packed[written:]) = [v4.ShortDigestBytes]byte(entry[read:])
	read, written = read+v4.ShortDigestBytes, written+v4.ShortDigestBytes
	size = packed.copyField(written, entry, read)
	read, written = read+size+1, written+size
	cursor := c.findCursor(entry, read)
	size = packed.copyField(written, entry, read)
	read, written = read+size, written+size
	size = packed.copyField(written, entry, read)
	first := entry.getWord(read) & (1<<(8*size) - 1)
	if first == *cursor {
		tag += tagNextPayment - tagPayment
		size = 0
	}
	*cursor = first + 1
	binary.BigEndian.PutUint16(packed[:], tag)
	return int(written + size)
}

// unpackPayment reverses packPayment, and returns the sizes of both forms.
func (c *segmentCoder) unpackPayment(entry, packed *window) (entryBytes, packedBytes int) {
	tag := binary.BigEndian.Uint16(packed[:])
	entry[0] = byte(v4.OutcomeExecuted)
	size := entry.copyField(1, packed, tagBytes)
	read, written := tagBytes+size, 1+size
	binary.BigEndian.PutUint64(entry[written:], (c.latestTime-uint64(tag&maxTagValue))<<16)
	written += idTimeBytes
	*(*[idRestBytes]byte)(entry[written:]) = [idRestBytes]byte(packed[read:])
	entry[written+idRestBytes] = byte(protocol.ResultApplied)
	read, written = read+idRestBytes, written+idRestBytes+1
	*(*[v4.ShortDigestBytes]byte)(entry[written:]) = [v4.ShortDigestBytes]byte(packed[read:])
	read, written = read+v4.ShortDigestBytes, written+v4.ShortDigestBytes
	size = entry.copyField(written, packed, read)
	entry[written+size] = 1
	read, written = read+size, written+size+1
	cursor := c.findCursor(packed, read)
	size = entry.copyField(written, packed, read)
	read, written = read+size, written+size
	if tag&^maxTagValue == tagPayment {
		size = packed.measureUvarint(read)
		*cursor = packed.getWord(read) & (1<<(8*size) - 1)
		read += size
	}
	binary.LittleEndian.PutUint64(entry[written:], *cursor)
	*cursor++
	written += entry.measureUvarint(written)
	entry[written] = 1
	return int(written) + 1, int(read)
}

// Unpack returns the segments of the given results of AppendPacked, in new memory. The error wraps ErrInvalidData.
func Unpack(parameters *protocol.Parameters, packed [][]byte) ([][]byte, error) {
	totalBytes := len(window{})
	for _, data := range packed {
		size, _ := codec.DecodeUvarintAt(data, 0)
		totalBytes += int(min(size, uint64(maxExpansion*len(data))))
	}
	segments, memory := make([][]byte, len(packed)), make([]byte, 0, totalBytes)
	for index, data := range packed {
		coder, start := segmentCoder{parameters: parameters}, len(memory)
		size, offset := codec.DecodeUvarintAt(data, 0)
		coder.latestTime, offset = codec.DecodeUvarintAt(data, offset)
		memory, offset = coder.appendUnpacked(memory, data, offset)
		if offset != len(data) || uint64(len(memory)-start) != size {
			return nil, fmt.Errorf("%w: packed segment %d of %d is malformed", ErrInvalidData, index, len(packed))
		}
		segments[index] = memory[start:len(memory):len(memory)]
	}
	return segments, nil
}

// appendUnpacked decodes the entries from offset on. It returns the offset after them, which is len(data) if all are valid.
func (c *segmentCoder) appendUnpacked(buffer, data []byte, offset int) ([]byte, int) {
	var spare window
	for offset+tagBytes <= len(data) {
		switch tag := binary.BigEndian.Uint16(data[offset:]); tag &^ maxTagValue {
		case tagLiteral:
			start := offset + tagBytes
			offset = start + int(tag)
			buffer = append(buffer, data[start:min(offset, len(data))]...)
		case tagPayment, tagNextPayment:
			var entry *window
			buffer, entry = extendWindow(buffer)
			entryBytes, packedBytes := c.unpackPayment(entry, getWindow(data[offset:], &spare))
			buffer, offset = buffer[:len(buffer)+entryBytes], offset+packedBytes
		default:
			return buffer, offset
		}
	}
	return buffer, offset
}
