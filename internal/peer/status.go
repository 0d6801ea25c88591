package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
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
	// OutdatedPeers names the peers that recently offered only an earlier wire format.
	OutdatedPeers []string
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
	status.DuplicateKeys, status.OutdatedPeers = t.listRecentPeers(t.duplicates), t.listRecentPeers(t.outdated)
	return status
}

// listRecentPeers returns the names of the peers whose last refusal is recent. The caller holds t.mutex.
func (t *Transport) listRecentPeers(refusalTimes map[protocol.PublicKey]time.Time) (names []string) {
	for key, refusalTime := range refusalTimes {
		if time.Since(refusalTime) < refusalRetention {
			names = append(names, t.describePeer(key))
		}
	}
	slices.Sort(names)
	return names
}
