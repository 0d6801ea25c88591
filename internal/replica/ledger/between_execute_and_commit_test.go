package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestEvictionBeforeCommitChangesNoVersionOfAReader(t *testing.T) {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.certifyRecordCheckpoint(1, time.Second)
	n.subject.loop.runUntilIdle()
	version, err := n.subject.ReadChain(0)
	require.NoError(t, err)
	readOutcome := func() chain.Outcome {
		outcome, found, err := version.FindOutcome(n.batches[0].Body.Blocks[0].Operations[0].Operation.ID)
		require.True(t, found && err == nil, "the reader's version has lost its outcome, with error %v", err)
		return outcome
	}
	expected := readOutcome()

	n.submitOperation(protocol.Operation{Kind: protocol.OperationChangeOwner, Owner: ownerKey})
	_, batch := n.buildBatch(n.reference, time.Second)
	execution := n.subject.executeBatch(batch)
	n.subject.cache.evictSlot(n.subject.cache.slots.findSlot(0))
	n.subject.cache.evictionQueue = nil
	n.commitBatch(execution, batch)

	n.submitPayment(0, 1)
	n.certifyBatches(3)
	require.Equal(t, expected, readOutcome())
}

func TestRepairedChainStaysExcludedUnlessItsOperationsAreAuthorized(t *testing.T) {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.subject.repairer.refuseChain(n.subject.repairer.ensureLoaded(n.subject.cache.findSlot(0)), storage.ErrInjected)
	n.submitPayment(0, 1)
	_, batch := n.buildBatch(n.reference, time.Second)
	execution := n.subject.executeBatch(batch)
	require.NoError(t, n.subject.waitForState(0, StateRunning))

	for _, test := range []struct {
		isAuthorized bool
		expected     []protocol.ChainID
	}{{false, []protocol.ChainID{0}}, {true, nil}} {
		n.subject.ExecuteRepairedChains(execution, func(requests []chain.Request) bool {
			require.Len(t, requests, 1)
			require.Equal(t, ownerKey, requests[0].Key)
			return test.isAuthorized
		})
		require.Equal(t, test.expected, n.subject.ListExcluded(execution))
	}
	n.commitBatch(execution, batch)
}
