package multihash

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// queuedBytes is the size at which a Queue hashes its messages, which are then still in the CPU cache.
const queuedBytes = 32 << 10

// Queue hashes messages that its caller encodes one at a time. The zero Queue is empty.
type Queue[Digest ~[sha256.Size]byte] struct {
	digests []Digest
	pending *pendingMessages
}

type pendingMessages struct {
	messages [][]byte
	// usedBytes is the total size of messages. Each is in memory, unless it did not fit.
	usedBytes int
	memory    [2 * queuedBytes]byte
}

var pendingPool = sync.Pool{New: func() any { return new(pendingMessages) }}

// NewQueue returns a Queue that appends to digests.
func NewQueue[Digest ~[sha256.Size]byte](digests []Digest) Queue[Digest] {
	return Queue[Digest]{digests: digests}
}

// StartMessage returns an empty buffer. The caller appends a message to it and passes the result to AddMessage.
func (q *Queue[Digest]) StartMessage() []byte {
	if q.pending == nil {
		q.pending = pendingPool.Get().(*pendingMessages)
	}
	return q.pending.memory[q.pending.usedBytes:][:0]
}

// AddMessage queues message, which the last result of StartMessage has become.
func (q *Queue[Digest]) AddMessage(message []byte) {
	q.pending.messages = append(q.pending.messages, message)
	q.pending.usedBytes += len(message)
	if q.pending.usedBytes >= queuedBytes {
		q.hashPending()
	}
}

// Finish returns the digests in the order of their messages, and leaves q zero.
func (q *Queue[Digest]) Finish() []Digest {
	if q.pending != nil {
		q.hashPending()
		pendingPool.Put(q.pending)
	}
	digests := q.digests
	*q = Queue[Digest]{}
	return digests
}

func (q *Queue[Digest]) hashPending() {
	messages, start := q.pending.messages, len(q.digests)
	q.digests = slices.Grow(q.digests, len(messages))[:start+len(messages)]
	ComputeDigests(q.digests[start:], messages)
	clear(messages)
	q.pending.messages, q.pending.usedBytes = messages[:0], 0
}
