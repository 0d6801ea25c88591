//go:build !linux

package peer

import (
	"net"
	"time"
)

// setAckTimeout leaves the system's retransmission timeout in effect.
func setAckTimeout(net.Conn, time.Duration) error { return nil }

// readRoundTrip returns 0, which means unknown.
func readRoundTrip(net.Conn) (time.Duration, error) { return 0, nil }

// countLostSegments returns 0, which means unknown.
func countLostSegments(net.Conn) int { return 0 }
