package peer

import (
	"encoding/binary"
	"net"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func measureLiveHeap() int64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func TestFrameHeadersOfOneMemberDoNotFillTheHeap(t *testing.T) {
	const connectionCount, maxGrowthBytes = 52, 96 << 20
	recipient, sender := startPair(t)
	initialBytes := measureLiveHeap()
	dialed := &newRemote(sender.Transport, recipient.self.endpoint).bulk
	for index := range connectionCount {
		socket, err := net.Dial("tcp", recipient.entry.Address)
		require.NoError(t, err)
		established, err := sender.performHandshake(socket, dialed)
		require.NoError(t, err)
		t.Cleanup(established.close)
		_, err = established.stream.Write(append(binary.BigEndian.AppendUint32(nil, MaxMessageBytes), 0, 0, byte(index%LaneCount)))
		require.NoError(t, err)
	}
	require.Never(t, func() bool { return measureLiveHeap()-initialBytes > maxGrowthBytes }, time.Second, 200*time.Millisecond)

	other := startNode(t, "test", 'c', 0)
	other.SetNodes([]Node{recipient.entry})
	other.Send(recipient.entry.Key, 0, LaneConsensus, make([]byte, MaxMessageBytes))
	require.Len(t, (<-recipient.messages).payload, MaxMessageBytes)
}
