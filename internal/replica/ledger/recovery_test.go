package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// waitForState runs the tasks of node until chain id has state, and returns the error of a read.
func (node *testNode) waitForState(id protocol.ChainID, state ChainState) error {
	for node.cache.findSlot(id).state != state {
		require.NotEmpty(node.network.t, node.loop.tasks, "chain %d never became %s", id, state)
		node.loop.runTasks(1)
	}
	handle := node.TakeChainHandle(id)
	_, err := handle.Load()
	return err
}

// A save reads the previous checkpoint's pages to find the obsolete ones.
func TestSaveThatFindsACorruptPageRefusesTheChainUntilItIsFetched(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	for key := range byte(8) {
		n.submitOperation(protocol.Operation{Kind: protocol.OperationSetRecord, Key: []byte{1 + key}, Value: make([]byte, 17_000)})
	}
	n.certifyRecordCheckpoint(1, 5*time.Second)
	n.subject.loop.runUntilIdle()
	n.subject.restartNode(0)
	n.certifyRecordCheckpoint(2, 0)
	n.subject.corruptKey(n.subject.store.LocatePage(0, chain.MapRecords, n.subject.cache.slots.findSlot(0).stored.exportBase.RecordsRoot))

	require.ErrorIs(t, n.subject.waitForState(0, StateRefused), ErrChainRefused)

	n.certifyBatches(2)
	require.NoError(t, n.compareNodes(initialBalance))
	n.isFetchFailing = true
	n.subject.pruneHistory()
	n.subject.restartNode(0)
	require.NoError(t, n.compareNodes(initialBalance))
}

func TestRepairFetchesTheCheckpointIfTheLogIsUnreadable(t *testing.T) {
	n := newTestNetwork(t, 1, DefaultOptions())
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	n.certifyRecordCheckpoint(1, 5*time.Second)
	require.ErrorIs(t, n.subject.waitForState(0, StateStopped), ErrChainStopped)
	n.subject.faults.Set(fault.Settings{})
	n.certifyBatches(1)

	n.subject.prunedBelow = 2
	n.subject.restartNode(1)

	require.ErrorIs(t, n.subject.waitForState(0, StateRefused), storage.ErrPruned)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(initialBalance))
}
