package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// nameServer answers every IPv4 query with 127.0.0.1, after delay.
type nameServer struct {
	socket   net.PacketConn
	delay    time.Duration
	isSilent atomic.Bool
}

// startNameServer makes the process resolve host names on loopback until the test ends. The test must not be parallel.
func startNameServer(t *testing.T, delay time.Duration) *nameServer {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	server, original := &nameServer{socket: socket, delay: delay}, net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.DialUDP("udp", nil, socket.LocalAddr().(*net.UDPAddr))
	}}
	t.Cleanup(func() {
		net.DefaultResolver = original
		require.NoError(t, socket.Close())
	})
	go server.serveQueries()
	return server
}

func (s *nameServer) serveQueries() {
	const headerBytes, typeA = 12, 1
	for {
		query := make([]byte, 1500)
		_, client, err := s.socket.ReadFrom(query)
		if err != nil {
			return
		}
		nameEnd := headerBytes + bytes.IndexByte(query[headerBytes:], 0) + 1
		response := query[:nameEnd+4]                                  // The ID and the question.
		copy(response[2:], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}) // An authoritative response without records.
		if binary.BigEndian.Uint16(query[nameEnd:]) == typeA {
			response[7] = 1
			response = append(response, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 5, 0, 4, 127, 0, 0, 1)
		}
		if !s.isSilent.Load() {
			time.AfterFunc(s.delay, func() { _, _ = s.socket.WriteTo(response, client) }) // The test may have closed the socket.
		}
	}
}

// startNamedPair is startPair with host names instead of IP addresses.
func startNamedPair(t *testing.T, dialTimeout time.Duration) (first, second *testNode) {
	replaceHost := func(address string) string { return strings.Replace(address, "127.0.0.1", "validator.cairn.test.", 1) }
	configure := func(config *Config) {
		config.Address = replaceHost(config.Address)
		config.Options.DialTimeout = dialTimeout
	}
	first, second = startNode(t, "test", 'a', 0, configure), startNode(t, "test", 'b', 0, configure)
	first.entry.Address = replaceHost(first.entry.Address)
	second.entry.Address = replaceHost(second.entry.Address)
	first.SetNodes([]Node{first.entry, second.entry})
	second.SetNodes([]Node{first.entry, second.entry})
	return first, second
}

func TestLookupMayTakeLongerThanTheDialTimeout(t *testing.T) {
	const dialTimeout = 300 * time.Millisecond
	startNameServer(t, 2*dialTimeout)
	first, second := startNamedPair(t, dialTimeout)
	sendUntilReceived(t, first, second)
}

func TestPeerIsDialedWhileNoNameServerAnswers(t *testing.T) {
	server := startNameServer(t, 0)
	first, second := startNamedPair(t, time.Second)
	sendUntilReceived(t, first, second)
	server.isSilent.Store(true)

	// The second node has looked nothing up, and needs a new connection for this lane.
	waitUntil(t, func() bool {
		second.Send(first.entry.Key, 0, LaneSnapshots, nil)
		return len(first.messages) > 0
	})
}
