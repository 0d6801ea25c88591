// Package codec implements the canonical binary encoding that every hashed,
// signed, peer and disk format uses. A value has exactly one encoding: the
// Reader rejects non-minimal integers, booleans other than 0 and 1, and
// trailing bytes.
//
// A type T takes part by implementing AppendTo and Decode on *T.
//
// The package imports only the standard library.
package codec

import (
	"encoding/binary"
)

// Encoder is a value with a canonical encoding.
type Encoder interface {
	// AppendTo appends the encoding to buffer and returns the extended buffer.
	AppendTo(buffer []byte) []byte
}

// EncoderPointer constrains a pointer to T that implements Encoder.
type EncoderPointer[T any] interface {
	*T
	Encoder
}

// DecoderPointer constrains a pointer to T that decodes into a zero T and
// reports malformed input through the Reader.
type DecoderPointer[T any] interface {
	*T
	Decode(reader *Reader)
}

// Unsigned is any unsigned integer type.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Encode returns the encoding of value.
func Encode(value Encoder) []byte {
	return value.AppendTo(nil)
}

// Decode decodes data, which must hold exactly one T. The result may alias data.
func Decode[T any, P DecoderPointer[T]](data []byte) (*T, error) {
	value := new(T)
	reader := NewReader(data)
	P(value).Decode(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return value, nil
}

// AppendUvarint appends value as a minimal unsigned LEB128 integer.
func AppendUvarint[T Unsigned](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendInt64 appends the two's complement of value as a uvarint. Negative
// values take ten bytes.
func AppendInt64[T ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendCount appends a length or an element count.
func AppendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(count))
}

// AppendBool appends one byte: 1 for true and 0 for false.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value followed by value. Fixed-size values
// need no helper: use the built-in append.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendString appends value in the format of AppendBytes.
func AppendString(buffer []byte, value string) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendList appends the number of values followed by each value.
func AppendList[T any, P EncoderPointer[T]](buffer []byte, values []T) []byte {
	buffer = AppendCount(buffer, len(values))
	for index := range values {
		buffer = P(&values[index]).AppendTo(buffer)
	}
	return buffer
}

// AppendUvarints appends the number of values followed by each value as a uvarint.
func AppendUvarints[T Unsigned](buffer []byte, values []T) []byte {
	buffer = AppendCount(buffer, len(values))
	for _, value := range values {
		buffer = AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendArrays appends the number of values followed by each 32-byte value,
// such as a hash or a public key.
func AppendArrays[T ~[32]byte](buffer []byte, values []T) []byte {
	buffer = AppendCount(buffer, len(values))
	for index := range values {
		buffer = append(buffer, values[index][:]...)
	}
	return buffer
}

// AppendOptional appends a presence flag followed by value unless it is nil.
func AppendOptional[T any, P EncoderPointer[T]](buffer []byte, value *T) []byte {
	if value == nil {
		return AppendBool(buffer, false)
	}
	return P(value).AppendTo(AppendBool(buffer, true))
}
