package codec

import (
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error that a Reader reports.
var ErrMalformed = errors.New("malformed encoding")

// Reader decodes values from a byte slice. The first error is sticky: every
// later read returns a zero value, so callers check once, with Finish.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader over data, which must not change afterwards.
func NewReader(data []byte) *Reader {
	return &Reader{data: data}
}

// Err returns the first error, if any.
func (r *Reader) Err() error { return r.err }

// Offset returns the number of bytes consumed.
func (r *Reader) Offset() int { return r.offset }

// Remaining returns the number of unread bytes. It is zero after an error.
func (r *Reader) Remaining() int { return len(r.data) - r.offset }

// PeekRemaining returns the unread bytes, and consumes none.
func (r *Reader) PeekRemaining() []byte { return r.data[r.offset:] }

// SliceFrom returns the input between start, an earlier Offset, and the current offset.
func (r *Reader) SliceFrom(start int) []byte { return r.data[start:r.offset:r.offset] }

// Failf records a decoding error unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w at byte %d: %w", ErrMalformed, r.offset, fmt.Errorf(format, arguments...))
		r.data = r.data[:r.offset]
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if r.Remaining() > 0 {
		r.Failf("%d trailing bytes", r.Remaining())
	}
	return r.err
}

// ReadUint8 reads one raw byte.
func (r *Reader) ReadUint8() uint8 {
	if r.offset >= len(r.data) {
		r.Failf("unexpected end of input")
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadBool reads a value written by AppendBool.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Failf("boolean has value %d", value)
	}
	return value == 1
}

// ReadUvarint reads a value written by AppendUvarint.
func (r *Reader) ReadUvarint() uint64 {
	// Nearly all values have at most three bytes, and decoding them is a tenth of a replay.
	if rest := r.data[r.offset:]; len(rest) >= 3 {
		switch first, second, third := uint64(rest[0]), uint64(rest[1]), uint64(rest[2]); {
		case first < 0x80:
			r.offset++
			return first
		case second < 0x80 && second != 0:
			r.offset += 2
			return first&0x7f | second<<7
		case second >= 0x80 && third < 0x80 && third != 0:
			r.offset += 3
			return first&0x7f | second&0x7f<<7 | third<<14
		}
	}
	value, size := DecodeUvarint(r.data[r.offset:])
	if size <= 0 || (size > 1 && r.data[r.offset+size-1] == 0) {
		r.Failf("uvarint is truncated, too large or not minimal")
		return 0
	}
	r.offset += size
	return value
}

// ReadInt64 reads a value written by AppendInt64.
func (r *Reader) ReadInt64() int64 { return int64(r.ReadUvarint()) }

// ReadCount reads a value written by AppendCount. It fails if the count exceeds
// limit or the number of unread bytes, since an element takes at least one byte.
func (r *Reader) ReadCount(limit int) int {
	count := r.ReadUvarint()
	if count > uint64(min(limit, r.Remaining())) {
		r.Failf("count %d exceeds the limit of %d or the %d remaining bytes", count, limit, r.Remaining())
		return 0
	}
	return int(count)
}

// ReadRaw returns the next size bytes, aliasing the input. It returns nil if size is 0.
func (r *Reader) ReadRaw(size int) []byte {
	if size < 0 || size > r.Remaining() {
		r.Failf("need %d bytes, %d remain", size, r.Remaining())
		return nil
	}
	if size == 0 {
		return nil
	}
	r.offset += size
	return r.SliceFrom(r.offset - size)
}

// ReadFixed fills destination with the next len(destination) bytes.
func (r *Reader) ReadFixed(destination []byte) {
	copy(destination, r.ReadRaw(len(destination)))
}

// ReadBytes reads a value of at most limit bytes written by AppendBytes. The
// result aliases the input and is nil if empty.
func (r *Reader) ReadBytes(limit int) []byte { return r.ReadRaw(r.ReadCount(limit)) }

// ReadString reads a value of at most limit bytes written by AppendString.
func (r *Reader) ReadString(limit int) string { return string(r.ReadBytes(limit)) }

// ReadUnsigned reads a uvarint and fails if it does not fit T.
func ReadUnsigned[T Unsigned](reader *Reader) T {
	value := reader.ReadUvarint()
	if uint64(T(value)) != value {
		reader.Failf("integer %d exceeds the maximum of %d", value, uint64(^T(0)))
		return 0
	}
	return T(value)
}

// ReadList reads at most limit values written by AppendList. An empty list is nil.
func ReadList[T any, P DecoderPointer[T]](reader *Reader, limit int) []T {
	return ReadListFunc(reader, limit, func(value *T) { P(value).Decode(reader) })
}

// ReadListFunc is Arena.ReadList for a list with its own memory.
func ReadListFunc[T any](reader *Reader, limit int, decode func(element *T)) []T {
	return new(Arena[T]).ReadList(reader, limit, decode)
}

// ReadUvarints reads at most limit values written by AppendUvarints.
func ReadUvarints[T Unsigned](reader *Reader, limit int) []T {
	return ReadListFunc(reader, limit, func(value *T) { *value = ReadUnsigned[T](reader) })
}

// ReadArrays reads at most limit values written by AppendArrays.
func ReadArrays[T ~[32]byte](reader *Reader, limit int) []T {
	return ReadListFunc(reader, limit, func(value *T) { reader.ReadFixed((*value)[:]) })
}

// ReadOptional reads a value written by AppendOptional.
func ReadOptional[T any, P DecoderPointer[T]](reader *Reader) *T {
	if !reader.ReadBool() {
		return nil
	}
	value := new(T)
	P(value).Decode(reader)
	return value
}
