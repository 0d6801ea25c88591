package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func withLargeBalances(c *testCluster) {
	for index := range c.accounts {
		c.accounts[index].Balance = 10_000_000
	}
}

// newPayroll returns a transfer of 1 to each of recipients.
func (c *testCluster) newPayroll(sender protocol.ChainID, recipients []protocol.ChainID) *protocol.Operation {
	payroll := *c.newTransfer(sender, 0, 0)
	payroll.Legs = nil
	for _, recipient := range recipients {
		payroll.Legs = append(payroll.Legs, protocol.Leg{Recipient: recipient, Amount: 1})
	}
	return c.signOperation(payroll)
}

func (c *testCluster) holdDelivery(isHeld bool) {
	for _, n := range c.nodes {
		n.faults.Set(fault.Settings{HoldDelivery: isHeld})
	}
}

func TestChainThatFloodsOperationsLeavesOtherChainsTheirTurn(t *testing.T) {
	c := launchCluster(t, func(config *Config) {
		config.Options.MaxPendingOperations, config.Options.MaxBatchOperations = 2048, 8
	})
	n := c.nodes[0]
	for range 10 {
		refusals := n.startOperations(c.newTransfers(1100)...)
		c.RunFor(time.Millisecond)
		require.NotEmpty(t, refusals)
		n.requireResultWithin(time.Second, c.newTransfer(2, 3, 0))
	}
}

func TestBacklogOfOneChainIsBoundedOverAllItsChannels(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	c := launchCluster(t, func(config *Config) { config.Options.MaxChannelBacklog = protocol.MaxLegs }, withLargeBalances)
	n := c.nodes[0]
	var payrolls []*protocol.Operation
	for recipient := range protocol.ChainID(10) {
		require.NoError(t, n.submitOperation(c.newTransfer(0, 100+recipient, 0)).Err)
		payrolls = append(payrolls, c.newPayroll(0, slices.Repeat([]protocol.ChainID{100 + recipient}, protocol.MaxLegs)))
	}
	c.waitUntil("empty outbox", func() bool { return n.Status().Ledger.OutboxMessages == 0 })
	c.holdDelivery(true)
	results := n.startOperations(append(payrolls, c.newTransfer(2, 3, 0))...)
	c.waitUntil("results", func() bool { return len(results) == len(payrolls)+1 })
	for index := range 7 {
		require.NoError(t, results[index].Err)
	}
	require.ErrorIs(t, results[7].Err, ErrBackpressure)
	require.NoError(t, results[len(payrolls)].Err)
	require.Less(t, results[len(payrolls)].Outcome.BatchHeight, results[2].Outcome.BatchHeight, "a payment does not wait for the payrolls before it")
}

func TestBackpressuredOperationsLeaveTheSignatureChecksToOtherChains(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3) // Version 4 has no limit for a channel.
	const operationCount = 100
	c := launchCluster(t, func(config *Config) {
		config.Options.MaxChannelBacklog, config.Options.MaxBatchOperations = 4, 4
		config.Options.MaintenanceInterval = 200 * time.Millisecond
	}, withLeaderTerm(time.Minute), func(c *testCluster) {
		c.committee.Genesis.OperationTTL, c.committee.Genesis.OutcomeRetention = time.Minute, 2*time.Minute
	})
	follower := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.self != n.leader.current })]
	c.holdDelivery(true)
	results := follower.startOperations(c.newTransfers(operationCount)...)
	c.RunFor(time.Second)
	require.Less(t, len(results), operationCount/2)
	follower.requireResultWithin(500*time.Millisecond, c.newTransfer(2, 3, 0))
	c.holdDelivery(false)
	c.waitUntil("results", func() bool { return len(results) == operationCount })
	for _, result := range results {
		require.NoError(t, result.Err)
	}
}
