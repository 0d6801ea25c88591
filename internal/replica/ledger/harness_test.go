package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

const initialBalance = 1_000_000

var ownerKey, registrarKey = protocoltest.DeriveKey(1), protocoltest.DeriveKey(2)

// manualLoop is an eventloop.Loop whose tasks run only when a test says so.
type manualLoop struct {
	tasks, timers []func()
	// delayed holds tasks by the number of the call to runTasks that posts them.
	delayed   map[int][]func()
	callCount int
	// drawDelay, if set, returns the delay of an offloaded task, in calls to runTasks.
	drawDelay func() int
	afterTask func() // may be nil
}

func (m *manualLoop) Now() time.Time   { return time.Time{} }
func (m *manualLoop) Post(task func()) { m.tasks = append(m.tasks, task) }

func (m *manualLoop) Schedule(_ time.Duration, task func()) func() {
	m.timers = append(m.timers, task)
	return func() {}
}

func (m *manualLoop) Offload(work, done func()) {
	m.postDelayed(func() {
		work()
		m.postDelayed(done)
	})
}

func (m *manualLoop) postDelayed(task func()) {
	dueCall := m.callCount
	if m.drawDelay != nil {
		dueCall += m.drawDelay()
	}
	if dueCall == m.callCount {
		m.Post(task)
	} else {
		m.delayed[dueCall] = append(m.delayed[dueCall], task)
	}
}

func (m *manualLoop) RunParallel(count int, work func(int)) {
	for index := range count {
		work(index)
	}
}

// runTasks fires the timers and runs at most limit tasks.
func (m *manualLoop) runTasks(limit int) {
	m.callCount++
	m.tasks, m.timers = slices.Concat(m.tasks, m.timers, m.delayed[m.callCount]), nil
	delete(m.delayed, m.callCount)
	for ; limit > 0 && len(m.tasks) > 0; limit-- {
		task := m.tasks[0]
		m.tasks = m.tasks[1:]
		task()
		if m.afterTask != nil {
			m.afterTask()
		}
	}
}

func (m *manualLoop) runUntilIdle() { m.runTasks(1 << 20) }

// testNetwork is one partition on two nodes: reference never fails, and subject
// is under test. It delivers each batch's messages and acks in the next batch.
type testNetwork struct {
	t                  require.TestingT
	genesis            *protocol.Genesis
	verifier           *protocol.Verifier
	reference, subject *testNode
	batches            []*protocol.CertifiedBatch
	next               Input
	operationCount     uint64
	isFetchFailing     bool
}

type testNode struct {
	*Ledger
	network     *testNetwork
	options     Options
	loop        *manualLoop
	faults      *fault.Injector
	engine      *storage.MemoryEngine
	store       *storage.PartitionStore
	prunedBelow protocol.BatchHeight
	afterOpen   func()         // may be nil
	heads       *VerifiedHeads // may be nil
}

func newTestNetwork(t require.TestingT, chainCount int, options Options) *testNetwork {
	n := &testNetwork{t: t, genesis: &protocol.Genesis{
		Parameters: protocol.DefaultParameters(), Timestamp: 1_800_000_000_000,
		Committee: protocol.EpochRecord{
			Members: []protocol.Member{{Name: "member", Key: protocoltest.DeriveKey(3)}}, RegistrarKey: registrarKey,
			GovernanceKeys: []protocol.PublicKey{protocoltest.DeriveKey(4)}, GovernanceThreshold: 1, ProtocolVersion: protocol.Version3,
		},
	}}
	n.genesis.PartitionCount = 1
	n.next = Input{Timestamp: n.genesis.Timestamp, Epoch: &n.genesis.Committee}
	n.reference, n.subject = n.importGenesis(chainCount, DefaultOptions()), n.importGenesis(chainCount, options)
	var err error
	n.verifier, err = protocol.NewVerifier(n.genesis, nil, nil)
	require.NoError(t, err)
	n.reference.restartNode(1)
	n.subject.restartNode(1)
	return n
}

func (n *testNetwork) importGenesis(chainCount int, options Options) *testNode {
	node := &testNode{network: n, options: options, faults: fault.NewInjector(1)}
	node.engine = storage.NewMemoryEngine(node.faults)
	store, err := storage.NewStore(node.engine, node.faults).OpenPartition(0)
	require.NoError(n.t, err)
	var entries merkle.Batch
	var items []storage.Item
	for id := range protocol.ChainID(chainCount) {
		version, block := chain.NewGenesis(chain.Account{ID: id, Owner: ownerKey, Kind: protocol.ChainRelay, Balance: initialBalance}, merkle.Ref{}, nil)
		head, err := version.EncodeHead(block)
		require.NoError(n.t, err)
		items = append(items, storage.Item{Key: store.LocateHead(id, 0), Data: head})
		entries.Set(protocol.EncodeManifestKey(id), codec.Encode(new(protocol.NewManifestEntry(block, version.BlockHash(), 0))))
	}
	manifest, err := merkle.OpenMap(protocol.ManifestLayout, merkle.Ref{}, nil).Apply(&entries)
	require.NoError(n.t, err)
	pages, _, err := merkle.Diff(merkle.Map{}, manifest)
	require.NoError(n.t, err)
	for _, page := range pages {
		items = append(items, storage.Item{Key: store.LocateManifestPage(page.Ref), Data: page.Data})
	}
	n.genesis.ManifestRoots = []merkle.Ref{manifest.Root()}
	require.NoError(n.t, store.Import(items))
	require.NoError(n.t, store.CommitRestore(&storage.Savepoint{Certificate: n.genesis.Certificate(0)}, nil))
	return node
}

// restartNode crashes the node, keeping a fraction of its unsynced writes, and replays the log.
func (node *testNode) restartNode(keptFraction float64) {
	n := node.network
	node.reopenLedger(keptFraction)
	require.NoError(n.t, node.replayToPivot())
	for int(node.NextHeight()) <= len(n.batches) {
		batch, err := node.readBatch(node.NextHeight())
		require.NoError(n.t, err)
		require.NoError(n.t, node.Commit(node.executeBatch(batch), batch.Certificate))
		node.loop.runTasks(1)
	}
}

func (node *testNode) reopenLedger(keptFraction float64) {
	n := node.network
	node.loop, node.engine = &manualLoop{delayed: map[int][]func(){}}, node.engine.CloneAfterCrash(keptFraction)
	var err error
	node.store, err = storage.NewStore(node.engine, node.faults).OpenPartition(0)
	require.NoError(n.t, err)
	node.openLedger(nil)
}

func (node *testNode) openLedger(previouslyUnavailable []UnavailableChain) {
	n, savepoints := node.network, node.store.ListSavepoints()
	var err error
	node.Ledger, err = Open(Config{
		Options: node.options, Network: n.verifier.Network(), Verifier: n.verifier, Loop: node.loop, Store: node.store,
		Logger: slog.New(slog.DiscardHandler), ReadBatch: node.readBatch, FetchSnapshot: node.fetchSnapshot,
		PreviouslyUnavailable: previouslyUnavailable, Heads: node.heads,
	}, savepoints[len(savepoints)-1])
	require.NoError(n.t, err)
	if node.afterOpen != nil {
		node.afterOpen()
	}
}

func (node *testNode) replayToPivot() (err error) {
	for err == nil && node.IsReplaying() {
		tail, isDone := node.NewTail(), false
		for !tail.IsComplete() {
			batch, err := node.readBatch(tail.NextHeight())
			require.NoError(node.network.t, err)
			_, err = tail.AddBatch(&batch.Certificate.Header, batch.Summary.Encoded)
			require.NoError(node.network.t, err)
		}
		for node.ReplayTail(tail, func(result error) { err, isDone = result, true }); !isDone; {
			node.loop.runTasks(1)
		}
	}
	return err
}

func (node *testNode) readBatch(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	if height < node.prunedBelow {
		return nil, storage.ErrPruned
	}
	return node.network.batches[height-1], nil
}

func (node *testNode) pruneHistory() {
	node.prunedBelow = max(node.prunedBelow, node.RetentionFloor())
	require.NoError(node.network.t, node.store.CollectGarbage(node.Status().SavepointHeight))
}

// fetchSnapshot copies a snapshot from the reference node's store.
func (node *testNode) fetchSnapshot(id protocol.ChainID, entry protocol.ManifestEntry, _ *protocol.ManifestEntry, done func(error)) {
	n := node.network
	node.loop.postDelayed(func() {
		if n.isFetchFailing {
			done(errors.New("no source has the snapshot"))
			return
		}
		source, err := n.reference.pages.loadCheckpoint(id, entry)
		require.NoError(n.t, err)
		snapshot, err := source.version.Unpack(n.reference.pages).Export(source.buildBlock(id), nil)
		require.NoError(n.t, err)
		items := []storage.Item{{Key: node.store.LocateHead(id, entry.BatchHeight), Data: snapshot.Head}}
		for _, page := range snapshot.Added {
			items = append(items, storage.Item{Key: node.store.LocatePage(id, page.Kind, page.Ref), Data: page.Data})
		}
		done(node.store.Import(items))
	})
}

func (node *testNode) executeBatch(batch *protocol.CertifiedBatch) *Execution {
	execution, err := node.Execute(&batch.Certificate.Header, batch.Body, batch.Summary)
	require.NoError(node.network.t, err)
	return execution
}

func (node *testNode) corruptKey(key storage.Key) {
	require.NoError(node.network.t, node.engine.Write([]storage.Mutation{{Key: key[:], Value: []byte("corrupt")}}))
}

func (n *testNetwork) submitOperation(operation protocol.Operation) {
	var entropy [16]byte
	n.operationCount++
	binary.BigEndian.PutUint64(entropy[8:], n.operationCount)
	operation.ID = protocol.ComposeOperationID(n.next.Timestamp, entropy)
	request := chain.Request{Operation: &operation, Digest: operation.ComputeDigest(n.verifier.Network().ID), Key: ownerKey}
	if operation.Kind == protocol.OperationOpenChain {
		request.Key = registrarKey
	}
	n.next.Operations = append(n.next.Operations, request)
}

func (n *testNetwork) submitPayment(sender, recipient protocol.ChainID) {
	n.submitOperation(protocol.Operation{Chain: sender, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: 1}}})
}

// buildBatch returns the next batch as a voter would decode it.
func (n *testNetwork) buildBatch(leader *testNode, elapsed time.Duration) (*Execution, *protocol.CertifiedBatch) {
	n.next.Timestamp = n.next.Timestamp.Add(elapsed)
	built, err := leader.Build(n.next)
	require.NoError(n.t, err)
	body, summary, err := protocol.DecodeBody(n.verifier.Network(), 0, built.Summary.Encoded)
	require.NoError(n.t, err)
	batch := &protocol.CertifiedBatch{Body: body, Summary: summary, Certificate: &protocol.Certificate{
		Phase: protocol.PhaseCommit, Header: protocol.Header{
			Height: leader.NextHeight(), Timestamp: n.next.Timestamp, BodyHash: summary.BodyHash,
			ManifestRoot: built.ManifestRoot, ReplayFrom: built.ReplayFrom,
		},
	}}
	batch.Certificate.Header.SetVersionFields(n.next.Epoch, body, protocol.Salt{})
	return built, batch
}

// certifyBatch builds a batch on leader and commits it on both nodes. The subject
// runs taskCount tasks between execution and commit. It returns the subject's
// excluded chains.
func (n *testNetwork) certifyBatch(leader *testNode, elapsed time.Duration, taskCount int) []protocol.ChainID {
	built, batch := n.buildBatch(leader, elapsed)
	if leader != n.subject {
		built = n.subject.executeBatch(batch)
	}
	n.subject.loop.runTasks(taskCount)
	excluded := n.subject.ListExcluded(built)
	n.commitBatch(built, batch)
	return excluded
}

// commitBatch commits batch on both nodes. execution is that of the subject.
func (n *testNetwork) commitBatch(execution *Execution, batch *protocol.CertifiedBatch) {
	n.batches = append(n.batches, batch)
	require.NoError(n.t, n.subject.Commit(execution, batch.Certificate))
	require.NoError(n.t, n.reference.Commit(n.reference.executeBatch(batch), batch.Certificate))
	n.reference.loop.runUntilIdle()
	n.requireStoredOutcomes(execution)
	n.deliverOutputs(batch.Body)
}

func (n *testNetwork) requireStoredOutcomes(execution *Execution) {
	outcomeCount := 0
	for request, outcome := range execution.IterateOutcomes {
		sender, err := n.reference.ReadChain(request.Operation.Chain)
		require.NoError(n.t, err)
		stored, _, err := sender.FindOutcome(request.Operation.ID)
		require.NoError(n.t, err)
		require.Equal(n.t, stored, outcome)
		outcomeCount++
	}
	require.Len(n.t, execution.Authorizations, outcomeCount)
}

func (n *testNetwork) deliverOutputs(body *protocol.Body) {
	n.next = Input{Timestamp: n.next.Timestamp, Epoch: n.next.Epoch, Acks: slices.Clone(body.EmittedAcks)}
	for i := range body.Blocks {
		n.next.Messages = append(n.next.Messages, body.Blocks[i].Outgoing...)
	}
}

// certifyBatches certifies batches 5 s apart, with delivery retried from the outboxes.
func (n *testNetwork) certifyBatches(batchCount int) {
	for range batchCount {
		for _, id := range n.reference.ListSenders() {
			sender, err := n.reference.ReadChain(id)
			require.NoError(n.t, err)
			require.NoError(n.t, sender.IterateOutbox(0, 0, func(entry *protocol.OutboxEntry) bool {
				n.next.Messages = append(n.next.Messages, entry.Message)
				return true
			}))
		}
		n.certifyBatch(n.reference, 5*time.Second, 0)
		n.subject.loop.runUntilIdle()
	}
}

// compareNodes reports the first chain that differs between the nodes, or a
// total balance other than the supply.
func (n *testNetwork) compareNodes(supply protocol.Amount) error {
	ids, err := n.reference.ListChains(0, 1<<20)
	require.NoError(n.t, err)
	for _, id := range ids {
		expected, err := n.reference.ReadChain(id)
		require.NoError(n.t, err)
		actual, err := n.subject.ReadChain(id)
		if err != nil {
			return err
		}
		if actual.BlockHash() != expected.BlockHash() || actual.ComputeStateHash() != expected.ComputeStateHash() ||
			actual.OutboxCount() != expected.OutboxCount() {
			return fmt.Errorf("chain %d differs at height %d", id, actual.Height())
		}
		if err := actual.VerifyPages(); err != nil {
			return err
		}
		supply -= actual.State().Balance
	}
	if supply != 0 {
		return fmt.Errorf("balances differ from the supply by %d", supply)
	}
	return nil
}
