package peer

import (
	"slices"
	"sync"
)

// Payloads with snapshots or batches reuse their memory from minPooledPayloadBytes on. A restore
// would otherwise allocate as much as it downloads, on the joiner and on its sources.
const minPooledPayloadBytes = 256 << 10

// pooledCapacities are odd, so that no slice that append has grown has one of them.
var pooledCapacities = [...]int{1<<19 - 1, 5<<18 - 1, 5<<19 - 1, 9<<19 - 1, 7<<20 - 1}

// payloadPool holds a *[]byte for each idle buffer, by the index of its capacity.
type payloadPool [len(pooledCapacities)]sync.Pool

// The pools are separate, because a simulated network passes a sent payload to receivers, even twice.
var receivedPayloads, sentPayloads payloadPool

// findPooledCapacity returns the index of the capacity for size bytes, unless that size is not pooled.
func findPooledCapacity(size int) (index int, found bool) {
	index, _ = slices.BinarySearch(pooledCapacities[:], size)
	return index, size >= minPooledPayloadBytes && index < len(pooledCapacities)
}

// allocateBuffer returns size bytes of arbitrary content.
func (p *payloadPool) allocateBuffer(size int) []byte {
	index, found := findPooledCapacity(size)
	if !found {
		return make([]byte, size)
	}
	if buffer, isIdle := p[index].Get().(*[]byte); isIdle {
		return (*buffer)[:size]
	}
	return make([]byte, size, pooledCapacities[index])
}

func (p *payloadPool) releaseBuffer(buffer []byte) {
	if index := slices.Index(pooledCapacities[:], cap(buffer)); index >= 0 {
		p[index].Put(new(buffer))
	}
}

func (k frameKind) isBulk() bool { return k < LaneCount && Lane(k).IsBulk() }

// computePayloadCapacity returns the memory that allocatePayload takes.
func computePayloadCapacity(kind frameKind, size uint32) int {
	if index, found := findPooledCapacity(int(size)); found && kind.isBulk() {
		return pooledCapacities[index]
	}
	return int(size)
}

func allocatePayload(kind frameKind, size uint32) []byte {
	if kind.isBulk() {
		return receivedPayloads.allocateBuffer(int(size))
	}
	return make([]byte, size)
}

// ReleasePayload lets the transport reuse the memory of a received payload, to
// which the caller must hold no further reference. Calling it is optional.
func ReleasePayload(payload []byte) { receivedPayloads.releaseBuffer(payload) }

// NewSnapshotPayload returns an empty buffer for one message on LaneSnapshots. The transport reuses its
// memory after writing it, so the caller must send it at most once, and not read it afterwards.
func NewSnapshotPayload(capacity int) []byte { return sentPayloads.allocateBuffer(capacity)[:0] }

func releaseWrittenPayloads(frames []frame) {
	for _, written := range frames {
		if written.kind == frameKind(LaneSnapshots) {
			sentPayloads.releaseBuffer(written.payload)
		}
	}
}
