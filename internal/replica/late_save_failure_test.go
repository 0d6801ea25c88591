package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

func TestSaveThatFailsAfterTheLedgerHasClosedStopsItsChain(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.waitUntil("failed write", n.faults.HasFailedWrite)
	require.NoError(t, n.CheckChain(0), "the result of the write must not have reached the loop")
	n.faults.Set(fault.Settings{})

	n.runTask(func() { n.closeLedger(ErrNotReady) })

	c.waitUntil("serving node", func() bool { return n.Status().Serving })
	require.ErrorIs(t, n.CheckChain(0), ledger.ErrChainStopped)
	require.NoError(t, n.CheckChain(1))
	c.restartNodesAndPay(c.nodes[:1])
}

func TestChainStaysStoppedWhileTheLedgerIsClosed(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	c.loseChainSave(n)

	n.runTask(func() { n.closeLedger(ErrNotReady) })

	require.ErrorIs(t, n.CheckChain(0), ledger.ErrChainStopped)
}
