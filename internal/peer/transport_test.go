package peer

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const testTimeout = 20 * time.Second

type receivedMessage struct {
	from    protocol.PublicKey
	lane    Lane
	payload []byte
}

type testNode struct {
	*Transport
	entry            Node
	messages         chan receivedMessage
	unreachableCount atomic.Int64
}

func (n *testNode) HandleMessage(from protocol.PublicKey, _ protocol.PartitionID, lane Lane, payload []byte) {
	select {
	case n.messages <- receivedMessage{from, lane, payload}:
	case <-n.ctx.Done():
	}
}

func (n *testNode) HandleUnreachable(protocol.PublicKey, protocol.PartitionID) {
	n.unreachableCount.Add(1)
}

// startNode starts a node of network, whose members are named 'a', 'b' and 'c'.
func startNode(t testing.TB, network string, name byte, partition protocol.PartitionID, configurers ...func(*Config)) *testNode {
	t.Helper()
	genesis := &protocol.Genesis{Name: network, Currency: "XTS", Parameters: protocol.DefaultParameters(), Committee: protocol.EpochRecord{
		GovernanceKeys: []protocol.PublicKey{{1}}, GovernanceThreshold: 1, RegistrarKey: protocol.PublicKey{1}, ProtocolVersion: 1,
	}}
	genesis.ManifestRoots = make([]merkle.Ref, genesis.PartitionCount)
	for _, member := range []byte("abc") {
		key := protocol.NewSigner([32]byte{member}).PublicKey()
		genesis.Committee.Members = append(genesis.Committee.Members, protocol.Member{Name: string(member), Key: key})
	}
	verifier, err := protocol.NewVerifier(genesis, protocol.Ed25519, nil)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := &testNode{messages: make(chan receivedMessage, 100), entry: Node{
		Info{Key: protocol.NewSigner([32]byte{name}).PublicKey(), Name: string(name)}, []protocol.PartitionID{partition}, listener.Addr().String(),
	}}
	config := Config{
		PrivateKey: [32]byte{name}, Partitions: node.entry.Partitions, Address: node.entry.Address, Verifier: verifier,
		Now: time.Now, Receiver: node, Faults: fault.NewInjector(0), Logger: slog.New(slog.DiscardHandler), Options: DefaultOptions(),
	}
	for _, configure := range configurers {
		configure(&config)
	}
	node.Transport, err = NewTransport(config)
	require.NoError(t, err)
	node.Start(listener)
	t.Cleanup(node.Close)
	return node
}

func startPair(t testing.TB) (first, second *testNode) {
	first, second = startNode(t, "test", 'a', 0), startNode(t, "test", 'b', 0)
	first.SetNodes([]Node{first.entry, second.entry})
	second.SetNodes([]Node{first.entry, second.entry})
	return first, second
}

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	require.Eventually(t, isDone, testTimeout, 5*time.Millisecond)
}

// sendUntilReceived repeats a message, as every user of the transport does.
func sendUntilReceived(t *testing.T, sender, recipient *testNode) {
	t.Helper()
	waitUntil(t, func() bool {
		sender.Send(recipient.entry.Key, recipient.entry.Partitions[0], LaneConsensus, nil)
		return len(recipient.messages) > 0 && (<-recipient.messages).from == sender.entry.Key
	})
}

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	sender, recipient := startPair(t)
	for _, lane := range []Lane{LaneConsensus, LaneSnapshots} {
		var payloads [][]byte
		for index := range 150 {
			payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, 20*index*index))
			sender.Send(recipient.entry.Key, 0, lane, payloads[index])
		}
		for _, payload := range payloads {
			require.Equal(t, receivedMessage{sender.entry.Key, lane, payload}, <-recipient.messages)
		}
	}
}

func TestOnlyBulkPayloadsCountAsBulkBytes(t *testing.T) {
	const payloadBytes = 1 << 20
	sender, recipient := startPair(t)
	for _, lane := range []Lane{LaneConsensus, LaneBatches, LaneSnapshots} {
		sender.Send(recipient.entry.Key, 0, lane, make([]byte, payloadBytes))
		<-recipient.messages
	}
	require.EqualValues(t, 2*payloadBytes, recipient.CountBulkBytes(sender.entry.Key))
	require.Zero(t, sender.CountBulkBytes(recipient.entry.Key))
}

func TestOwnKeyReachesTheNodeAndItsSibling(t *testing.T) {
	node, sibling := startNode(t, "test", 'a', 0), startNode(t, "test", 'a', 1)
	node.SetNodes([]Node{sibling.entry})
	sendUntilReceived(t, node, node)
	sendUntilReceived(t, node, sibling)
	require.Len(t, node.ListPeers(), 2)
}

func TestStoppedPeerIsReportedAndFoundAtItsNewAddress(t *testing.T) {
	observer, original := startPair(t)
	sendUntilReceived(t, observer, original)
	original.Close()
	waitUntil(t, func() bool { return observer.unreachableCount.Load() > 0 })

	moved := startNode(t, "test", 'b', 0)
	moved.SetNodes([]Node{observer.entry})
	sendUntilReceived(t, moved, observer)
	sendUntilReceived(t, observer, moved)
	require.Empty(t, observer.Status().DuplicateKeys)
}

func TestSecondLiveProcessIsRefusedUntilTheFirstStops(t *testing.T) {
	observer, original := startPair(t)
	sendUntilReceived(t, observer, original)
	duplicate := startNode(t, "test", 'b', 0)
	duplicate.SetNodes([]Node{observer.entry})
	duplicate.Send(observer.entry.Key, 0, LaneConsensus, nil)
	waitUntil(t, func() bool { return len(observer.Status().DuplicateKeys) > 0 })
	require.Equal(t, []string{"b"}, observer.Status().DuplicateKeys)
	require.Empty(t, observer.messages)
	waitUntil(t, func() bool { return len(duplicate.Status().DuplicateKeys) > 0 })

	observer.Send(original.entry.Key, 0, LaneReplica, nil)
	waitUntil(t, func() bool { return len(original.messages) > 0 && (<-original.messages).lane == LaneReplica })
	require.Empty(t, duplicate.messages)

	original.Close()
	sendUntilReceived(t, duplicate, observer)
	sendUntilReceived(t, observer, duplicate)
}

func TestUnresponsiveProcessIsReplacedByItsRestart(t *testing.T) {
	observer, original := startPair(t)
	socket, err := net.Dial("tcp", observer.entry.Address)
	require.NoError(t, err)
	// Nothing reads this connection, as after a power loss.
	unresponsive, err := original.performHandshake(socket, &newRemote(original.Transport, observer.self.endpoint).control)
	require.NoError(t, err)
	t.Cleanup(unresponsive.close)
	waitUntil(t, func() bool { return observer.Status().Connections == 1 })

	restarted := startNode(t, "test", 'b', 0)
	restarted.SetNodes([]Node{observer.entry})
	sendUntilReceived(t, restarted, observer)
	require.Empty(t, observer.Status().DuplicateKeys)
}

func TestPeerWithTheReleasedWireFormatIsNamed(t *testing.T) {
	upgraded := startNode(t, "test", 'a', 0)
	released := startNode(t, "test", 'b', 0).tlsConfig.Clone()
	released.NextProtos = []string{outdatedWireProtocol}
	stream, err := tls.Dial("tcp", upgraded.entry.Address, released)
	require.NoError(t, err)
	defer stream.Close()
	waitUntil(t, func() bool { return slices.Equal(upgraded.Status().OutdatedPeers, []string{"b"}) })
	require.Zero(t, upgraded.Status().Connections)
}

func TestConnectionUsesTheLowerWireVersionWhicheverSideDials(t *testing.T) {
	for name, test := range map[string]struct {
		dialerProtocols, listenerProtocols []string
		expected                           WireVersion
	}{
		"both current":      {nil, nil, WireVersion4},
		"previous dialer":   {[]string{previousWireProtocol, outdatedWireProtocol}, nil, WireVersion3},
		"previous listener": {nil, []string{previousWireProtocol, outdatedWireProtocol}, WireVersion3},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, listener := startNode(t, "test", 'a', 0), startNode(t, "test", 'b', 0)
			if test.dialerProtocols != nil {
				dialer.tlsConfig.NextProtos = test.dialerProtocols
			}
			if test.listenerProtocols != nil {
				listener.tlsConfig.NextProtos = test.listenerProtocols
			}
			require.Zero(t, dialer.GetWireVersion(listener.entry.Key, 0))

			dialer.SetNodes([]Node{listener.entry})
			sendUntilReceived(t, dialer, listener)

			waitUntil(t, func() bool {
				return dialer.GetWireVersion(listener.entry.Key, 0) == test.expected && listener.GetWireVersion(dialer.entry.Key, 0) == test.expected
			})
		})
	}
}

func TestClockOffsetsOfConnectedPeersAreMeasured(t *testing.T) {
	observer := startNode(t, "test", 'a', 0)
	ahead := startNode(t, "test", 'b', 0, func(config *Config) { config.Now = func() time.Time { return time.Now().Add(time.Hour) } })
	ahead.SetNodes([]Node{observer.entry})
	sendUntilReceived(t, ahead, observer)
	offsets := observer.MeasureClockOffsets(t.Context(), func(Process) bool { return true })
	require.Len(t, offsets, 1)
	require.InDelta(t, time.Hour, offsets[Process{ahead.entry.Key, ahead.self.incarnation}], float64(testTimeout))
}

func TestClockWithoutAQuorumIsNotOfferedForAdoption(t *testing.T) {
	for _, isAgreed := range []bool{false, true} {
		observer := startNode(t, "test", 'a', 0)
		behind := startNode(t, "test", 'b', 0, func(config *Config) {
			config.Now, config.IsClockAgreed = func() time.Time { return time.Now().Add(-time.Hour) }, func() bool { return isAgreed }
		})
		behind.SetNodes([]Node{observer.entry})
		sendUntilReceived(t, behind, observer)
		offset, isMeasured := observer.MeasureAgreedClockOffsets(t.Context(), func(Process) bool { return true })[Process{behind.entry.Key, behind.self.incarnation}]
		require.Equal(t, isAgreed, isMeasured)
		require.Equal(t, isAgreed, offset < 0)
	}
}

// Without IsClockAgreed, a node answers every ping with its time.
func TestClockWithoutAnAgreementCheckIsNotOfferedForAdoption(t *testing.T) {
	observer, other := startPair(t)
	sendUntilReceived(t, other, observer)
	isSelected := func(Process) bool { return true }
	require.Len(t, observer.MeasureClockOffsets(t.Context(), isSelected), 1)
	require.Empty(t, observer.MeasureAgreedClockOffsets(t.Context(), isSelected))
}

func TestNodeWithOneAddressLearnsTheOthers(t *testing.T) {
	known, unknown := startPair(t)
	joiner := startNode(t, "test", 'c', 0)
	joiner.SetNodes([]Node{known.entry})
	sendUntilReceived(t, joiner, known)
	sendUntilReceived(t, joiner, unknown)
}

func TestHandshakeRefusesTheWrongPeer(t *testing.T) {
	for name, test := range map[string]struct {
		network string
		name    byte
	}{"unknown key": {"test", 'z'}, "other network": {"other", 'b'}} {
		t.Run(name, func(t *testing.T) {
			listener, dialer := startNode(t, "test", 'a', 0), startNode(t, test.network, test.name, 0)
			dialer.SetNodes([]Node{listener.entry})
			dialer.Send(listener.entry.Key, 0, LaneConsensus, nil)
			waitUntil(t, func() bool { return listener.Status().HandshakeFailures > 0 })
			require.Empty(t, listener.messages)
		})
	}
	t.Run("another member at the address", func(t *testing.T) {
		dialer, expected := startPair(t)
		actual := startNode(t, "test", 'c', 0)
		dialer.SetNodes([]Node{{expected.entry.Info, expected.entry.Partitions, actual.entry.Address}})
		dialer.Send(expected.entry.Key, 0, LaneConsensus, nil)
		waitUntil(t, func() bool { return dialer.Status().DialFailures > 0 })
		require.Empty(t, actual.messages)
	})
}

func TestQueueToABlockedPeerIsBounded(t *testing.T) {
	sender, recipient := startPair(t)
	payload := make([]byte, 64<<10)
	for range 10_000 {
		sender.Send(recipient.entry.Key, 0, LaneSnapshots, payload)
	}
	require.Greater(t, sender.Status().Lanes[LaneSnapshots].DroppedMessages, uint64(8000))
}

func FuzzDecodeFrame(f *testing.F) {
	payload := codec.Encode(&hello{endpoint: endpoint{partitions: []protocol.PartitionID{1}, address: "host:1"}})
	f.Add(append([]byte{0, 0, 0, byte(len(payload)), 0, 0, byte(kindHello)}, payload...))
	f.Fuzz(func(t *testing.T, data []byte) {
		received, err := readFrame(bytes.NewReader(data), maxHelloBytes)
		if err != nil {
			return
		}
		if decoded, err := codec.Decode[hello](received.payload); err == nil {
			require.Equal(t, received.payload, codec.Encode(decoded))
		}
		if decoded, err := codec.Decode[addressList](received.payload); err == nil {
			require.Equal(t, received.payload, codec.Encode(decoded))
		}
	})
}

func BenchmarkSend(b *testing.B) {
	for name, size := range map[string]int{"vote": 128, "chunk": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			sender, recipient := startPair(b)
			payload := make([]byte, size)
			for range 16 {
				sender.Send(recipient.entry.Key, 0, LaneSnapshots, payload)
			}
			b.SetBytes(int64(size))
			for b.Loop() {
				sender.Send(recipient.entry.Key, 0, LaneSnapshots, payload)
				<-recipient.messages
			}
		})
	}
}
