package peer

import (
	"math"
	"math/rand/v2"
	"time"
)

// A new TCP connection sends 14 KB in its first round trip and doubles that in each
// further one, so a leader's first proposal of 400 KB would take five. A connection
// to a distant voter therefore opens its congestion and receive windows
// beforehand, with padding. See docs/internals/transport.md#distance.

const (
	// warmUpRoundTrip is the round trip time from which a connection sends padding.
	warmUpRoundTrip = 20 * time.Millisecond
	// firstPaddingBytes is about the initial congestion window.
	firstPaddingBytes = 16 << 10
	// callsPerPadding spreads the padding of different connections over time. If they
	// competed for a link, BBR would pace later proposals at the share that each had.
	callsPerPadding = 3
	// bulkIdleTime is how long padding yields to bulk traffic. It exceeds the period at which a joiner polls all its peers.
	bulkIdleTime = 3 * time.Second
	// congestedLossCount lost segments end the padding: the link is probably full, and more would displace votes.
	congestedLossCount = 3
	// paddingPartition is hosted by no node, so the receiver discards the frame.
	paddingPartition = math.MaxUint16
)

// continueWarmUp may send twice the previous padding, up to maxBytes. Each frame then
// fits the window that the previous one opened, and delays other messages little.
func (c *connection) continueWarmUp(roundTrip time.Duration, maxBytes int) {
	size := max(firstPaddingBytes, 2*c.paddingBytes)
	if roundTrip >= warmUpRoundTrip && size <= min(maxBytes, MaxMessageBytes) && rand.IntN(callsPerPadding) == 0 {
		c.paddingBytes = size
		c.sendFrame(frame{frameKind(LaneReplica), paddingPartition, make([]byte, size)})
	}
}

// hasBulkTraffic reports whether connections has one to destination that has recently carried
// batches or snapshots. The caller holds Transport.mutex.
func hasBulkTraffic(connections map[*connection]*link, destination *remote, now time.Time) bool {
	for c, owner := range connections {
		if owner.bulk && owner.remote == destination && now.Sub(c.lastActiveAt) < bulkIdleTime {
			return true
		}
	}
	return false
}
