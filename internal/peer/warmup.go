package peer

import (
	"math"
	"time"
)

// A new TCP connection sends 14 KB in its first round trip and doubles that in each
// further one, so a leader's first proposal of 400 KB would take five. A long
// connection that carries votes therefore opens its congestion and receive windows
// beforehand, with padding. See journal/three-regions.md.

const (
	// warmUpRoundTrip is the round trip time from which a connection sends padding.
	warmUpRoundTrip = 20 * time.Millisecond
	// firstPaddingBytes is about the initial congestion window.
	firstPaddingBytes = 16 << 10
	// paddingPartition is hosted by no node, so the receiver discards the frame.
	paddingPartition = math.MaxUint16
)

// sendPadding doubles the padding with each call, until it exceeds maxBytes. Each frame
// then fits the window that the previous one opened, and delays other messages little.
func (c *connection) sendPadding(maxBytes int) {
	if size := max(firstPaddingBytes, 2*c.paddingBytes); size <= min(maxBytes, MaxMessageBytes) {
		c.paddingBytes = size
		c.sendFrame(frame{frameKind(LaneReplica), paddingPartition, make([]byte, size)})
	}
}
