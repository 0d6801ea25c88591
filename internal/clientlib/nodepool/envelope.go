package nodepool

import (
	"encoding/binary"
	"io"
)

// envelopeBody is the request body of a stream. Connect writes a message's prefix and its content separately, and the
// transport sends the result of each Read in a packet of its own. envelopeBody returns both from one Read.
type envelopeBody struct {
	io.ReadCloser
	// remainingBytes is the unread part of the current message's content.
	remainingBytes int
}

func (b *envelopeBody) Read(buffer []byte) (count int, err error) {
	if b.remainingBytes == 0 {
		if len(buffer) <= messagePrefixBytes {
			return 0, io.ErrShortBuffer
		}
		if count, err = io.ReadFull(b.ReadCloser, buffer[:messagePrefixBytes]); err != nil {
			return count, err
		}
		b.remainingBytes = int(binary.BigEndian.Uint32(buffer[1:]))
		if b.remainingBytes == 0 {
			return count, nil
		}
	}
	contentBytes, err := b.ReadCloser.Read(buffer[count:min(len(buffer), count+b.remainingBytes)])
	b.remainingBytes -= contentBytes
	return count + contentBytes, err
}
