package codec

import (
	"encoding/binary"
	"math/bits"
)

// DecodeUvarint is binary.Uvarint, except that any error gives a size of 0 or less. It has no branch on each byte,
// which a processor mispredicts for random chain IDs. It accepts an encoding that is not minimal.
func DecodeUvarint(data []byte) (value uint64, size int) {
	if len(data) < binary.MaxVarintLen64 {
		return binary.Uvarint(data)
	}
	const continuationBits = 0x8080808080808080
	word := binary.LittleEndian.Uint64(data)
	if ends := ^word & continuationBits; ends != 0 {
		return packDigits(word & (ends ^ (ends - 1))), bits.TrailingZeros64(ends)/8 + 1
	}
	hasTenth := uint64(data[8] >> 7)
	tenth := uint64(data[9]) & -hasTenth
	if tenth > 1 {
		return 0, 0
	}
	return packDigits(word) | uint64(data[8]&0x7f)<<56 | tenth<<63, 9 + int(hasTenth)
}

// DecodeUvarintAt returns the minimal uvarint at data[offset:], and the offset after it. If there is none, the value is 0 and that
// offset exceeds len(data). So a caller can pass it on, and check only the last one.
func DecodeUvarintAt(data []byte, offset int) (value uint64, end int) {
	if offset >= len(data) {
		return 0, len(data) + 1
	}
	if first := data[offset]; first < 0x80 {
		return uint64(first), offset + 1
	}
	value, size := DecodeUvarint(data[offset:])
	if size <= 0 || data[offset+size-1] == 0 {
		return 0, len(data) + 1
	}
	return value, offset + size
}

// packDigits concatenates the low 7 bits of each byte of word.
func packDigits(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}
