package peer

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func newNumberedPayload(number, size int) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, size), uint32(number))
}

// startConnectedPair returns two nodes, and the connection on which the first sends votes.
func startConnectedPair(t *testing.T) (sender, recipient *testNode, control *connection) {
	sender, recipient = startPair(t)
	sender.Send(recipient.entry.Key, 0, LaneConsensus, nil)
	<-recipient.messages
	selected := &sender.findRemote(route{recipient.entry.Key, 0}).control
	selected.mutex.Lock()
	defer selected.mutex.Unlock()
	return sender, recipient, selected.connection
}

func TestDirectAndQueuedMessagesKeepTheirOrder(t *testing.T) {
	sender, recipient, _ := startConnectedPair(t)
	for first := 0; first < 2000; first += 10 {
		var payloads [][]byte
		for number := first; number < first+10; number++ {
			payloads = append(payloads, newNumberedPayload(number, number%7*maxDirectBytes/5))
			if number%13 == 0 {
				sender.Send(recipient.entry.Key, 0, LaneConsensus, payloads[number-first])
			} else {
				sender.SendDirectly(recipient.entry.Key, 0, payloads[number-first])
			}
		}
		for _, payload := range payloads {
			require.Equal(t, receivedMessage{sender.entry.Key, LaneConsensus, payload}, <-recipient.messages)
		}
	}
}

func TestDirectSendNeitherBlocksNorLosesDataOnAFullSocket(t *testing.T) {
	sender, recipient, control := startConnectedPair(t)
	selected := &sender.findRemote(route{recipient.entry.Key, 0}).control
	// The recipient stops reading once its channel is full. The writer keeps writeMutex while it waits for the socket.
	const payloadBytes = maxDirectBytes - 4
	sentCount := 0
	waitUntil(t, func() bool {
		for selected.writeDirectly(frame{payload: newNumberedPayload(sentCount, payloadBytes)}) {
			sentCount++
		}
		return sentCount > cap(recipient.messages)
	})
	for range 1000 {
		sender.SendDirectly(recipient.entry.Key, 0, newNumberedPayload(sentCount, payloadBytes))
		sentCount++
	}
	for number := range sentCount {
		require.Equal(t, newNumberedPayload(number, payloadBytes), (<-recipient.messages).payload)
	}
	require.NoError(t, control.ctx.Err())
}

// A peer that requests key updates and reads nothing must not make the reader block, which holds the TLS lock of direct writes.
func TestWritesOutsideABatchAreBoundedAndPrecedeTheNext(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	socket, requestCount := &batchingSocket{Conn: near}, 0
	socket.stopBlocking(func() { requestCount++ })
	early := newNumberedPayload(1, maxUnsentBytes-4)
	_, err := socket.Write(early)
	require.NoError(t, err)
	require.Equal(t, 1, requestCount)
	_, err = socket.Write([]byte{0})
	require.ErrorContains(t, err, "wait for the socket")

	go func() {
		defer near.Close()
		socket.beginBatch()
		_, _ = socket.Write([]byte{2})
		_ = socket.endBatch()
	}()
	received, err := io.ReadAll(far)
	require.NoError(t, err)
	require.Equal(t, append(early, 2), received)
}
