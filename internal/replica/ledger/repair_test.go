package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The save of the first checkpoint ends between two steps of the repair.
func TestRepairInSeveralStepsReachesTheLatestCheckpointWithoutPeers(t *testing.T) {
	n, stopped := newTestNetwork(t, 2, DefaultOptions()), protocol.ChainID(1)
	n.isFetchFailing = true
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &stopped}})
	for range 3 {
		n.submitPayment(stopped, 0)
		for range DefaultOptions().RepairStepBatches {
			n.certifyBatch(n.reference, time.Second, 10)
		}
	}
	require.ErrorIs(t, n.compareNodes(2*initialBalance), ErrChainStopped)

	n.subject.faults.Set(fault.Settings{})
	n.subject.restartNode(1)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(2*initialBalance))
}

// holdTasks removes the loop's tasks, and returns the function that posts them again.
func (m *manualLoop) holdTasks() (release func()) {
	held := m.tasks
	m.tasks = nil
	return func() { m.tasks = append(m.tasks, held...) }
}

// certifyRecordCheckpoint certifies a batch that sets the only record of chain 0 and checkpoints it.
func (n *testNetwork) certifyRecordCheckpoint(value byte, elapsed time.Duration) {
	n.submitOperation(protocol.Operation{Kind: protocol.OperationSetRecord, Key: []byte{0}, Value: []byte{value}})
	n.next.Checkpoints = []protocol.ChainID{0}
	n.certifyBatch(n.reference, elapsed, 0)
}

// The repair queues its save behind two savepoints. Only the second needs that save.
func TestSavepointListsRepairedChainWhoseSaveIsStillQueued(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.isFetchFailing = true
	n.certifyBatch(n.reference, 5*time.Second, 0)
	releaseWrite := n.subject.loop.holdTasks()
	n.certifyBatch(n.reference, 5*time.Second, 0)
	n.certifyRecordCheckpoint(1, 5*time.Second)
	n.subject.repairer.postRefusal(0, storage.ErrInjected)
	n.subject.loop.runUntilIdle()
	require.True(t, n.subject.IsRunning(0))

	for releaseWrite(); n.subject.Status().SavepointHeight < 3; {
		n.subject.loop.runTasks(1)
	}
	n.subject.restartNode(0)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(initialBalance))
}

func TestRepairOfIdleChainNeedsNoBatchThatWasPrunedMeanwhile(t *testing.T) {
	for _, isFetchSlow := range []bool{false, true} { // Otherwise the verification of pages is slow.
		n := newTestNetwork(t, 1, DefaultOptions())
		n.isFetchFailing = !isFetchSlow
		if isFetchSlow {
			n.subject.corruptKey(n.subject.store.LocateHead(0, 0))
		}
		n.subject.repairer.postRefusal(0, storage.ErrInjected)
		for r := n.subject.repairer; isFetchSlow && r.fetchCount == 0 || !isFetchSlow && !r.isStepping; {
			n.subject.loop.runTasks(1)
		}
		releaseRepair := n.subject.loop.holdTasks()
		n.certifyBatches(3)
		n.subject.pruneHistory()
		releaseRepair()
		n.subject.loop.runUntilIdle()
		require.NoError(t, n.compareNodes(initialBalance), "slow fetch: %t", isFetchSlow)
	}
}

// Checkpoints 1 and 3 share a page. The save of checkpoint 2 makes it obsolete, and
// is still in progress when checkpoint 3 can be fetched.
func TestSlowSaveDoesNotMakeFetchedPageObsolete(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.certifyRecordCheckpoint(1, 0)
	n.subject.loop.runUntilIdle()
	n.certifyRecordCheckpoint(2, 0)
	releaseSave := n.subject.loop.holdTasks()
	n.certifyRecordCheckpoint(1, 0)
	n.subject.corruptKey(n.subject.store.LocateHead(0, 1))
	n.subject.repairer.postRefusal(0, storage.ErrCorrupt)
	n.subject.loop.runUntilIdle()

	releaseSave()
	for range 4 {
		n.certifyBatches(1)
		n.subject.pruneHistory()
	}
	n.subject.restartNode(1)
	require.NoError(t, n.compareNodes(initialBalance))
}

func TestInheritedStoppedChainIsNotRepaired(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	n.certifyRecordCheckpoint(1, 5*time.Second)
	n.subject.loop.runUntilIdle()
	n.subject.faults.Set(fault.Settings{})

	n.subject.Close()
	n.subject.openLedger(n.subject.ListUnavailable())
	n.subject.loop.runUntilIdle()
	require.ErrorIs(t, n.compareNodes(initialBalance), ErrChainStopped)
}

// The queue holds a save of the repair, a savepoint, and a save that fails.
func TestSaveThatFailsAfterRepairNeedsNoPrunedBatch(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.isFetchFailing = true
	n.certifyRecordCheckpoint(1, 0)
	releaseSave := n.subject.loop.holdTasks()
	n.subject.repairer.postRefusal(0, storage.ErrInjected)
	n.certifyBatch(n.reference, 0, 2)  // The first repair step starts below this batch.
	for range maxInlineRepairBatches { // The second is then offloaded too.
		n.certifyBatch(n.reference, 0, 0)
	}
	n.certifyBatch(n.reference, 5*time.Second, 2)
	n.certifyRecordCheckpoint(2, 5*time.Second)
	for releaseSave(); n.subject.Status().SavepointHeight == 0; {
		n.subject.loop.runTasks(1)
	}
	n.subject.pruneHistory()
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	n.subject.loop.runUntilIdle()

	n.subject.faults.Set(fault.Settings{})
	n.subject.restartNode(1)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(initialBalance))
}

func TestRepairedChainIsUnknownUntilItsFirstBlock(t *testing.T) {
	const laterChain = 1
	n := newTestNetwork(t, 1, DefaultOptions())
	savepoint := &storage.Savepoint{Certificate: n.genesis.Certificate(0), Unsaved: []storage.UnsavedChain{{Chain: laterChain, ReplayFrom: 1}}}
	require.NoError(t, n.subject.store.CommitRestore(savepoint, nil))
	n.subject.restartNode(1)
	n.subject.loop.runUntilIdle()
	_, err := n.subject.ReadChain(laterChain)
	require.ErrorIs(t, err, ErrUnknownChain)
	_, ok := n.subject.PeekChain(laterChain)
	require.False(t, ok)
}

// stopChainAfterCheckpoint fails the save of a checkpoint of chain 0, and then certifies savepoints that do not affect it.
func (n *testNetwork) stopChainAfterCheckpoint() {
	n.isFetchFailing = true
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	n.certifyRecordCheckpoint(1, 5*time.Second)
	for range 3 {
		n.certifyBatch(n.reference, 5*time.Second, 0)
	}
	n.subject.loop.runUntilIdle()
	n.subject.faults.Set(fault.Settings{})
}

// A restore can leave a gap in the log that no peer can refill.
func TestRepairReadsNoBatchBetweenLatestCheckpointAndNextEffect(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.stopChainAfterCheckpoint()
	n.subject.Close()
	n.subject.openLedger(nil)
	readBatch := n.subject.config.ReadBatch
	n.subject.config.ReadBatch = func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
		if height == 3 {
			return nil, storage.ErrCorrupt
		}
		return readBatch(height)
	}
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(initialBalance))
}

func TestChainIsReplayedFromSavepointWithoutItsReplayHeight(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.stopChainAfterCheckpoint()
	savepoints := n.subject.store.ListSavepoints()
	savepoints[len(savepoints)-1].Unsaved[0].ReplayFrom = 0
	n.subject.Close()
	n.subject.openLedger(nil)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(initialBalance))
}
