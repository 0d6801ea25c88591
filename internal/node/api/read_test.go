package api

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var payerSigner = protocoltest.NewSigner("payer")

// readFixture is one partition on four validators, in virtual time.
type readFixture struct {
	scheduler *eventloop.Scheduler
	committee *protocoltest.Committee
	replicas  map[protocol.PublicKey]*replica.Replica
	// loop, engine, faults and partition belong to the replica that was started last.
	loop      *interceptedLoop
	engine    *countingEngine
	faults    *fault.Injector
	partition *partition
}

// interceptedLoop passes posted tasks to interceptTask, once that is set.
type interceptedLoop struct {
	eventloop.Loop
	interceptTask func(task func())
}

func (l *interceptedLoop) Post(task func()) {
	if l.interceptTask == nil {
		l.Loop.Post(task)
	} else {
		l.interceptTask(task)
	}
}

type countingEngine struct {
	storage.Engine
	readCount int
}

func (e *countingEngine) Get(key []byte) ([]byte, error) {
	e.readCount++
	return e.Engine.Get(key)
}

// memorySender connects the replica of key self to the others of a fixture.
type memorySender struct {
	fixture *readFixture
	self    protocol.PublicKey
}

func (s memorySender) Send(to protocol.PublicKey, _ protocol.PartitionID, lane peer.Lane, payload []byte) {
	s.fixture.scheduler.Schedule(time.Millisecond, func() { s.fixture.replicas[to].HandleMessage(s.self, lane, payload) })
}

func (s memorySender) ListPeers() (peers []peer.Info) {
	for _, member := range s.fixture.committee.Members {
		if key := member.PublicKey(); key != s.self {
			peers = append(peers, peer.Info{Key: key})
		}
	}
	return peers
}

func newReadFixture(t *testing.T) *readFixture {
	committee := protocoltest.NewCommittee(4, 1)
	accounts := []genesis.Account{{ID: payerID, Owner: payerSigner.PublicKey(), Kind: protocol.ChainAccount, Balance: 1 << 30}}
	document := committee.Genesis
	document.LaunchDeadline = document.Timestamp.Add(time.Minute)
	document.CheckpointInterval, document.SavepointInterval = 2*time.Second, time.Second
	require.NoError(t, genesis.CommitAccounts(document, genesis.IterateSlice(accounts)))
	committee.Network = document.Network()

	f := &readFixture{
		scheduler: eventloop.NewScheduler(1, protocoltest.GenesisTime.Time()),
		committee: committee, replicas: map[protocol.PublicKey]*replica.Replica{},
	}
	for _, signer := range committee.Members {
		f.createReplica(t, signer, accounts).Start()
	}
	isReady := func() bool { return f.partition.replica.Status().Phase == replica.PhaseReady }
	require.True(t, f.scheduler.RunUntil(time.Minute, isReady), "the replica is not ready")
	return f
}

func (f *readFixture) createReplica(t *testing.T, signer protocol.Signer, accounts []genesis.Account) *replica.Replica {
	document, faults := f.committee.Genesis, fault.NewInjector(1)
	f.loop, f.engine = &interceptedLoop{Loop: f.scheduler.NewLoop()}, &countingEngine{Engine: storage.NewMemoryEngine(faults)}
	f.faults = faults
	store, err := storage.NewStore(f.engine, faults).OpenPartition(0)
	require.NoError(t, err)
	log, recovered, err := storage.OpenLog(vfs.NewMem(), "/log", 1<<20, faults)
	require.NoError(t, err)
	verifier, options := f.committee.NewVerifier(t), replica.DefaultOptions()
	options.Ledger.CacheBytes = 16 << 10 // The ledger then drops the saved pages of a large chain from memory.
	hosted, err := replica.New(replica.Config{
		Genesis: document, Verifier: verifier, Signer: signer, Loop: f.loop, Sender: memorySender{f, signer.PublicKey()},
		Store: store, Log: log, Recovered: recovered, RestoreBudget: statesync.NewBudget(1, 4, 2),
		Logger: slog.New(slog.DiscardHandler), Options: options, Rand: rand.New(rand.NewPCG(1, 1)),
		ListArchives:  func() []protocol.PublicKey { return nil },
		ImportGenesis: func() error { return genesis.ImportPartition(document, 0, genesis.IterateSlice(accounts), store) },
	})
	require.NoError(t, err)
	f.replicas[signer.PublicKey()], f.partition = hosted, newPartition(0, "validator", hosted, verifier)
	return hosted
}

// saveChannels pays chains 1 to recipientCount, and runs past the payer's next checkpoints.
func (f *readFixture) saveChannels(t *testing.T, recipientCount protocol.ChainID) {
	var operations []*protocol.Operation
	for recipient := protocol.ChainID(1); recipient <= recipientCount; recipient++ {
		operation := &protocol.Operation{
			ID:    protocol.ComposeOperationID(protocol.NewTimestamp(f.scheduler.Now()), [16]byte{14: byte(recipient >> 8), 15: byte(recipient)}),
			Chain: payerID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: 1}},
		}
		operation.Signature = payerSigner.Sign(operation.ComputeDigest(f.partition.network.ID))
		operations = append(operations, operation)
	}
	f.partition.replica.Submit(operations, func(_ int, result replica.Result) { require.NoError(t, result.Err) })
	f.scheduler.RunFor(10 * time.Second)
}

func TestAbandonedReadIsNotExecuted(t *testing.T) {
	f := newReadFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var queuedTask func()
	f.loop.interceptTask = func(task func()) {
		queuedTask = task
		cancel()
	}
	isExecuted := false
	_, _, err := readState(ctx, f.partition, nil, func(*replica.View) (struct{}, error) {
		isExecuted = true
		return struct{}{}, nil
	})
	require.ErrorIs(t, err, context.Canceled)
	queuedTask()
	require.False(t, isExecuted, "the loop executed a read whose context was canceled")
}

// runLoopInline makes the loop run each posted task at once. It returns the number of
// store reads that those tasks make.
func (f *readFixture) runLoopInline() (loopReadCount *int) {
	loopReadCount, f.engine.readCount = new(0), 0
	f.loop.interceptTask = func(task func()) {
		previousCount := f.engine.readCount
		task()
		*loopReadCount += f.engine.readCount - previousCount
	}
	return loopReadCount
}

func TestChannelQueriesDoNotReadTheStoreOnTheLoop(t *testing.T) {
	f := newReadFixture(t)
	f.saveChannels(t, 500)
	loopReadCount := f.runLoopInline()
	response, err := f.partition.getChannels(t.Context(), &cairnv1.GetChannelsRequest{Queries: []*cairnv1.ChannelQuery{
		{Chain: uint64(payerID), Recipient: new(uint64(250))},
		{Chain: 250, Sender: new(uint64(payerID))},
		{Chain: 501},
		{Chain: uint64(payerID), Recipient: new(uint64(501))},
	}})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.States[0].Sent)
	require.EqualValues(t, 1, response.States[1].Received)
	require.Equal(t, cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER, response.States[2].Kind)
	require.Equal(t, cairnv1.ChainKind_CHAIN_KIND_ACCOUNT, response.States[3].Kind)
	require.Zero(t, response.States[3].Sent)
	require.Greater(t, f.engine.readCount, 2, "the queries must read a page besides the heads of the evicted chains")
	require.Zero(t, *loopReadCount)
}

func TestListChainsDoesNotReadTheStoreOnTheLoop(t *testing.T) {
	f := newReadFixture(t)
	f.saveChannels(t, 500)
	loopReadCount := f.runLoopInline()
	response, err := f.partition.listChains(t.Context(), &cairnv1.ListChainsRequest{StartChain: 100, Limit: 200})
	require.NoError(t, err)
	require.Len(t, response.Chains, 200)
	require.EqualValues(t, 300, response.GetNextChain())
	require.Positive(t, f.engine.readCount, "some chains must have been evicted")
	require.Zero(t, *loopReadCount)
}

func TestReadOfGarbageCollectedVersionDoesNotRefuseTheChain(t *testing.T) {
	f := newReadFixture(t)
	f.saveChannels(t, 500)
	f.runLoopInline()
	version, _, err := f.partition.readChain(t.Context(), uint64(payerID), nil)
	require.NoError(t, err)
	handles, _, err := f.partition.readChainHandles(t.Context(), []protocol.ChainID{250}, nil)
	require.NoError(t, err)

	f.loop.interceptTask = nil
	f.saveChannels(t, 500)
	f.runLoopInline()
	_, pageErr := version.(engine.ChannelView).ReadChannel(250)
	_, headErr := handles.Load(0)
	for _, id := range []protocol.ChainID{payerID, 250} {
		_, _, err = f.partition.readChain(t.Context(), uint64(id), nil)
		require.NoError(t, err)
	}
	require.ErrorIs(t, pageErr, engine.ErrVersionExpired)
	require.ErrorIs(t, headErr, engine.ErrVersionExpired)
	require.True(t, convertError(pageErr).Retryable)
}

func TestSummariesAgreeWithTheListedChains(t *testing.T) {
	f := newReadFixture(t)
	f.saveChannels(t, 10)
	f.runLoopInline()
	var pages [2][]nodepool.ChainSummary
	for index, summarize := range []bool{false, true} {
		response, err := f.partition.listChains(t.Context(), &cairnv1.ListChainsRequest{StartChain: 1, Limit: 3, Summarize: summarize})
		require.NoError(t, err)
		require.Equal(t, summarize, response.Chains == nil)
		pages[index], _, err = nodepool.ParseChainSummaries(response, 1, protocol.AdminChain)
		require.NoError(t, err)
	}
	require.Len(t, pages[1], 3)
	require.Equal(t, pages[0], pages[1])
}
