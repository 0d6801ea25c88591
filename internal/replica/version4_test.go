package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

func (n *testNode) getLatestSavepoint() engine.Savepoint {
	savepoints := versions.ListSavepoints(n.config.Store)
	return savepoints[len(savepoints)-1]
}

func (n *testNode) waitForSavepoint() {
	height := n.Status().AppliedHeight
	n.cluster.waitUntil("savepoint", func() bool { return n.ledger.Status().SavepointHeight > height })
}

func (n *testNode) readChain(id protocol.ChainID) engine.Chain {
	chain, err := n.ledger.ReadChain(id)
	require.NoError(n.cluster.t, err)
	return chain
}

func (c *testCluster) newNamedRecordWrite(id protocol.ChainID, name string, value []byte) *protocol.Operation {
	return c.signOperation(protocol.Operation{
		ID: c.newTransfer(id, 0, 0).ID, Chain: id, Kind: protocol.OperationSetRecord, Key: []byte(name), Value: value,
	})
}

// failChainSaves makes every save of chain id fail on n.
func (n *testNode) failChainSaves(id protocol.ChainID, holdsDelivery bool) {
	n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &id}, HoldDelivery: holdsDelivery})
}

// restartWithoutSnapshots returns the filter that keeps the node from fetching and serving snapshots.
func (n *testNode) restartWithoutSnapshots() *snapshotFilter {
	c, filter := n.cluster, &snapshotFilter{n, true}
	previous := c.configure
	c.configure = func(config *Config) {
		if previous != nil {
			previous(config)
		}
		config.Sender = filter
	}
	n.restartProcess()
	c.configure = previous
	return filter
}

// waitUntilSaved returns once nothing is undelivered, and each node's latest savepoint has the latest block of every chain.
func (c *testCluster) waitUntilSaved() {
	c.waitUntilReady()
	for _, n := range c.nodes {
		c.waitUntil("covered chains", func() bool {
			status := n.ledger.Status()
			return status.OutboxMessages == 0 && status.UncoveredChains == 0
		})
	}
	c.RunFor(2 * c.committee.Network.CheckpointInterval)
	for _, n := range c.nodes {
		n.waitForSavepoint()
		require.Empty(c.t, n.getLatestSavepoint().Unsaved)
	}
}

// requireIntactStores restarts each node without snapshots of peers, and then reads all of its store.
func (c *testCluster) requireIntactStores() {
	for _, n := range c.nodes {
		n.restartWithoutSnapshots()
		c.waitUntil("open ledger", func() bool { return n.ledger != nil })
		require.Empty(c.t, n.ledger.ListUnavailable())
		c.waitUntilReady()
		require.NoError(c.t, n.ScrubChains(func(int) error { return nil }))
		c.RunFor(100 * time.Millisecond)
		require.Empty(c.t, n.ledger.ListUnavailable())
	}
}

// Every validator fails to save a checkpoint whose record has messages of several blocks, so only their logs have those (F1, P3).
func TestVersion4ReplaysAnUnsavedChainWithItsUndeliveredPayments(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	n := c.nodes[0]
	c.holdDelivery(true)
	require.NoError(t, n.submitOperation(c.newPayroll(0, []protocol.ChainID{1, 2, 3})).Err)
	n.waitForSavepoint()
	for _, each := range c.nodes {
		each.failChainSaves(0, true)
	}
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.waitUntil("stopped chain", func() bool { return n.CheckChain(0) != nil })
	require.ErrorIs(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err, engine.ErrChainStopped)
	_, isReadable := n.PeekChain(0, false)
	require.False(t, isReadable)
	c.RunFor(10 * time.Second)
	require.Len(t, n.getLatestSavepoint().Unsaved, 1)

	c.holdDelivery(true)
	for _, each := range c.nodes {
		each.restartWithoutSnapshots()
	}
	c.waitUntilReady()
	require.EqualValues(t, 4, n.readChain(0).CountUndelivered())
	height := n.readChain(0).Height()
	c.holdDelivery(false)

	c.waitUntilSaved()
	require.Equal(t, height, n.readChain(0).Height(), "the repair must save the chain without another checkpoint")
	for id, expected := range []protocol.Amount{996, 1002, 1001, 1001} {
		require.Equal(t, expected, n.readChain(protocol.ChainID(id)).State().Balance)
	}
	c.requireIntactStores()
}

func TestVersion4StopsThePartitionAfterAFailedSavepoint(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	hung := &hungStoreLoop{Loop: n.startup.storeLoop.Loop, isHung: true}
	n.startup.storeLoop.Loop = hung
	c.waitUntil("hung write", func() bool { return n.ledger.Status().QueuedSaves > 0 })
	durableHeight := n.getLatestSavepoint().Header.Height

	// Only the store sees the fault, because nothing else runs meanwhile.
	n.faults.Set(fault.Settings{DiskFull: true})
	require.Error(t, n.engine.Write(nil))
	n.faults.Set(fault.Settings{})
	hung.isHung = false
	for _, resumeWrite := range hung.held {
		resumeWrite()
	}

	c.waitUntil("stopped partition", func() bool { return n.Status().Phase == PhaseStopped })
	require.Error(t, n.submitOperation(c.newTransfer(2, 3, 0)).Err)
	_, isReadable := n.PeekChain(2, false)
	require.False(t, isReadable)
	n.engine = n.engine.CloneAfterCrash(1)
	n.restartWithoutSnapshots()
	require.Equal(t, durableHeight, n.getLatestSavepoint().Header.Height)
	c.waitUntilSaved()
	require.EqualValues(t, 1001, n.readChain(1).State().Balance)
}

func TestVersion4BoundsTheBacklogOfAHungStore(t *testing.T) {
	const recordBytes, maxBacklogBytes = 60_000, 4 << 20
	c := launchCluster(t, func(config *Config) { config.Options.Ledger.CacheBytes = 2 * maxBacklogBytes })
	n := c.nodes[0]
	hung := &hungStoreLoop{Loop: n.startup.storeLoop.Loop, isHung: true}
	n.startup.storeLoop.Loop = hung
	c.waitUntil("hung write", func() bool { return n.ledger.Status().QueuedSaves > 0 })
	for index := range 2 * maxBacklogBytes / recordBytes {
		require.NoError(t, c.nodes[1].submitOperation(c.newNamedRecordWrite(0, "key", bytes.Repeat([]byte{byte(index)}, recordBytes))).Err)
	}
	require.Less(t, n.ledger.Status().SaveBacklogBytes, uint64(maxBacklogBytes+2*recordBytes))
	c.waitUntil("report", func() bool { return n.Status().Err != nil })
	require.ErrorContains(t, n.Status().Err, "writes to store/")

	hung.isHung = false
	for _, resumeWrite := range hung.held {
		resumeWrite()
	}
	c.waitUntilSaved()
}

func (n *testNode) listSavepointFiles() []string {
	files, err := n.config.Store.PrepareSavepoints()
	require.NoError(n.cluster.t, err)
	names, err := files.ListNames()
	require.NoError(n.cluster.t, err)
	return slices.Sorted(slices.Values(names))
}

func TestVersion4CollectsPagesAndMergesTables(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	countPagesAfterWrites := func(writeCount int) int {
		for range writeCount {
			require.NoError(t, n.submitOperation(c.newNamedRecordWrite(0, "key", fmt.Append(nil, c.operationCount))).Err)
			c.RunFor(time.Second)
		}
		c.RunFor(20 * time.Second)
		keys, err := n.config.Store.ListKeys()
		require.NoError(t, err)
		return len(keys)
	}
	require.Equal(t, 1, countPagesAfterWrites(1))
	require.Equal(t, 1, countPagesAfterWrites(100))
	require.Less(t, len(n.listSavepointFiles()), 30)
	c.requireIntactStores()
}

func TestVersion4ReplaysACommitteeChangeInTheTail(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	n.waitForSavepoint()
	for range 2 { // Only the first block of an idle chain is a checkpoint.
		require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	}
	n.startSecondEpoch()
	epochStart := n.follower.applied.Header.Height
	n.waitForSavepoint()
	pivot := n.getLatestSavepoint().Header
	require.Less(t, pivot.ReplayFrom, epochStart-1)
	for _, stopped := range c.nodes {
		stopped.loop.Stop()
	}

	n.restartProcess()

	require.Zero(t, n.config.Verifier.LatestEpoch().Epoch)
	c.waitUntil("replay", func() bool { return n.Status().AppliedHeight >= pivot.Height })
	require.EqualValues(t, 1, n.config.Verifier.LatestEpoch().Epoch)
	require.EqualValues(t, 1, n.readChain(protocol.AdminChain).State().Epoch)
}

func TestVersion4AnswersARepeatUntilItsOutcomeExpires(t *testing.T) {
	c := launchCluster(t, nil)
	n, operation := c.nodes[0], c.newTransfer(0, 1, 0)
	first := n.submitOperation(operation)
	require.NoError(t, first.Err)
	require.Equal(t, Result{Outcome: first.Outcome, Repeated: true}, n.submitOperation(operation))
	altered := *operation
	altered.Legs = []protocol.Leg{{Recipient: 2, Amount: 1}}
	require.ErrorIs(t, n.submitOperation(c.signOperation(altered)).Err, ErrConflict)

	c.RunFor(2*c.committee.Network.OperationTTL + 2*v4.OutcomeBucketInterval)

	require.ErrorIs(t, n.submitOperation(operation).Err, ErrOutcomeUnknown, "an executed operation must not be reported as expired")
}

func TestVersion4RefusesControlsWithoutAControllerAndCongestedRecipients(t *testing.T) {
	c := launchCluster(t, nil, withLargeBalances)
	n := c.nodes[0]
	freeze := protocol.Operation{ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationFreeze}
	require.ErrorIs(t, n.submitOperation(c.signOperation(freeze)).Err, ErrInvalidOperation)

	c.stopChain(1, c.nodes...)
	c.RunFor(3 * time.Second)
	require.NoError(t, n.submitOperation(c.newPayroll(0, slices.Repeat([]protocol.ChainID{1}, v4.CongestionThreshold))).Err)
	c.waitUntil("parked messages", func() bool { return n.ledger.Status().OutboxMessages == 0 })
	require.ErrorIs(t, n.submitOperation(c.newTransfer(2, 1, 0)).Err, engine.ErrBackpressure)
	require.NoError(t, n.submitOperation(c.newTransfer(2, 3, 0)).Err)
	n.waitForSavepoint()

	for _, each := range c.nodes {
		each.restartWithoutSnapshots()
	}
	c.waitUntilReady()
	expected := protocol.Amount(10_000_000 - 1 + v4.CongestionThreshold)
	c.waitUntil("credits", func() bool { return n.readChain(1).State().Balance == expected })
	c.waitUntilSaved()
	require.NoError(t, n.submitOperation(c.newTransfer(2, 1, 0)).Err)
}

// One node at a time has a fault, so every operation must execute.
func TestVersion4KeepsEveryChainThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true }, withLeaderTerm(time.Second))
			model := faultModel{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), records: map[recordKey][]byte{}}
			for range 8 {
				model.runFault()
			}
			c.waitUntilSaved()
			c.requireIntactStores()
			model.requireState()
		})
	}
}

type recordKey struct {
	chain protocol.ChainID
	name  string
}

// faultModel holds what the certified operations must have left.
type faultModel struct {
	cluster        *testCluster
	random         *rand.Rand
	balanceChanges [testChainCount]int
	records        map[recordKey][]byte
}

func (m *faultModel) drawChain() protocol.ChainID {
	return protocol.ChainID(m.random.IntN(testChainCount))
}

// submitOperations writes few distinct values, so that pages which were garbage are needed again.
func (m *faultModel) submitOperations(entry *testNode) {
	c := m.cluster
	for range m.random.IntN(12) {
		payer, recipient := m.drawChain(), m.drawChain()
		key := recordKey{payer, fmt.Sprint(m.random.IntN(4))}
		operation := c.newNamedRecordWrite(payer, key.name, bytes.Repeat([]byte{byte(m.random.IntN(2))}, 20_000))
		if payer != recipient && m.random.IntN(2) == 0 {
			operation = c.newTransfer(payer, recipient, 0)
			m.balanceChanges[payer]--
			m.balanceChanges[recipient]++
		} else {
			m.records[key] = operation.Value
		}
		result := entry.submitOperation(operation)
		require.NoError(c.t, result.Err)
		require.Equal(c.t, protocol.ResultApplied, result.Outcome.Result)
		c.RunFor(time.Duration(m.random.IntN(700)) * time.Millisecond)
	}
}

func (m *faultModel) runFault() {
	c, index := m.cluster, m.random.IntN(len(m.cluster.nodes))
	n, entry := c.nodes[index], c.nodes[(index+1)%len(c.nodes)]
	c.holdDelivery(m.random.IntN(3) == 0)
	m.submitOperations(entry)
	kind := m.random.IntN(4)
	switch kind {
	case 0:
		n.failChainSaves(m.drawChain(), false)
	case 1:
		n.damageRecords(m.drawChain())
		require.NoError(c.t, n.ScrubChains(func(int) error { return nil }))
	case 2:
		n.loop.Stop()
		n.eraseLogAndStore()
	}
	m.submitOperations(entry)
	c.holdDelivery(false)
	if kind != 1 || m.random.IntN(2) == 0 {
		n.loop.Stop()
		n.engine = n.engine.CloneAfterCrash(m.random.Float64())
		n.restartProcess()
	}
	c.RunFor(time.Second)
	c.waitUntilReady()
	require.NoError(c.t, n.ScrubChains(func(int) error { return nil }))
	c.RunFor(time.Second)
	c.waitUntilReady()
}

func (m *faultModel) requireState() {
	t := m.cluster.t
	for _, n := range m.cluster.nodes {
		for id, change := range m.balanceChanges {
			require.EqualValues(t, 1000+change, n.readChain(protocol.ChainID(id)).State().Balance)
		}
		for key, expected := range m.records {
			value, _, err := n.readChain(key.chain).ReadRecord([]byte(key.name))
			require.NoError(t, err)
			require.Equal(t, expected, value)
		}
	}
}
