package nodepool

import (
	"context"
	"encoding/binary"
	"io"
)

// messagePrefixBytes is the size of the flags and the big-endian length that precede a gRPC message.
const messagePrefixBytes = 5

type sizeCheckKey struct{}

// WithSizeCheck returns a context whose calls invoke check with the size of each response message, before they
// allocate or read it. check may block, and its error fails the call. A nil check removes that of ctx.
func WithSizeCheck(ctx context.Context, check func(messageBytes int64) error) context.Context {
	return context.WithValue(ctx, sizeCheckKey{}, check)
}

// sizeCheckReader implements WithSizeCheck for the body of a gRPC response.
type sizeCheckReader struct {
	io.ReadCloser
	check func(messageBytes int64) error
	// prefix is the part of the next message's prefix that has been read.
	prefix []byte
	// remainingBytes is the unread part of the current message.
	remainingBytes int64
}

func (r *sizeCheckReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes > 0 {
		count, err := r.ReadCloser.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
		r.remainingBytes -= int64(count)
		return count, err
	}
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), messagePrefixBytes-len(r.prefix))])
	if r.prefix = append(r.prefix, buffer[:count]...); len(r.prefix) == messagePrefixBytes {
		r.remainingBytes, r.prefix = int64(binary.BigEndian.Uint32(r.prefix[1:])), r.prefix[:0]
		if err := r.check(r.remainingBytes); err != nil {
			return 0, err
		}
	}
	return count, err
}
