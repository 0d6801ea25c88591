package v4

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// The chains below genesisChainCount exist at genesis. Operations also name the others below namedChainCount.
	genesisChainCount, namedChainCount = 12, 20
	// idleChain exists at genesis, and never has a block before the conversion.
	idleChain protocol.ChainID = 100
	// placeholderChain has blocks before the conversion, but is not opened.
	placeholderChain protocol.ChainID = 101
)

// executedOperation is an operation of the time before the conversion, with what its block states.
type executedOperation struct {
	engine.Request
	outcome engine.Outcome
}

// drainedPartition is the only partition of a network, after a random history of versions 1 to 3 and a drain.
type drainedPartition struct {
	t         testing.TB
	committee *protocoltest.Committee
	random    *rand.Rand
	memory    *storage.MemoryEngine
	store     *storage.PartitionStore
	scheduler *eventloop.Scheduler
	ledger    *ledger.Ledger
	last      *protocol.Certificate
	messages  []protocol.Message
	acks      []protocol.Ack
	executed  []executedOperation
	// chains has the latest versions. Their record pages outlast the conversion.
	chains []*chain.Chain
}

func openPartitionStore(t testing.TB, memory *storage.MemoryEngine) *storage.PartitionStore {
	store, err := storage.NewStore(memory, nil).OpenPartition(0)
	require.NoError(t, err)
	return store
}

// newDrainedPartition gives the same certified history for the same seed. collectsGarbage changes only what the store holds.
func newDrainedPartition(t testing.TB, seed uint64, collectsGarbage bool) *drainedPartition {
	p := &drainedPartition{t: t, committee: protocoltest.NewCommittee(4, 1), random: rand.New(rand.NewPCG(seed, 0))}
	p.importGenesis()
	// The last versions are short enough that outcomes of the first are still retained in some histories.
	for version := uint32(protocol.Version1); version <= protocol.Version3; version++ {
		p.committee.Record.ProtocolVersion = version
		for range 5 + p.random.IntN(40) {
			p.commitBatch(p.drawOperations(), time.Duration(p.random.IntN(8000))*time.Millisecond, false)
			if collectsGarbage {
				require.NoError(t, p.store.CollectGarbage(p.ledger.Status().SavepointHeight))
			}
		}
	}
	p.commitBatch([]engine.Request{p.newRequest(&protocol.Operation{
		Chain: 0, ID: p.drawID(0), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: placeholderChain, Amount: 1}},
	})}, time.Millisecond, false)
	for len(p.messages)+len(p.acks) > 0 || p.last.Header.ReplayFrom <= p.last.Header.Height {
		p.commitBatch(nil, time.Second, false)
	}
	p.commitBatch(nil, p.committee.Network.SavepointInterval, true)
	p.chains = p.listChains()
	return p
}

func (p *drainedPartition) importGenesis() {
	document := p.committee.Genesis
	document.Committee.ProtocolVersion = protocol.Version1
	document.OutcomeRetention = []time.Duration{61 * time.Second, 2 * time.Minute, 5 * time.Minute}[p.random.IntN(3)]
	var accounts []genesis.Account
	for id := range protocol.ChainID(genesisChainCount) {
		accounts = append(accounts, genesis.Account{
			ID: id, Owner: protocoltest.DeriveKey(int(id)), Kind: []protocol.ChainKind{protocol.ChainAccount, protocol.ChainRelay}[id%2],
			Balance: 1_000_000, RecordBytes: uint64(id%3) * 50_000,
		})
	}
	accounts = append(accounts, genesis.Account{ID: idleChain, Owner: protocoltest.DeriveKey(100), Kind: protocol.ChainAccount, Balance: 7})
	require.NoError(p.t, genesis.CommitAccounts(document, genesis.IterateSlice(accounts)))
	p.committee.Network, p.committee.Record = document.Network(), document.Committee
	p.memory = storage.NewMemoryEngine(nil)
	p.store, p.last = openPartitionStore(p.t, p.memory), document.Certificate(0)
	require.NoError(p.t, genesis.ImportPartition(document, 0, genesis.IterateSlice(accounts), p.store))

	p.scheduler = eventloop.NewScheduler(0, time.Unix(0, 0))
	var err error
	p.ledger, err = ledger.Open(ledger.Config{
		Options: ledger.DefaultOptions(), Network: p.committee.Network, Verifier: p.committee.NewVerifier(p.t),
		Loop: p.scheduler.NewLoop(), Store: p.store, Logger: slog.New(slog.DiscardHandler),
	}, p.store.ListSavepoints()[0])
	require.NoError(p.t, err)
}

func (p *drainedPartition) drawChain() protocol.ChainID {
	return protocol.ChainID(p.random.IntN(namedChainCount))
}

func (p *drainedPartition) drawID(offset time.Duration) protocol.OperationID {
	var entropy [16]byte
	for index := range entropy {
		entropy[index] = byte(p.random.Uint32())
	}
	return protocol.ComposeOperationID(p.last.Header.Timestamp.Add(offset), entropy)
}

// drawOffset returns the distance of an ID from the present, up to the operation lifetime in both directions.
func (p *drainedPartition) drawOffset() time.Duration {
	lifetime := p.committee.Network.OperationTTL
	return time.Duration(p.random.Int64N(int64(2*lifetime))) - lifetime
}

func (p *drainedPartition) newRequest(operation *protocol.Operation) engine.Request {
	version, err := p.ledger.ReadChain(operation.Chain)
	if err != nil {
		version = chain.NewPlaceholder(operation.Chain, nil)
	}
	key, _ := version.FindSigningKey(operation, &p.committee.Record)
	return engine.Request{Operation: operation, Digest: operation.ComputeDigest(p.committee.Network.ID), Key: key}
}

func (p *drainedPartition) drawOperations() (requests []engine.Request) {
	for range p.random.IntN(12) {
		operation := p.drawFields()
		operation.Chain, operation.ID = p.drawChain(), p.drawID(p.drawOffset())
		requests = append(requests, p.newRequest(&operation))
	}
	return requests
}

func (p *drainedPartition) drawFields() protocol.Operation {
	name, key := fmt.Append(nil, "name-", p.random.IntN(4)), protocoltest.DeriveKey(p.random.IntN(50))
	leg := protocol.Leg{Recipient: p.drawChain(), Amount: protocol.Amount(1 + p.random.IntN(1000))}
	relayed := protocol.Leg{Recipient: leg.Recipient, Amount: leg.Amount, HasVia: true, Via: p.drawChain()}
	choices := []protocol.Operation{
		{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg}},
		{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg, relayed}},
		{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: leg.Recipient, Amount: 1 << 40}}},
		{Kind: protocol.OperationSetRecord, Key: name, Value: make([]byte, p.random.IntN(5000))},
		{Kind: protocol.OperationDeleteRecord, Key: name},
		{Kind: protocol.OperationPublish, Value: name},
		{Kind: protocol.OperationSubscribe, Target: p.drawChain()},
		{Kind: protocol.OperationChangeOwner, Owner: key},
		{Kind: protocol.OperationOpenChain, Owner: key, ChainKind: protocol.ChainAccount},
		{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{RecordBytes: 1 << 30, PlaceholdersPerHour: 500}},
		{Kind: protocol.OperationApproveSubscriber, Target: p.drawChain()},
		{Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionPolicy(1 + p.random.IntN(2))},
	}
	return choices[p.random.IntN(len(choices))]
}

// commitBatch also delivers the messages and acks of the previous batch.
func (p *drainedPartition) commitBatch(requests []engine.Request, delay time.Duration, isLast bool) {
	epoch, parent := &p.committee.Record, &p.last.Header
	input := ledger.Input{Timestamp: parent.Timestamp.Add(delay), Epoch: epoch, Operations: requests, Messages: p.messages, Acks: p.acks}
	execution, err := p.ledger.Build(input)
	require.NoError(p.t, err)
	header := protocol.Header{
		Height: parent.Height + 1, Parent: parent.ComputeHash(), Timestamp: input.Timestamp, BodyHash: execution.Summary.BodyHash,
		ManifestRoot: execution.ManifestRoot, ReplayFrom: execution.ReplayFrom, SwitchesEpoch: isLast, Converts: isLast,
	}
	if isLast {
		header.DrainedSince = parent.Timestamp
	}
	header.SetVersionFields(epoch, execution.Body, protocol.Salt{})
	p.last = p.committee.CertifyHeader(header, protocol.PhaseCommit)
	p.messages, p.acks = nil, slices.Clone(execution.Body.EmittedAcks)
	for _, block := range execution.Body.Blocks {
		p.messages = append(p.messages, block.Outgoing...)
	}
	execution.IterateOutcomes(func(request *engine.Request, outcome chain.Outcome) bool {
		p.executed = append(p.executed, executedOperation{*request, outcome.Describe()})
		return true
	})
	require.NoError(p.t, p.ledger.Commit(execution, p.last))
	p.scheduler.RunFor(time.Minute)
}

func (p *drainedPartition) listChains() (chains []*chain.Chain) {
	ids, err := p.ledger.ListChains(0, 1000)
	require.NoError(p.t, err)
	for _, id := range ids {
		version, err := p.ledger.ReadChain(id)
		require.NoError(p.t, err)
		chains = append(chains, version)
	}
	return chains
}

// convertedPartition runs the engine of version 4 on a store of a drainedPartition.
type convertedPartition struct {
	*Executor
	t         testing.TB
	before    *drainedPartition
	scheduler *eventloop.Scheduler
	last      protocol.Header
	batches   map[protocol.BatchHeight]*engine.Batch
	inFlight  []v4.Message
}

func (p *drainedPartition) openVersion4(store *storage.PartitionStore) (*convertedPartition, error) {
	c := &convertedPartition{t: p.t, before: p, scheduler: eventloop.NewScheduler(p.random.Uint64(), time.Unix(0, 0))}
	c.batches = map[protocol.BatchHeight]*engine.Batch{}
	loop := c.scheduler.NewLoop()
	opened, err := New(Config{
		Verifier: p.committee.NewVerifier(p.t), Loop: loop, StoreLoop: loop, Store: store, Logger: slog.New(slog.DiscardHandler),
		ReadBatch: func(height protocol.BatchHeight) (*engine.Batch, error) { return c.batches[height], nil },
		Options:   Options{MaxBatchBytes: 1 << 20, MaxBatchCheckpoints: 100, RepairRetryInterval: time.Second, StateSync: statesync.DefaultOptions()},
	})
	if err != nil {
		return nil, err
	}
	executor, err := opened.Open(engine.ExecutorConfig{})
	if err != nil {
		return nil, err
	}
	c.Executor = executor.(*Executor)
	c.last = c.certificate.Header
	return c, nil
}

func (p *drainedPartition) mustOpenVersion4(store *storage.PartitionStore) *convertedPartition {
	converted, err := p.openVersion4(store)
	require.NoError(p.t, err)
	return converted
}

// commitBatch also delivers the messages of the previous batch. It does not wait for the saves.
func (c *convertedPartition) commitBatch(requests []engine.Request, delay time.Duration, checkpoints ...protocol.ChainID) *v4.Batch {
	epoch, selection := c.before.committee.Record, &stream.Selection{}
	epoch.Epoch, epoch.ProtocolVersion = 1, protocol.Version4
	if len(c.inFlight) > 0 {
		slices.SortFunc(c.inFlight, func(a, b v4.Message) int { return cmp.Compare(a.Sequence, b.Sequence) })
		selection.Arrivals = []stream.Arrival{{Range: v4.Range{Count: uint64(len(c.inFlight))}, Messages: c.inFlight}}
	}
	header := protocol.Header{Parent: c.last.ComputeHash()}
	built, err := c.Build(engine.BuildInput{
		Timestamp: c.last.Timestamp.Add(delay), Epoch: &epoch, Operations: requests, Selection: selection, Checkpoints: checkpoints,
	}, &header)
	require.NoError(c.t, err)
	certificate, batch := &protocol.Certificate{Header: header, Phase: protocol.PhaseCommit}, built.(*execution).batch
	c.batches[header.Height] = &engine.Batch{Certificate: certificate, Body: built.Body()}
	require.NoError(c.t, c.Commit(built, certificate))
	c.last, c.inFlight = header, batch.AppendOutgoing(nil, &c.network.Parameters)
	return batch
}

// commitSavepoint waits until a batch without operations is a durable savepoint.
func (c *convertedPartition) commitSavepoint() {
	c.commitBatch(nil, c.network.SavepointInterval)
	c.scheduler.RunFor(time.Minute)
	require.Equal(c.t, c.last.Height, c.Status().SavepointHeight)
}
