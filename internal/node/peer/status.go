package peer

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"
)

// Status is a snapshot of a Transport.
type Status struct {
	Connections int
	// DialFailures and HandshakeFailures count failed outbound and inbound connections.
	DialFailures      uint64
	HandshakeFailures uint64
	Lanes             [LaneCount]LaneStatus
	// DuplicateKeys names the peers that recently had two live processes for one partition.
	DuplicateKeys []string
}

// LaneStatus counts the messages and payload bytes that one lane exchanged with other nodes.
type LaneStatus struct {
	SentMessages, SentBytes         uint64
	ReceivedMessages, ReceivedBytes uint64
	// DroppedMessages had no route, a full queue or no connection.
	DroppedMessages uint64
}

type trafficCounter struct{ messages, bytes atomic.Uint64 }

func (c *trafficCounter) add(messageCount, byteCount int) {
	c.messages.Add(uint64(messageCount))
	c.bytes.Add(uint64(byteCount))
}

type laneCounters struct {
	sent, received trafficCounter
	dropped        atomic.Uint64
}

// Status returns the transport's counters.
func (t *Transport) Status() Status {
	status := Status{DialFailures: t.dialFailures.Load(), HandshakeFailures: t.handshakeFailures.Load()}
	for lane := range t.counters {
		counters := &t.counters[lane]
		status.Lanes[lane] = LaneStatus{
			SentMessages: counters.sent.messages.Load(), SentBytes: counters.sent.bytes.Load(),
			ReceivedMessages: counters.received.messages.Load(), ReceivedBytes: counters.received.bytes.Load(),
			DroppedMessages: counters.dropped.Load(),
		}
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, connections := range t.connections {
		status.Connections += len(connections)
	}
	for key, detectedAt := range t.duplicates {
		if time.Since(detectedAt) < duplicateRetention {
			status.DuplicateKeys = append(status.DuplicateKeys, t.describePeer(key))
		}
	}
	slices.Sort(status.DuplicateKeys)
	return status
}

// listConflictingConnections returns the connections to other processes that have
// the key of c's peer and one of its partitions. The caller holds t.mutex.
func (t *Transport) listConflictingConnections(c *connection) (conflicting []*connection) {
	for other := range t.connections[c.peer.key] {
		if other.peer.incarnation != c.peer.incarnation && other.peer.sharesPartition(&c.peer.endpoint) {
			conflicting = append(conflicting, other)
		}
	}
	return conflicting
}

// pingIfConflicting tests whether c's peer is alive. After an ordinary restart,
// the ping only makes the stale connection fail. The caller holds t.mutex.
func (t *Transport) pingIfConflicting(c *connection) {
	if len(t.listConflictingConnections(c)) > 0 {
		c.sendControlFrame(kindPing, binary.BigEndian.AppendUint64(nil, uint64(time.Since(c.establishedAt))))
	}
}

// handlePong reports a duplicate key only if each of two processes has answered
// a ping that was sent after the other had connected, which no restart can cause.
func (t *Transport) handlePong(c *connection, payload []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.aliveAfter = c.establishedAt.Add(time.Duration(binary.BigEndian.Uint64(payload)))
	for _, other := range t.listConflictingConnections(c) {
		if !c.aliveAfter.After(other.establishedAt) || !other.aliveAfter.After(c.establishedAt) {
			continue
		}
		if time.Since(t.duplicates[c.peer.key]) > failureLogInterval {
			t.logger.Error("duplicate key: two live processes use the key of one validator", "peer", t.describePeer(c.peer.key),
				"first", other.socket.RemoteAddr(), "second", c.socket.RemoteAddr())
		}
		t.duplicates[c.peer.key] = time.Now()
	}
}
