package voterbench

import (
	"context"
	"crypto/rand"
	"log/slog"
	"math"
	"net"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// maxQueuedMessages bounds the messages of one partition from the real node that wait to be handled.
const maxQueuedMessages = 4096

// envelope is a message between two members.
type envelope struct {
	from, to protocol.PublicKey
	lane     peer.Lane
	payload  []byte
	// arrivalTime is when the transport received the message, or the one that caused it. The
	// partitions handle their messages with different delays, so only these times are in causal order.
	arrivalTime time.Time
}

// stubCommittee connects every member but one, each through its own transport, to the real node of that one.
type stubCommittee struct {
	genesis    *protocol.Genesis
	verifier   *protocol.Verifier
	realNode   localnet.Node
	signers    []protocol.Signer
	transports map[protocol.PublicKey]*peer.Transport
	// inboxes has the messages from the real node, by partition.
	inboxes []chan envelope
}

// openStubCommittee reports now as the members' clock. The caller must end ctx and then call Close.
func openStubCommittee(ctx context.Context, network *localnet.Network, realIndex int, now func() time.Time) (*stubCommittee, error) {
	directory, err := netdir.Open(network.Path)
	if err != nil {
		return nil, err
	}
	c := &stubCommittee{genesis: directory.Genesis, realNode: network.ListValidatorNodes(realIndex)[0], transports: map[protocol.PublicKey]*peer.Transport{}}
	if c.verifier, err = protocol.NewVerifier(c.genesis, uncheckedScheme{}, nil); err != nil {
		return nil, err
	}
	c.verifier.Network().MaxClockSkew = math.MaxInt64 / 2 // The machines run on virtual time.
	for range c.genesis.PartitionCount {
		c.inboxes = append(c.inboxes, make(chan envelope, maxQueuedMessages))
	}
	for _, node := range network.ListNodes() {
		if node.Key == c.realNode.Key {
			continue
		}
		if err := c.openTransport(ctx, node, now); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

func (c *stubCommittee) openTransport(ctx context.Context, node localnet.Node, now func() time.Time) error {
	key, err := netdir.ReadKeyFile(node.GetPath(testnet.KeyFile))
	if err != nil {
		return err
	}
	transport, err := peer.NewTransport(peer.Config{
		PrivateKey: key, Partitions: node.Partitions, Address: node.Addresses.Peer, Verifier: c.verifier, Now: now,
		Receiver: stubReceiver{node.Key, c.inboxes, ctx.Done()}, Logger: slog.New(slog.DiscardHandler), Options: peer.DefaultOptions(),
	})
	if err != nil {
		return err
	}
	c.transports[node.Key], c.signers = transport, append(c.signers, key.NewSigner())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", node.Addresses.Peer)
	if err != nil {
		return err
	}
	transport.SetNodes([]peer.Node{{
		Info: peer.Info{Key: c.realNode.Key, Name: c.realNode.Name}, Partitions: c.realNode.Partitions, Address: c.realNode.Addresses.Peer,
	}})
	transport.Start(listener)
	return nil
}

func (c *stubCommittee) Close() {
	for _, transport := range c.transports {
		transport.Close()
	}
}

// newMachines returns a consensus machine at genesis for each stub member.
func (c *stubCommittee) newMachines(partition protocol.PartitionID, now time.Time) (map[protocol.PublicKey]*consensus.Machine, error) {
	machines := map[protocol.PublicKey]*consensus.Machine{}
	for _, signer := range c.signers {
		config := consensus.Config{
			Partition: partition, Signer: signer, Verifier: c.verifier, LaunchDeadline: c.genesis.LaunchDeadline,
			Timing: consensus.DefaultTiming(), Proposals: consensus.DefaultProposalOptions(),
			ListArchives:          func() []protocol.PublicKey { return nil },
			HasCurrentWireVersion: func(protocol.PublicKey) bool { return true },
		}
		_, _ = rand.Read(config.Nonce[:]) // crypto/rand.Read never returns an error.
		machine, err := consensus.New(config, consensus.Recovered{Tip: c.genesis.Certificate(partition), Empty: true}, now)
		if err != nil {
			return nil, err
		}
		machines[signer.PublicKey()] = machine
	}
	return machines, nil
}

// stubReceiver queues what one stub member receives.
type stubReceiver struct {
	key     protocol.PublicKey
	inboxes []chan envelope
	done    <-chan struct{}
}

func (r stubReceiver) HandleMessage(from protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	select {
	case r.inboxes[partition] <- envelope{from, r.key, lane, payload, time.Now()}:
	case <-r.done:
	}
}

func (stubReceiver) HandleUnreachable(protocol.PublicKey, protocol.PartitionID) {}

// uncheckedScheme saves the stub members the verification of each other's votes.
type uncheckedScheme struct{}

func (uncheckedScheme) Verify(protocol.PublicKey, protocol.Hash, protocol.Signature) bool {
	return true
}

func (uncheckedScheme) VerifyBatch([]protocol.SignatureCheck) (bool, []bool) { return true, nil }
