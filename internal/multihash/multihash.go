// Package multihash computes the SHA-256 digests of many messages. One digest is a chain of dependent
// instructions, which leaves most of the processor idle. So it hashes 16 messages of similar length in the lanes
// of AVX-512 registers, and the others two at a time with the SHA extensions.
//
// The package imports no other package of the product.
package multihash

import (
	"crypto/sha256"
	"unsafe"
)

const (
	blockBytes = sha256.BlockSize
	// minPaddingBytes covers the end marker and the 64-bit length.
	minPaddingBytes = 1 + 8
	// maxCallBytes bounds the time in assembly code, which the scheduler cannot preempt.
	maxCallBytes = 64 << 10
)

// ComputeDigests sets digests[i] to the digest of messages[i]. digests must be at least as long as messages,
// and must not overlap them.
func ComputeDigests[Digest ~[sha256.Size]byte](digests []Digest, messages [][]byte) {
	digests = digests[:len(messages)]
	plainDigests := unsafe.Slice((*[sha256.Size]byte)(unsafe.Pointer(unsafe.SliceData(digests))), len(digests))
	if canUseVectors && len(messages) >= minUsedLanes {
		hashInVectors(plainDigests, messages)
	} else {
		hashInPairs(plainDigests, messages)
	}
}
