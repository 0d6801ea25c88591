package chain

import "sync"

type updateChunk [updateChunkBytes]byte

var updateChunkPool = sync.Pool{New: func() any { return new(updateChunk) }}

// UpdateBuffer holds the states of updates until they are applied. The zero UpdateBuffer is empty.
type UpdateBuffer struct {
	chunks []*updateChunk
	unused []byte // the rest of the last chunk
}

// allocateBytes returns an empty slice with a capacity of size, which is at most updateChunkBytes.
func (b *UpdateBuffer) allocateBytes(size int) []byte {
	if size > len(b.unused) {
		chunk := updateChunkPool.Get().(*updateChunk)
		b.chunks, b.unused = append(b.chunks, chunk), chunk[:]
	}
	allocated := b.unused[:0:size]
	b.unused = b.unused[size:]
	return allocated
}

// Release invalidates the updates in b, and lets other buffers reuse their memory.
func (b *UpdateBuffer) Release() {
	for _, chunk := range b.chunks {
		updateChunkPool.Put(chunk)
	}
	b.chunks, b.unused = resetSlice(b.chunks), nil
}
