package nodepool

import (
	"context"
	"encoding/binary"
	"io"
)

// messagePrefixBytes is the size of the flags and the big-endian length that precede a gRPC message.
const messagePrefixBytes = 5

type sizeCheckKey struct{}

// SizeCheck learns that a response message has grown from previousBytes to receivedBytes. It may block, and its error fails the call.
type SizeCheck func(previousBytes, receivedBytes int64, isComplete bool) error

// WithSizeCheck returns a context whose calls invoke check as each response message arrives, and so before
// they decode it. An announced size counts for nothing. A nil check removes that of ctx.
func WithSizeCheck(ctx context.Context, check SizeCheck) context.Context {
	return context.WithValue(ctx, sizeCheckKey{}, check)
}

// sizeCheckReader implements WithSizeCheck for the body of a gRPC response.
type sizeCheckReader struct {
	io.ReadCloser
	check SizeCheck
	// prefix is the part of the next message's prefix that has been read.
	prefix []byte
	// receivedBytes and remainingBytes are the read and the unread part of the current message.
	receivedBytes, remainingBytes int64
}

func (r *sizeCheckReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes > 0 {
		count, err := r.ReadCloser.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
		previousBytes := r.receivedBytes
		r.receivedBytes, r.remainingBytes = previousBytes+int64(count), r.remainingBytes-int64(count)
		if err := r.check(previousBytes, r.receivedBytes, r.remainingBytes == 0); err != nil {
			return 0, err
		}
		return count, err
	}
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), messagePrefixBytes-len(r.prefix))])
	if r.prefix = append(r.prefix, buffer[:count]...); len(r.prefix) == messagePrefixBytes {
		r.receivedBytes, r.remainingBytes, r.prefix = 0, int64(binary.BigEndian.Uint32(r.prefix[1:])), r.prefix[:0]
	}
	return count, err
}
