package peer

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripIsKnownOnceConnected(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports round trip times")
	}
	sender, recipient := startPair(t)
	require.Zero(t, sender.GetRoundTrip(recipient.entry.Key, 0))
	sendUntilReceived(t, sender, recipient)
	require.Positive(t, sender.GetRoundTrip(recipient.entry.Key, 0))
	require.Positive(t, recipient.GetRoundTrip(sender.entry.Key, 0))
}

func TestPaddingDoublesUpToItsLimitOnDistantConnectionsOnly(t *testing.T) {
	near, distant, disabled := newConnection(nil), newConnection(nil), newConnection(nil)
	for range 1000 {
		near.continueWarmUp(warmUpRoundTrip-1, 100<<10)
		distant.continueWarmUp(warmUpRoundTrip, 100<<10)
		disabled.continueWarmUp(warmUpRoundTrip, 0)
	}
	require.Empty(t, near.controlFrames)
	require.Empty(t, disabled.controlFrames)
	require.Len(t, distant.controlFrames, 3)
	for _, expectedBytes := range []int{16 << 10, 32 << 10, 64 << 10} {
		require.Len(t, (<-distant.controlFrames).payload, expectedBytes)
	}
}

func TestPaddingIsDiscardedAndKeepsTheConnection(t *testing.T) {
	sender, recipient := startPair(t)
	sender.Send(recipient.entry.Key, 0, LaneConsensus, nil)
	<-recipient.messages
	owner := &sender.findRemote(route{recipient.entry.Key, 0}).control
	owner.mutex.Lock()
	original := owner.connection
	owner.mutex.Unlock()
	for original.paddingBytes == 0 {
		sender.mutex.Lock()
		original.continueWarmUp(warmUpRoundTrip, firstPaddingBytes)
		sender.mutex.Unlock()
	}
	original.sendFrame(frame{payload: []byte("next")})
	waitUntil(t, func() bool { return len(recipient.messages) > 0 })
	require.Equal(t, []byte("next"), (<-recipient.messages).payload)
}

func TestPaddingYieldsToRecentBulkTrafficWithTheSameNode(t *testing.T) {
	now, joiner, sibling := time.Now(), &remote{}, &remote{}
	connections := map[*connection]*link{
		{lastActiveAt: now}: {remote: joiner, bulk: true},
		{lastActiveAt: now}: {remote: sibling},
	}
	require.True(t, hasBulkTraffic(connections, joiner, now.Add(bulkIdleTime-1)))
	require.False(t, hasBulkTraffic(connections, joiner, now.Add(bulkIdleTime)))
	require.False(t, hasBulkTraffic(connections, sibling, now))
}
