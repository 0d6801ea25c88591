package streaming

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/sources"
)

const (
	memberCount, partitionCount = 4, 3
	batchInterval, batchLimit   = 50 * time.Millisecond, 1024
)

// cluster is a Service for each member and partition, on simulated loops. In place of consensus, a
// leader's batch commits on all running nodes at once, after each has verified its evidence.
type cluster struct {
	t          *testing.T
	scheduler  *eventloop.Scheduler
	random     *rand.Rand
	committee  *protocoltest.Committee
	partitions [partitionCount]*partition
	// shouldDrop, if set, decides the loss of each payload.
	shouldDrop   func(from, to *testNode, payload []byte) bool
	payloadCount int
}

type partition struct {
	*cluster
	id     protocol.PartitionID
	chains []protocol.ChainID
	nodes  [memberCount]*testNode
	leader int
	// pending holds the messages that the next batch sends. sent and consumed are indexed by the other partition.
	pending        []v4.Message
	sent, consumed [partitionCount][]v4.Message
	// payrolls holds a block for each input with several of the pending messages.
	payrolls []v4.Block
	isHalted bool
	// batchGap, if set, replaces batchInterval.
	batchGap time.Duration
	// data is the reference of each new credit.
	data []byte
	// The faults of a leader.
	changeSelection func(*stream.Selection)
	isTimeFrozen    bool
	// shouldPark and chooseTakes, if set, decide what enters and leaves the inbox.
	shouldPark  func(*v4.Message) bool
	chooseTakes func(*inbox.Inbox, *stream.Selection) []v4.Message
	// isStopped and hasSubscribers describe every chain.
	isStopped, hasSubscribers bool
}

type testNode struct {
	*partition
	member   int
	loop     *eventloop.VirtualLoop
	verifier *protocol.Verifier
	registry *sources.Registry
	service  *Service
	streams  *stream.Set
	inbox    *inbox.Inbox
	peers    []v4.Peer
	tip      *protocol.Certificate
	isDown   bool
	log      bytes.Buffer
	// delay is how much later than the others the node applies a batch. It then does not vote.
	delay time.Duration
}

// testBatch is the content of a batch, and the part of engine.Body that a Service uses.
type testBatch struct {
	engine.Body
	selection *stream.Selection
	sent      []v4.Message
	// delivered holds the arrivals that are not parked.
	delivered, parked, taken []v4.Message
	payrolls                 []v4.Block
}

func (b *testBatch) UnwrapVersion4() *v4.Batch {
	batch := &v4.Batch{Body: v4.Body{Acks: b.selection.Acks, Parked: b.parked, Blocks: slices.Clone(b.payrolls)}}
	for _, message := range slices.Concat(b.taken, b.delivered) {
		index := slices.IndexFunc(batch.Blocks, func(block v4.Block) bool { return block.Chain == message.Recipient })
		if index < 0 {
			index, batch.Blocks = len(batch.Blocks), append(batch.Blocks, v4.Block{Chain: message.Recipient})
		}
		batch.Blocks[index].Consumed = append(batch.Blocks[index].Consumed, v4.Consumed{Message: message, Action: v4.ActionAccept})
	}
	return batch
}

func newCluster(t *testing.T, seed uint64) *cluster {
	c := &cluster{
		t: t, scheduler: eventloop.NewScheduler(seed, protocoltest.GenesisTime.Time()), random: rand.New(rand.NewPCG(seed, 6)),
		committee: protocoltest.NewCommittee(memberCount, partitionCount),
	}
	for id := range protocol.PartitionID(partitionCount) {
		p := &partition{cluster: c, id: id, leader: int(id)}
		c.partitions[id] = p
		for chain := protocol.ChainID(0); len(p.chains) < 600; chain++ {
			if c.committee.Network.PartitionOf(chain) == id {
				p.chains = append(p.chains, chain)
			}
		}
		for member := range p.nodes {
			parked, err := inbox.Open(&c.committee.Network.Parameters, merkle.Ref{}, nil)
			require.NoError(t, err)
			p.nodes[member] = &testNode{
				partition: p, member: member, streams: stream.NewSet(&c.committee.Network.Parameters, id), inbox: parked,
				peers: make([]v4.Peer, partitionCount), tip: &protocol.Certificate{Header: protocol.Header{Partition: id}},
			}
			p.nodes[member].start()
		}
		c.scheduler.Schedule(time.Duration(id+1)*batchInterval/partitionCount, p.runBatch)
	}
	return c
}

func (c *cluster) getKey(member int) protocol.PublicKey {
	return c.committee.Record.Members[member].Key
}

// start replaces the node's process. Its state stays.
func (n *testNode) start() {
	if n.loop != nil {
		n.loop.Stop()
	}
	n.loop, n.verifier = n.scheduler.NewLoop(), n.committee.NewVerifier(n.t)
	n.registry = sources.NewRegistry(n.verifier, n.getKey(n.member), n.send)
	n.service = Start(Config{
		Partition: n.id, Self: n.getKey(n.member), Verifier: n.verifier, Loop: n.loop, Streams: n.streams, Inbox: n.inbox,
		GetPeers: func() []v4.Peer { return n.peers }, GetCongestion: func() v4.Congestion { return v4.Congestion{} },
		CanConsume: func(protocol.ChainID) bool { return !n.isStopped }, GetBatchLimit: func() int { return batchLimit },
		MustConsume:    func(protocol.ChainID) bool { return !n.isStopped },
		NewHoldFilter:  func(protocol.ChainID) func(*v4.Message) bool { return nil },
		HasSubscribers: func(protocol.ChainID) bool { return n.hasSubscribers },
		Send:           n.send, Logger: slog.New(slog.NewTextHandler(&n.log, nil)), Rand: n.random, RetryInterval: time.Second,
	}, n.tip)
	n.service.SetLeader(n.getKey(n.leader))
}

// rejoin restarts the node with streams that are rebuilt from the messages that keep accepts.
func (n *testNode) rejoin(keep func(v4.Message) bool) {
	rebuilder, err := stream.NewRebuilder(&n.committee.Network.Parameters, &n.tip.Header, n.streams.AppendSnapshot(nil), merkle.Ref{}, nil)
	require.NoError(n.t, err)
	rebuilder.AddMessages(slices.DeleteFunc(slices.Concat(n.sent[:]...), func(message v4.Message) bool { return !keep(message) }))
	n.streams = rebuilder.Finish()
	n.start()
}

func (n *testNode) send(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	member, isMember := n.committee.Record.FindMember(to)
	require.True(n.t, isMember)
	n.payloadCount++
	delay := time.Millisecond + time.Duration(n.random.IntN(1000))*time.Microsecond
	if int(member) != n.member {
		require.Equal(n.t, n.id, partition, "only nodes of one validator or of one partition are connected")
		delay *= 10
	}
	n.scheduler.Schedule(delay, func() {
		target := n.partitions[partition].nodes[member]
		if n.isDown || target.isDown || n.shouldDrop != nil && n.shouldDrop(n, target, payload) {
			return
		}
		if from := n.getKey(n.member); !target.registry.HandleMessage(from, payload) {
			require.NoError(n.t, target.service.HandleMessage(from, payload))
		}
	})
}

func (p *partition) setLeader(member int) {
	p.leader = member
	for _, n := range p.nodes {
		n.service.SetLeader(p.getKey(member))
	}
}

// pay adds count credits to the next batch.
func (p *partition) pay(destination *partition, count int) {
	for range count {
		sender := p.chains[len(p.sent[destination.id])%len(p.chains)]
		message := v4.Message{BlockHeight: 1, Message: protocol.Message{
			Kind: protocol.MessageCredit, Sender: sender, Payer: sender, Recipient: destination.chains[0], Data: p.data,
			Sequence: protocol.Sequence(len(p.sent[destination.id]) + 1), Amount: protocol.Amount(p.random.Uint32()),
		}}
		p.pending, p.sent[destination.id] = append(p.pending, message), append(p.sent[destination.id], message)
	}
}

// sendPayroll is pay for the legs of one operation.
func (p *partition) sendPayroll(destination *partition, legCount int) {
	p.pay(destination, legCount)
	transfer := protocol.Operation{Kind: protocol.OperationTransfer, Legs: slices.Repeat([]protocol.Leg{{Recipient: destination.chains[0]}}, legCount)}
	p.payrolls = append(p.payrolls, v4.Block{Chain: p.chains[1], Operations: []v4.Executed{{Operation: transfer, Result: protocol.ResultApplied}}})
}

func (p *partition) runBatch() {
	p.scheduler.Schedule(max(p.batchGap, batchInterval), p.runBatch)
	if p.isHalted {
		return
	}
	leader := p.nodes[p.leader]
	hadWork := leader.service.HasWork()
	batch := &testBatch{selection: leader.service.Select(0, batchLimit, nil).(*stream.Selection)}
	require.True(p.t, hadWork || batch.selection.CountItems() == 0)
	if p.changeSelection != nil {
		p.changeSelection(batch.selection)
	}
	batch.sent, batch.payrolls = p.pending, p.payrolls
	p.pending, p.payrolls = nil, nil
	for _, arrival := range batch.selection.Arrivals {
		p.consumed[arrival.Partition] = append(p.consumed[arrival.Partition], arrival.Messages...)
		for _, message := range arrival.Messages {
			if p.shouldPark != nil && p.shouldPark(&message) {
				batch.parked = append(batch.parked, message)
			} else {
				batch.delivered = append(batch.delivered, message)
			}
		}
	}
	if p.chooseTakes != nil {
		batch.taken = p.chooseTakes(leader.inbox, batch.selection)
	}
	header := protocol.Header{
		ProtocolVersion: protocol.Version4, Partition: p.id, Height: leader.tip.Header.Height + 1,
		Timestamp: max(leader.tip.Header.Timestamp, batch.selection.MinimumTimestamp()),
	}
	if !p.isTimeFrozen {
		header.Timestamp = protocol.NewTimestamp(p.scheduler.Now())
	}
	states, _ := leader.execute(batch).Finish()
	header.MessagesRoot = v4.ComputeStreamsRoot(states)
	certificate, evidence := p.committee.CertifyHeader(header, protocol.PhaseCommit), batch.selection.EncodeEvidence(0)
	for _, n := range p.nodes {
		if n.delay > 0 {
			p.scheduler.Schedule(n.delay, func() { n.commit(batch, certificate, evidence) })
		} else {
			n.commit(batch, certificate, evidence)
		}
	}
}

func (n *testNode) execute(batch *testBatch) *stream.Update {
	update := new(stream.Update)
	update.Reset(n.streams)
	for _, ack := range batch.selection.Acks {
		require.NoError(n.t, update.ApplyAck(&ack))
	}
	for _, arrival := range batch.selection.Arrivals {
		var messages []*v4.Message
		for index := range arrival.Messages {
			messages = append(messages, &arrival.Messages[index])
		}
		require.NoError(n.t, update.ConsumeRange(arrival.Partition, messages))
	}
	for _, message := range batch.sent {
		update.AppendMessage(&message)
	}
	return update
}

// commit also applies batches on a node that is down, which stands for its catching up.
func (n *testNode) commit(batch *testBatch, certificate *protocol.Certificate, evidence []byte) {
	update := n.execute(batch)
	missing, err := update.VerifyEvidence(n.verifier, &n.tip.Header, &certificate.Header, evidence)
	require.NoError(n.t, err)
	if len(missing) > 0 && n.shouldDrop == nil && !n.isDown && n.delay == 0 {
		n.service.FetchCertificates(n.getKey(n.leader), missing, func(err error) { require.NoError(n.t, err) })
	}
	update.Finish()
	n.streams.Commit(update)
	var inboxUpdate inbox.Update
	inboxUpdate.Reset(n.inbox, certificate.Header.Timestamp)
	for index := range batch.taken {
		require.NoError(n.t, inboxUpdate.Take(&batch.taken[index]))
	}
	for index := range batch.parked {
		inboxUpdate.Park(&batch.parked[index])
	}
	_, _, err = inboxUpdate.Finish()
	require.NoError(n.t, err)
	n.inbox.Commit(&inboxUpdate)
	for _, ack := range batch.selection.Acks {
		n.peers[ack.Partition].Height = ack.Height
	}
	n.tip = certificate
	n.service.AnnounceCertificate(certificate, batch)
	n.service.HandleBatch(&engine.Batch{Certificate: certificate, Body: batch})
}

// isSettled reports whether every message is consumed and acknowledged.
func (c *cluster) isSettled() bool {
	for _, p := range c.partitions {
		for destination, sent := range p.sent {
			if p.nodes[p.leader].streams.States()[destination].Acked.Length != uint64(len(sent)) {
				return false
			}
		}
	}
	return true
}

func (c *cluster) requireSettled(timeout time.Duration) {
	c.t.Helper()
	require.True(c.t, c.scheduler.RunUntil(timeout, c.isSettled), "messages are pending after %s", timeout)
	for _, p := range c.partitions {
		for destination, sent := range p.sent {
			require.True(c.t, slices.EqualFunc(sent, c.partitions[destination].consumed[p.id], func(a, b v4.Message) bool { return a.Equal(&b) }))
		}
		for _, n := range p.nodes {
			require.Nil(c.t, n.service.Status().Mismatch)
		}
	}
}

// countSuspecting returns the number of nodes that have suspected a leader.
func (p *partition) countSuspecting() (count int) {
	for _, n := range p.nodes {
		count += int(min(n.service.Status().Suspicions, 1))
	}
	return count
}

func (c *cluster) requireNoSuspicion() {
	c.t.Helper()
	for _, p := range c.partitions {
		require.Zero(c.t, p.countSuspecting(), "partition %d", p.id)
	}
}
