package replica

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	testChainCount = 4
	// virtualTimeout is measured on the scheduler's clock.
	virtualTimeout = 30 * time.Second
	// version4TestPrefix starts the name of each test whose clusters need protocol version 4.
	version4TestPrefix = "TestVersion4"
)

var ownerSigner = protocoltest.NewSigner("owner")

// genesisVersion is the protocol version with which every cluster of the current pass starts.
var genesisVersion uint32 = protocol.Version4

// TestMain runs the tests in two passes, because a replica drives the engine of either version.
func TestMain(m *testing.M) {
	if m.Run() == 0 && flag.Lookup("test.fuzz").Value.String()+flag.Lookup("test.list").Value.String() == "" {
		genesisVersion = protocol.Version3
		m.Run()
	}
}

// skipUnlessVersion restricts a test to the pass in which clusters start with version.
func skipUnlessVersion(t *testing.T, version uint32) {
	if genesisVersion != version {
		t.Skipf("needs protocol version %d", version)
	}
}

// testCluster is one partition on every validator, in virtual time.
type testCluster struct {
	*eventloop.Scheduler
	t              *testing.T
	committee      *protocoltest.Committee
	accounts       []genesis.Account
	nodes          []*testNode
	configure      func(*Config)
	operationCount uint64
	// oneWayDelay, if set, is added between nodes, and makes a node's messages to itself immediate.
	oneWayDelay time.Duration
}

type testNode struct {
	*Replica
	cluster *testCluster
	signer  protocol.Signer
	loop    *eventloop.VirtualLoop
	files   vfs.FS
	engine  *storage.MemoryEngine
	faults  *fault.Injector
	// progress outlasts the replacement of files and engine.
	progress consensus.Progress
	// interceptFileCall, if set, runs before each call on the log's files.
	interceptFileCall func(errorfs.Op) error
	// dropsBatches and dropsDeliveries make the node send nothing on those lanes.
	dropsBatches, dropsDeliveries bool
	// interceptSend, if set, replaces each payload that the node sends.
	interceptSend func(to protocol.PublicKey, lane peer.Lane, payload []byte) []byte
	// sendDelay is added to the latency of each message that the node sends.
	sendDelay time.Duration
}

// genesisOption alters the genesis document or the accounts of a cluster before its launch.
type genesisOption func(*testCluster)

func withLeaderTerm(term time.Duration) genesisOption {
	return func(c *testCluster) {
		c.committee.Record.LeaderTerm, c.committee.Genesis.Committee.LeaderTerm = term, term
	}
}

// launchCluster returns a ready cluster of four validators. configure, if set, alters each Config.
func launchCluster(t *testing.T, configure func(*Config), options ...genesisOption) *testCluster {
	return launchCommittee(t, 4, configure, options...)
}

func launchCommittee(t *testing.T, memberCount int, configure func(*Config), options ...genesisOption) *testCluster {
	if strings.HasPrefix(t.Name(), version4TestPrefix) {
		skipUnlessVersion(t, protocol.Version4)
	}
	t.Parallel()
	t.Logf("protocol version %d", genesisVersion)
	c := &testCluster{
		Scheduler: eventloop.NewScheduler(1, protocoltest.GenesisTime.Time()), t: t,
		committee: protocoltest.NewCommittee(memberCount, 1), configure: configure,
	}
	document := c.committee.Genesis
	document.LaunchDeadline = document.Timestamp.Add(time.Minute)
	document.OperationTTL, document.OutcomeRetention = 4*time.Second, 6*time.Second
	document.CheckpointInterval, document.SavepointInterval = 2*time.Second, time.Second
	for id := range protocol.ChainID(testChainCount) {
		c.accounts = append(c.accounts, genesis.Account{ID: id, Owner: ownerSigner.PublicKey(), Kind: protocol.ChainAccount, Balance: 1000})
	}
	c.committee.Record.ProtocolVersion, document.Committee.ProtocolVersion = genesisVersion, genesisVersion
	for _, applyOption := range options {
		applyOption(c)
	}
	require.NoError(t, versions.CommitAccounts(document, genesis.IterateSlice(c.accounts)))
	c.committee.Network = document.Network()
	for _, signer := range c.committee.Members {
		faults := fault.NewInjector(1)
		c.nodes = append(c.nodes, &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(faults), faults: faults})
	}
	for _, n := range c.nodes {
		n.restartProcess()
	}
	c.waitUntilReady()
	return c
}

func (n *testNode) restartProcess() {
	c := n.cluster
	if n.loop != nil {
		n.loop.Stop()
	}
	n.loop = c.NewLoop()
	config := Config{
		Genesis: c.committee.Genesis, Verifier: c.committee.NewVerifier(c.t), Signer: n.signer, Loop: n.loop, Sender: n,
		RestoreBudget: statesync.NewBudget(1, 4, 2), Logger: slog.New(slog.DiscardHandler), Options: DefaultOptions(),
		Rand:         rand.New(rand.NewPCG(uint64(c.Now().UnixNano()), uint64(slices.Index(c.nodes, n)))),
		ListArchives: func() []protocol.PublicKey { return nil },
	}
	config.Progress, config.RecordProgress = n.progress, func(record consensus.ProgressRecord) error {
		n.progress = consensus.Progress{Record: record}
		return nil
	}
	config.Options.BatchInterval = proposer.NominalInterval
	var err error
	config.Store, err = storage.NewStore(n.engine, n.faults).OpenPartition(0)
	require.NoError(c.t, err)
	files := errorfs.Wrap(n.files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if n.interceptFileCall == nil {
			return nil
		}
		return n.interceptFileCall(call)
	}))
	config.Log, config.Recovered, err = storage.OpenLog(files, "/log", 4<<10, n.faults)
	require.NoError(c.t, err)
	config.ImportGenesis = func() error {
		return versions.ImportGenesis(config.Genesis, 0, genesis.IterateSlice(c.accounts), config.Store)
	}
	if c.configure != nil {
		c.configure(&config)
	}
	n.Replica, err = New(config)
	require.NoError(c.t, err)
	n.Start()
}

func (n *testNode) Send(to protocol.PublicKey, _ protocol.PartitionID, lane peer.Lane, payload []byte) {
	if lane == peer.LaneDelivery && n.faults.IsDeliveryHeld() && delivery.IsStreamMessage(payload) {
		return
	}
	if n.interceptSend != nil {
		payload = n.interceptSend(to, lane, payload)
	}
	if to == n.self && n.cluster.oneWayDelay > 0 {
		n.HandleMessage(to, lane, payload)
		return
	}
	for _, other := range n.cluster.nodes {
		if other.signer.PublicKey() == to && (lane != peer.LaneBatches || !n.dropsBatches) && (lane != peer.LaneDelivery || !n.dropsDeliveries) {
			n.cluster.Schedule(time.Millisecond+n.sendDelay+n.cluster.oneWayDelay, func() { other.HandleMessage(n.self, lane, payload) })
		}
	}
}

func (n *testNode) ListPeers() (peers []peer.Info) {
	for _, other := range n.cluster.nodes {
		if other != n {
			peers = append(peers, peer.Info{Key: other.signer.PublicKey()})
		}
	}
	return peers
}

func (c *testCluster) waitUntil(goal string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(virtualTimeout, condition), "no %s within %s", goal, virtualTimeout)
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	c.waitUntil("ready cluster", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			return n.Status().Phase != PhaseReady || len(n.Status().UnavailableChains) > 0
		})
	})
}

func (c *testCluster) signOperation(operation protocol.Operation) *protocol.Operation {
	operation.Signature = ownerSigner.Sign(operation.ComputeDigest(c.committee.Network.ID))
	return &operation
}

// newTransfer returns a transfer whose ID has the timestamp of now plus clockOffset.
func (c *testCluster) newTransfer(sender, recipient protocol.ChainID, clockOffset time.Duration) *protocol.Operation {
	var entropy [16]byte
	c.operationCount++
	binary.BigEndian.PutUint64(entropy[8:], c.operationCount)
	return c.signOperation(protocol.Operation{
		ID:    protocol.ComposeOperationID(protocol.NewTimestamp(c.Now().Add(clockOffset)), entropy),
		Chain: sender, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: 1}},
	})
}

// startOperations returns a map that receives each result under its operation's index.
func (n *testNode) startOperations(operations ...*protocol.Operation) map[int]Result {
	results := map[int]Result{}
	n.Submit(operations, func(index int, result Result) {
		require.NotContains(n.cluster.t, results, index, "second result of one operation")
		results[index] = result
	})
	return results
}

func (n *testNode) submitOperation(operation *protocol.Operation) Result {
	n.cluster.t.Helper()
	results := n.startOperations(operation)
	n.cluster.waitUntil("result", func() bool { return len(results) == 1 })
	return results[0]
}

// payWithoutCheckpoint leaves a block that no checkpoint covers. In version 4 that takes two
// payments, because the first block of an idle chain is a checkpoint.
func (n *testNode) payWithoutCheckpoint(sender, recipient protocol.ChainID) Result {
	if genesisVersion >= protocol.Version4 {
		require.NoError(n.cluster.t, n.submitOperation(n.cluster.newTransfer(sender, recipient, 0)).Err)
	}
	result := n.submitOperation(n.cluster.newTransfer(sender, recipient, 0))
	require.NoError(n.cluster.t, result.Err)
	return result
}

// stopChain fails the next save of chain id on each of nodes.
func (c *testCluster) stopChain(id protocol.ChainID, nodes ...*testNode) {
	for _, n := range nodes {
		n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &id}, AppliedFraction: 1})
	}
	require.NoError(c.t, nodes[0].submitOperation(c.newTransfer(id, (id+1)%testChainCount, 0)).Err)
	for _, n := range nodes {
		c.waitUntil("stopped chain", func() bool { return !n.ledger.IsRunning(id) })
		n.faults.Set(fault.Settings{})
	}
}
