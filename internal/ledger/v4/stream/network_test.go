package stream

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// network is partitions that share a committee and a clock, which each batch advances.
type network struct {
	t          testing.TB
	committee  *protocoltest.Committee
	verifier   *protocol.Verifier
	now        protocol.Timestamp
	epochStart protocol.Timestamp
	nodes      []*node
}

// node is one partition, with all messages that it has sent and consumed.
type node struct {
	*network
	set            *Set
	receiver       *Receiver
	update         Update
	tip            *protocol.Certificate
	peers          []v4.Peer
	congestion     v4.Congestion
	chains         []protocol.ChainID
	sent, consumed [][]v4.Message
}

func newNetwork(t testing.TB, partitionCount int) *network {
	n := &network{t: t, committee: protocoltest.NewCommittee(4, partitionCount), now: protocoltest.GenesisTime}
	n.verifier = n.committee.NewVerifier(t)
	for partition := range protocol.PartitionID(partitionCount) {
		parameters := &n.committee.Network.Parameters
		added := &node{
			network: n, tip: &protocol.Certificate{}, peers: make([]v4.Peer, partitionCount), chains: findChains(parameters, partition, 4),
			sent: make([][]v4.Message, partitionCount), consumed: make([][]v4.Message, partitionCount),
		}
		added.useSet(NewSet(parameters, partition))
		added.commit(&Selection{}, nil)
		n.nodes = append(n.nodes, added)
	}
	return n
}

func (n *node) useSet(set *Set) { n.set, n.receiver = set, NewReceiver(set, n.verifier) }

// restore returns a node that has rebuilt the state of n from the messages that keep accepts.
func (n *node) restore(keep func(*v4.Message) bool) *node {
	restored := &node{network: n.network, tip: n.tip, peers: slices.Clone(n.peers), congestion: n.congestion, chains: n.chains}
	rebuilder := startRebuild(n.t, n.set)
	for index := range n.sent {
		restored.sent = append(restored.sent, slices.Clone(n.sent[index]))
		restored.consumed = append(restored.consumed, slices.Clone(n.consumed[index]))
		for _, message := range n.sent[index] {
			if keep(&message) {
				rebuilder.AddMessages([]v4.Message{message})
			}
		}
	}
	restored.useSet(rebuilder.Finish())
	return restored
}

func keepAll(*v4.Message) bool { return true }

func (n *node) describeNext() *protocol.Header {
	return &protocol.Header{
		ProtocolVersion: protocol.Version4, Partition: n.set.partition, Height: n.tip.Header.Height + 1,
		Epoch: n.committee.Record.Epoch, EpochStart: n.epochStart, Timestamp: n.now + 1,
	}
}

func (n *node) getPosition() Position {
	return Position{Tip: &n.tip.Header, Peers: n.peers, Next: n.describeNext()}
}

func (n *node) selectInputs(maxMessages int) *Selection {
	return n.receiver.Select(maxMessages, n.getPosition())
}

func (n *node) execute(selection *Selection) {
	n.update.Reset(n.set)
	for index := range selection.Acks {
		require.NoError(n.t, n.update.ApplyAck(&selection.Acks[index]))
	}
	for _, arrival := range selection.Arrivals {
		require.NoError(n.t, n.update.ConsumeRange(arrival.Partition, listPointers(arrival.Messages)))
	}
}

// vote executes selection, and verifies evidence.
func (n *node) vote(selection *Selection, evidence []byte) ([]protocol.Hash, error) {
	n.execute(selection)
	return n.update.VerifyEvidence(n.verifier, &n.tip.Header, n.describeNext(), evidence)
}

// commit certifies a batch with the proven inputs of selection, which sends messages.
func (n *node) commit(selection *Selection, messages []v4.Message) {
	missing, err := n.vote(selection, selection.EncodeEvidence(0))
	require.NoError(n.t, err)
	require.Empty(n.t, missing)
	for _, message := range messages {
		destination := n.update.AppendMessage(&message)
		n.sent[destination] = append(n.sent[destination], message)
	}
	for _, ack := range selection.Acks {
		require.Greater(n.t, ack.Height, n.peers[ack.Partition].Height)
		n.peers[ack.Partition] = v4.Peer{Height: ack.Height, Congestion: ack.Congestion}
	}
	for _, arrival := range selection.Arrivals {
		n.consumed[arrival.Partition] = append(n.consumed[arrival.Partition], arrival.Messages...)
	}
	states, _ := n.update.Finish()
	header := n.describeNext()
	header.MessagesRoot, header.CongestionHash = v4.ComputeStreamsRoot(states), n.congestion.ComputeHash()
	n.set.Commit(&n.update)
	n.tip = n.committee.CertifyHeader(*header, protocol.PhaseCommit)
	n.now++
}

// pay commits a batch with count credits to destination. Their amounts differ from those of any other batch.
func (n *node) pay(destination *node, count int) {
	messages := makeCredits(n.chains, destination.chains[0], count)
	for index := range messages {
		messages[index].Amount += protocol.Amount(n.now)
	}
	n.commit(&Selection{}, messages)
}

func transmit[T any, P interface {
	codec.DecoderPointer[T]
	codec.Encoder
}](t testing.TB, value P) *T {
	decoded, err := codec.Decode[T, P](codec.Encode(value))
	require.NoError(t, err)
	return decoded
}

func (n *node) provide(destination *node, request Request) *Delivery {
	return transmit(n.t, n.set.BuildDelivery(n.tip, &n.congestion, destination.set.partition, transmit(n.t, &request)))
}

// receive answers the next request of n from source.
func (n *node) receive(source *node) error {
	_, err := n.receiver.AddDelivery(source.provide(n, n.receiver.BuildRequest(source.set.partition)), n.getPosition())
	return err
}

// consume receives from source, and commits up to maxMessages messages and the ack.
func (n *node) consume(source *node, maxMessages int) {
	require.NoError(n.t, n.receive(source))
	n.commit(n.selectInputs(maxMessages), nil)
}
