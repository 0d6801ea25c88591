package peer

import (
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// receiveBudget bounds the memory of the payloads that one key has announced and the Receiver has
// not accepted yet, over all its connections. Bulk lanes have their own share, so they delay no vote.
type receiveBudget struct {
	control, bulk *semaphore.Weighted
	// bulkBytes counts the bytes of the bulk payloads above maxUnbudgetedBytes, as they arrive.
	bulkBytes *atomic.Uint64
}

// CountBulkBytes returns how many bytes of large batch and snapshot payloads have arrived
// from peer, including those of payloads that are not complete.
func (t *Transport) CountBulkBytes(peer protocol.PublicKey) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if budget, exists := t.receiveBudgets[peer]; exists {
		return budget.bulkBytes.Load()
	}
	return 0
}

// getReceiveBudget returns the budget of key. The caller holds t.mutex.
func (t *Transport) getReceiveBudget(key protocol.PublicKey) receiveBudget {
	budget, exists := t.receiveBudgets[key]
	if !exists {
		budget = receiveBudget{semaphore.NewWeighted(MaxMessageBytes), semaphore.NewWeighted(MaxMessageBytes), new(atomic.Uint64)}
		t.receiveBudgets[key] = budget
	}
	return budget
}

func (b receiveBudget) selectShare(kind frameKind) *semaphore.Weighted {
	if kind.isBulk() {
		return b.bulk
	}
	return b.control
}

func (t *Transport) receiveFrames(c *connection, budget receiveBudget) error {
	for {
		if err := t.receiveFrame(c, budget); err != nil {
			return err
		}
	}
}

func (t *Transport) receiveFrame(c *connection, budget receiveBudget) error {
	received, size, err := readFrameHeader(c.stream, MaxMessageBytes)
	if err != nil {
		return err
	}
	var source io.Reader = c.stream
	if size > maxUnbudgetedBytes {
		share, capacity := budget.selectShare(received.kind), int64(computePayloadCapacity(received.kind, size))
		if err := share.Acquire(c.ctx, capacity); err != nil {
			return err
		}
		defer share.Release(capacity)
		reader := progressReader{connection: c}
		if share == budget.bulk {
			reader.receivedBytes = budget.bulkBytes
		}
		source = reader
	}
	received.payload = allocatePayload(received.kind, size)
	_, err = io.ReadFull(source, received.payload)
	c.payloadWaitTicks.Store(0)
	if err != nil {
		return err
	}
	c.isActive.Store(true)
	if received.kind >= LaneCount {
		return t.handleControlFrame(c, received)
	}
	if t.self.hostsPartition(received.partition) && !t.faults.IsPeerCut(c.peer.key) {
		t.counters[received.kind].received.add(1, len(received.payload))
		t.receiver.HandleMessage(c.peer.key, received.partition, Lane(received.kind), received.payload)
	}
	return nil
}

// progressReader lets maintenance find a connection that holds budget and receives nothing.
type progressReader struct {
	connection *connection
	// receivedBytes may be nil.
	receivedBytes *atomic.Uint64
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.connection.payloadWaitTicks.Store(1)
	byteCount, err := r.connection.stream.Read(buffer)
	if r.receivedBytes != nil {
		r.receivedBytes.Add(uint64(byteCount))
	}
	return byteCount, err
}

// isPayloadStalled counts one maintenance interval, and reports whether no byte of an
// announced payload has arrived for payloadStallTimeout.
func (c *connection) isPayloadStalled() bool {
	ticks := c.payloadWaitTicks.Load()
	return ticks > 0 && c.payloadWaitTicks.CompareAndSwap(ticks, ticks+1) && time.Duration(ticks)*maintenanceInterval > payloadStallTimeout
}
