package storage

import "unsafe"

const (
	blockBytes        = 4 << 10
	directBufferBytes = 1 << 20
	maxIdleBuffers    = 8
)

// idleBuffers is not a sync.Pool, which garbage collection empties. A read would then
// allocate a buffer, and pay for it with marking work, while the node is busiest.
var idleBuffers = make(chan []byte, maxIdleBuffers)

func alignUp(size int) int { return (size + blockBytes - 1) &^ (blockBytes - 1) }

// countPaddingBytes returns the distance from the start of buffer to an address that is aligned for direct I/O.
func countPaddingBytes(buffer []byte) int {
	return int(-uintptr(unsafe.Pointer(&buffer[0])) % blockBytes)
}

// acquireBuffer returns directBufferBytes of arbitrary content, aligned for direct I/O.
func acquireBuffer() []byte {
	select {
	case buffer := <-idleBuffers:
		return buffer
	default:
		buffer := make([]byte, directBufferBytes+blockBytes)
		start := countPaddingBytes(buffer)
		return buffer[start : start+directBufferBytes : start+directBufferBytes]
	}
}

func releaseBuffer(buffer []byte) {
	select {
	case idleBuffers <- buffer:
	default:
	}
}
