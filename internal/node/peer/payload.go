package peer

import "sync"

// Payloads with snapshots or batches in this range of sizes reuse their memory.
// A restore would otherwise grow the heap by as much as it downloads.
const (
	minPooledPayloadBytes = 1 << 20
	maxPooledPayloadBytes = 6 << 20
)

var pooledPayloads = sync.Pool{New: func() any { return new([maxPooledPayloadBytes]byte) }}

func computePayloadCapacity(kind frameKind, size uint32) uint32 {
	if kind != frameKind(LaneSnapshots) && kind != frameKind(LaneBatches) || size < minPooledPayloadBytes {
		return size
	}
	return max(size, maxPooledPayloadBytes)
}

func allocatePayload(kind frameKind, size uint32) []byte {
	if computePayloadCapacity(kind, size) != maxPooledPayloadBytes {
		return make([]byte, size)
	}
	return pooledPayloads.Get().(*[maxPooledPayloadBytes]byte)[:size]
}

// ReleasePayload lets the transport reuse the memory of a received payload, to
// which the caller must hold no further reference. Calling it is optional.
func ReleasePayload(payload []byte) {
	if cap(payload) == maxPooledPayloadBytes {
		pooledPayloads.Put((*[maxPooledPayloadBytes]byte)(payload[:maxPooledPayloadBytes]))
	}
}
