// Package columnzip compresses one column of a history segment or of an index page.
//
// zstd codes bytes without their position in a varint, so it leaves about a tenth of a column of large
// numbers as waste. Such a column is split into one symbol per number, which zstd compresses, and the
// remaining bits, which are stored as they are.
//
// The package may import codec.
package columnzip

import (
	"errors"
	"math"
	"math/bits"

	"github.com/klauspost/compress/zstd"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	// splitTag starts a split column, and no zstd frame. The length-prefixed frame of the symbols follows, and then the remaining bits.
	splitTag = 0
	// A number below directSymbolCount is its own symbol. That of any other has its bit length and its second-highest bit.
	directSymbolBits  = 7
	directSymbolCount = 1 << directSymbolBits
	// minSplitBytes is the shortest column for which a split is tried.
	minSplitBytes = 64
)

var errMalformedSplit = errors.New("the bits of a split column do not match its symbols")

// AppendCompressed appends a zstd frame of content. If content is a sequence of minimal uvarints and a split is smaller, it appends that instead.
func AppendCompressed(buffer []byte, encoder *zstd.Encoder, content []byte) []byte {
	start := len(buffer)
	buffer = encoder.EncodeAll(content, buffer)
	if len(buffer)-start < minSplitBytes {
		return buffer
	}
	symbols, remainder, areNumbers := splitNumbers(content)
	if !areNumbers || len(remainder) == 0 {
		return buffer
	}
	split := append(codec.AppendBytes([]byte{splitTag}, encoder.EncodeAll(symbols, nil)), remainder...)
	if len(split) < len(buffer)-start {
		return append(buffer[:start], split...)
	}
	return buffer
}

// Decompress reverses AppendCompressed. The result has at most twice the size of compressed more than the decoder's limit.
func Decompress(decoder *zstd.Decoder, compressed []byte) ([]byte, error) {
	if len(compressed) == 0 || compressed[0] != splitTag {
		return decoder.DecodeAll(compressed, nil)
	}
	reader := codec.NewReader(compressed[1:])
	symbols, err := decoder.DecodeAll(reader.ReadBytes(math.MaxInt32), nil)
	if err := errors.Join(reader.Err(), err); err != nil {
		return nil, err
	}
	return joinNumbers(symbols, reader.ReadRaw(reader.Remaining()))
}

// splitNumbers writes the remaining bits from the lowest on, and pads them with zeros.
func splitNumbers(content []byte) (symbols, remainder []byte, areNumbers bool) {
	reader, bitCount := codec.NewReader(content), 0
	for reader.Remaining() > 0 && reader.Err() == nil {
		number := reader.ReadUvarint()
		if number < directSymbolCount {
			symbols = append(symbols, byte(number))
			continue
		}
		width := bits.Len64(number) - 2
		symbols = append(symbols, byte(directSymbolCount+(width+1-directSymbolBits)<<1)|byte(number>>width&1))
		for width > 0 {
			if bitCount%8 == 0 {
				remainder = append(remainder, 0)
			}
			step := min(width, 8-bitCount%8)
			remainder[bitCount/8] |= byte(number&(1<<step-1)) << (bitCount % 8)
			number >>= step
			width, bitCount = width-step, bitCount+step
		}
	}
	return symbols, remainder, reader.Err() == nil
}

func joinNumbers(symbols, remainder []byte) ([]byte, error) {
	content, bitCount := make([]byte, 0, len(symbols)+2*len(remainder)), 0
	for _, symbol := range symbols {
		if symbol < directSymbolCount {
			content = append(content, symbol)
			continue
		}
		width := int(symbol-directSymbolCount)>>1 + directSymbolBits - 1
		if width > 64-2 || bitCount+width > 8*len(remainder) {
			return nil, errMalformedSplit
		}
		number := uint64(2|symbol&1) << width
		for shift := 0; shift < width; {
			step := min(width-shift, 8-bitCount%8)
			number |= uint64(remainder[bitCount/8]>>(bitCount%8)) & (1<<step - 1) << shift
			shift, bitCount = shift+step, bitCount+step
		}
		content = codec.AppendUvarint(content, number)
	}
	if (bitCount+7)/8 != len(remainder) {
		return nil, errMalformedSplit
	}
	return content, nil
}
