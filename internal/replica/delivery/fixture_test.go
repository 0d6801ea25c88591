package delivery_test

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/sources"
)

const (
	memberCount    = 4
	initialBalance = 1_000_000
	batchInterval  = 20 * time.Millisecond
	networkDelay   = time.Millisecond
)

var errUnavailable = errors.New("unavailable")

// cluster runs real services and chains for two partitions on a virtual clock.
// In place of consensus, the members of a partition share one ledger.
type cluster struct {
	*eventloop.Scheduler
	t         testing.TB
	committee *protocoltest.Committee
	verifier  *protocol.Verifier
	// nodeVerifiers overrides verifier for members of the destination partition.
	nodeVerifiers       map[int]*protocol.Verifier
	keys                []protocol.PublicKey
	source, destination *partition
	// crossValidatorCount counts the payloads from one validator to another.
	crossValidatorCount int
	// dropsPayload, if set, decides which payloads are lost. maxJitter is added at random between validators.
	dropsPayload func(from, to protocol.PublicKey, partition protocol.PartitionID, payload []byte) bool
	maxJitter    time.Duration
	random       *rand.Rand
}

// partition is a delivery.Ledger and the services that use it.
type partition struct {
	cluster     *cluster
	id          protocol.PartitionID
	chains      map[protocol.ChainID]*chain.Chain
	checkpoints map[protocol.ChainID]checkpoint
	manifest    merkle.Map
	log         map[protocol.BatchHeight]*protocol.CertifiedBatch
	tip         *protocol.Certificate
	requests    map[protocol.ChainID][]chain.Request
	lastChain   protocol.ChainID
	services    [memberCount]*delivery.Service
	registries  [memberCount]*sources.Registry
	leader      int
	maxItems    int
	interval    time.Duration
	// backdating is subtracted from the leader's clock.
	backdating time.Duration
	// options applies to the services that start later.
	options delivery.Options
	// adjustConfig, if set, does too.
	adjustConfig func(*delivery.Config)

	stoppedChains   map[protocol.ChainID]bool
	isCheckpointDue bool
	retainsLog      bool
	// alterSelection, if set, lets the leader withhold its input.
	alterSelection func(*delivery.Selection)
	// isIsolated drops every payload for this partition.
	isIsolated bool
	// payloads records what was sent to this partition, dropped or not.
	payloads [][]byte
	evidence map[protocol.BatchHeight][]byte
}

type checkpoint struct {
	version *chain.Chain
	block   *protocol.Block
}

func newCluster(t testing.TB) *cluster {
	t.Helper()
	committee := protocoltest.NewCommittee(memberCount, 2)
	c := &cluster{Scheduler: eventloop.NewScheduler(1, protocoltest.GenesisTime.Time()), t: t, committee: committee, verifier: committee.NewVerifier(t)}
	c.random = rand.New(rand.NewPCG(1, 1))
	for _, member := range committee.Record.Members {
		c.keys = append(c.keys, member.Key)
	}
	c.source, c.destination = c.newPartition(0), c.newPartition(1)
	c.RunFor(5 * batchInterval)
	return c
}

func (c *cluster) newPartition(id protocol.PartitionID) *partition {
	p := &partition{
		cluster: c, id: id, tip: c.committee.Genesis.Certificate(id), manifest: merkle.OpenMap(protocol.ManifestLayout, merkle.Ref{}, nil),
		chains: map[protocol.ChainID]*chain.Chain{}, checkpoints: map[protocol.ChainID]checkpoint{},
		log: map[protocol.BatchHeight]*protocol.CertifiedBatch{}, evidence: map[protocol.BatchHeight][]byte{},
		requests: map[protocol.ChainID][]chain.Request{}, stoppedChains: map[protocol.ChainID]bool{},
		maxItems: 4096, interval: batchInterval, options: delivery.DefaultOptions(),
	}
	p.restartServices()
	c.Schedule(batchInterval, p.runBatchTick)
	return p
}

// restartServices replaces every service with one that knows only the ledger.
func (p *partition) restartServices() {
	for member := range p.cluster.keys {
		p.startService(member, slices.Sorted(maps.Keys(p.chains)))
	}
}

// startService replaces the service of member with one that reads the outboxes of senders.
func (p *partition) startService(member int, senders []protocol.ChainID) {
	self := p.cluster.keys[member]
	p.silenceService(member)
	verifier := p.cluster.verifier
	if own := p.cluster.nodeVerifiers[member]; own != nil && p == p.cluster.destination {
		verifier = own
	}
	send := func(to protocol.PublicKey, id protocol.PartitionID, payload []byte) {
		delay := networkDelay
		if to != self {
			delay += time.Duration(p.cluster.random.Int64N(int64(p.cluster.maxJitter) + 1))
		}
		p.cluster.Schedule(delay, func() { p.cluster.receivePayload(self, to, id, payload) })
	}
	p.registries[member] = sources.NewRegistry(verifier, self, send)
	config := delivery.Config{
		Partition: p.id, Self: self, Verifier: verifier, Loop: p.cluster.NewLoop(), Ledger: p, ReadBatch: p.readBatch,
		Send: send, IsChainBlocked: func(id protocol.ChainID) bool { return p.stoppedChains[id] },
		GetBatchLimit: func() int { return p.maxItems },
		Logger:        slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(p.cluster.random.Uint64(), 0)), Options: p.options,
	}
	if p.adjustConfig != nil {
		p.adjustConfig(&config)
	}
	p.services[member] = delivery.Start(config, p.tip, senders)
	p.services[member].SetLeader(p.cluster.keys[p.leader])
}

// killService also lets the validator's other node see a refused connection.
func (p *partition) killService(member int) {
	p.silenceService(member)
	if sibling := []*partition{p.cluster.destination, p.cluster.source}[p.id].services[member]; sibling != nil {
		p.cluster.Schedule(networkDelay, func() { sibling.HandleUnreachableProvider(p.id) })
	}
}

func (p *partition) silenceService(member int) {
	if p.services[member] != nil {
		p.services[member].Close()
		p.services[member] = nil
	}
}

func (p *partition) setLeader(leader int) {
	p.leader = leader
	for _, service := range p.services {
		if service != nil {
			service.SetLeader(p.cluster.keys[leader])
		}
	}
}

func (c *cluster) receivePayload(from, to protocol.PublicKey, id protocol.PartitionID, payload []byte) {
	p := []*partition{c.source, c.destination}[id]
	p.payloads = append(p.payloads, payload)
	if from != to {
		c.crossValidatorCount++
	}
	if c.dropsPayload != nil && c.dropsPayload(from, to, id, payload) {
		return
	}
	if member := slices.Index(c.keys, to); member >= 0 && p.services[member] != nil && !p.isIsolated && !p.registries[member].HandleMessage(from, payload) {
		require.NoError(c.t, p.services[member].HandleMessage(from, payload))
	}
}

func (p *partition) ReadChainOrPlaceholder(id protocol.ChainID) (*chain.Chain, error) {
	if p.stoppedChains[id] {
		return nil, errUnavailable
	}
	if version := p.chains[id]; version != nil {
		return version, nil
	}
	return chain.NewPlaceholder(id, nil), nil
}

func (p *partition) IsRunning(id protocol.ChainID) bool { return !p.stoppedChains[id] }

func (p *partition) ReadCheckpoint(id protocol.ChainID) (*chain.Chain, *protocol.Block, error) {
	return p.checkpoints[id].version, p.checkpoints[id].block, nil
}

func (p *partition) Manifest() merkle.Map { return p.manifest }

func (p *partition) readBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	if p.log[height] == nil {
		return nil, errUnavailable
	}
	return p.log[height], nil
}

func (p *partition) addChains(count int) (ids []protocol.ChainID) {
	for len(ids) < count {
		if p.lastChain++; p.cluster.committee.Network.PartitionOf(p.lastChain) == p.id {
			account := chain.Account{ID: p.lastChain, Owner: protocol.PublicKey{1}, Kind: protocol.ChainAccount, Balance: initialBalance}
			p.recordCheckpoint(chain.NewGenesis(account, merkle.Ref{}, nil))
			ids = append(ids, p.lastChain)
		}
	}
	return ids
}

func (p *partition) recordCheckpoint(version *chain.Chain, block *protocol.Block) {
	p.chains[block.Chain], p.checkpoints[block.Chain] = version, checkpoint{version, block}
	entry := protocol.NewManifestEntry(block, block.ComputeHash(), version.BatchHeight())
	manifest, err := p.manifest.Set(protocol.EncodeManifestKey(block.Chain), codec.Encode(&entry))
	require.NoError(p.cluster.t, err)
	p.manifest = manifest
}

// submitTransfer pays 1 from payer to each recipient in the next batch.
func (p *partition) submitTransfer(payer protocol.ChainID, recipients ...protocol.ChainID) {
	id := protocol.ComposeOperationID(protocol.NewTimestamp(p.cluster.Now()), [16]byte{15: byte(len(p.requests[payer]))})
	transfer := &protocol.Operation{Chain: payer, ID: id, Kind: protocol.OperationTransfer}
	for _, recipient := range recipients {
		transfer.Legs = append(transfer.Legs, protocol.Leg{Recipient: recipient, Amount: 1})
	}
	p.requests[payer] = append(p.requests[payer], chain.Request{Operation: transfer, Key: protocol.PublicKey{1}})
}

func (p *partition) runBatchTick() {
	p.cluster.Schedule(p.interval, p.runBatchTick)
	leader, isIdleBatchDue := p.services[p.leader], p.cluster.Now().Sub(p.tip.Header.Timestamp.Time()) >= time.Second+p.backdating
	if leader != nil && (leader.HasWork() || len(p.requests) > 0 || p.isCheckpointDue || isIdleBatchDue) {
		p.certifyBatch(nil)
	}
}

// certifyBatch applies the leader's selection, which must pass a voter's check.
func (p *partition) certifyBatch(change *protocol.EpochChange) {
	c, leader, header := p.cluster, p.services[p.leader], p.tip.Header
	selection := leader.Select(0, p.maxItems, func(id protocol.ChainID) bool { return p.stoppedChains[id] })
	if p.alterSelection != nil {
		p.alterSelection(selection)
	}
	header.Height, header.Timestamp = header.Height+1, max(protocol.NewTimestamp(c.Now().Add(-p.backdating)), header.Timestamp, selection.MinimumTimestamp)
	body := p.executeSelection(selection, &chain.Context{
		Network: c.committee.Network, Epoch: &c.committee.Record, BatchHeight: header.Height, Timestamp: header.Timestamp,
	})
	if p.isCheckpointDue {
		header.ReplayFrom, p.isCheckpointDue = header.Height+1, false
		if !p.retainsLog {
			clear(p.log)
		}
	}
	body.EpochChange = change
	if change != nil {
		header.EpochStart = header.Timestamp
	}
	header.ManifestRoot, header.Leadership.Leader = p.manifest.Root(), protocol.MemberIndex(p.leader)
	header.Leadership.Active = protocol.MemberSet{}
	for member, service := range p.services {
		if service != nil {
			header.Leadership.Active.Add(protocol.MemberIndex(member))
		}
	}
	batch := c.committee.CertifyBatch(header, body)
	missing, err := delivery.VerifyEvidence(c.verifier, &batch.Certificate.Header, body, selection.EncodeEvidence(0))
	require.NoError(c.t, err)
	require.Empty(c.t, missing)
	p.tip, p.log[header.Height], p.evidence[header.Height] = batch.Certificate, batch, selection.EncodeEvidence(1)
	leader.ConfirmSelection(selection, body)
	for _, service := range p.services {
		if service != nil {
			service.HandleBatch(batch)
		}
	}
}

// editChain returns a draft whose changes apply to a new version in p.chains.
func (p *partition) editChain(id protocol.ChainID) *chain.Draft {
	draft := chain.NewDraft(p.chains[id])
	p.chains[id] = draft.Chain()
	return draft
}

func (p *partition) executeSelection(selection *delivery.Selection, context *chain.Context) *protocol.Body {
	body := &protocol.Body{IncomingAcks: selection.Acks}
	for _, ack := range selection.Acks {
		require.NoError(p.cluster.t, p.editChain(ack.Sender).ApplyAcks([]protocol.Ack{ack}))
	}
	messages := map[protocol.ChainID][]protocol.Message{}
	for id := range p.requests {
		messages[id] = nil
	}
	for _, message := range selection.Messages {
		messages[message.Recipient] = append(messages[message.Recipient], message)
	}
	for _, id := range slices.Sorted(maps.Keys(messages)) {
		execution, err := p.editChain(id).BuildBlock(context, messages[id], p.requests[id])
		require.NoError(p.cluster.t, err)
		body.EmittedAcks = append(body.EmittedAcks, execution.Acks...)
		if execution.Block != nil {
			body.Blocks = append(body.Blocks, *execution.Block)
		}
	}
	clear(p.requests)
	if p.isCheckpointDue {
		for _, id := range slices.Sorted(maps.Keys(p.chains)) {
			draft := chain.NewDraft(p.chains[id])
			block, err := draft.BuildCheckpoint(context)
			require.NoError(p.cluster.t, err)
			p.recordCheckpoint(draft.Chain(), block)
		}
	}
	return body
}

func (p *partition) countUndelivered() (count uint64) {
	for _, version := range p.chains {
		count += version.OutboxCount()
	}
	return count
}

func (p *partition) countCredits() (count int) {
	for _, version := range p.chains {
		count += int(version.State().Balance) - initialBalance
	}
	return count
}

// listDeliveries returns the payloads with a Delivery that were sent to p.
func (p *partition) listDeliveries() [][]byte {
	return slices.DeleteFunc(slices.Clone(p.payloads), func(payload []byte) bool { return !delivery.IsDelivery(payload) })
}

// takeReceivedBytes returns the bytes sent to p since the previous call.
func (p *partition) takeReceivedBytes() (total int) {
	for _, payload := range p.payloads {
		total += len(payload)
	}
	p.payloads = nil
	return total
}

// requireDelivered requires empty outboxes and exactly creditCount credits within timeout of virtual time.
func (c *cluster) requireDelivered(creditCount int, timeout time.Duration) {
	c.t.Helper()
	start := c.Now()
	for c.Now().Sub(start) < timeout && (c.destination.countCredits() < creditCount || c.source.countUndelivered() > 0) {
		c.RunFor(batchInterval)
	}
	c.t.Logf("%d credits after %s", c.destination.countCredits(), c.Now().Sub(start))
	require.Equal(c.t, creditCount, c.destination.countCredits())
	require.Zero(c.t, c.source.countUndelivered())
}
