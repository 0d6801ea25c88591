package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

func TestRepeatReturnsFirstOutcomeUntilItLeavesTheState(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3) // See TestVersion4AnswersARepeatUntilItsOutcomeExpires.
	c := launchCluster(t, nil)
	n, operation := c.nodes[0], c.newTransfer(0, 1, 0)
	first := n.submitOperation(operation)
	require.NoError(t, first.Err)
	require.False(t, first.Repeated)

	altered := *operation
	altered.Legs = []protocol.Leg{{Recipient: 2, Amount: 1}}
	for _, delay := range []time.Duration{0, c.committee.Network.OutcomeRetention * 2} {
		c.RunFor(delay) // An executed operation must not be reported as expired.
		require.Equal(t, Result{Outcome: first.Outcome, Repeated: true}, n.submitOperation(operation))
		require.ErrorIs(t, n.submitOperation(c.signOperation(altered)).Err, ErrConflict)
	}

	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(2 * c.committee.Network.CheckpointInterval)
	require.ErrorIs(t, n.submitOperation(operation).Err, ErrOutcomeUnknown)
}

func TestOneOfTwoConcurrentOperationsWithOneIDExecutes(t *testing.T) {
	c := launchCluster(t, nil)
	operation := c.newTransfer(0, 1, 0)
	altered := *operation
	altered.Legs = []protocol.Leg{{Recipient: 2, Amount: 1}}
	first, second := c.nodes[0].startOperations(operation), c.nodes[1].startOperations(c.signOperation(altered))
	c.waitUntil("results", func() bool { return len(first)+len(second) == 2 })
	require.NotEqual(t, first[0].Err == nil, second[0].Err == nil)
	require.ErrorIs(t, errors.Join(first[0].Err, second[0].Err), ErrConflict)
}

func TestAdmissionClassifiesRefusals(t *testing.T) {
	c := launchCluster(t, nil)
	n, timeToLive := c.nodes[0], c.committee.Network.OperationTTL
	valid := c.newTransfer(0, 1, 0)
	forged, withoutLegs := *valid, *valid
	forged.Signature[0]++
	withoutLegs.Legs = nil
	results := n.startOperations(
		&forged, valid, &withoutLegs, c.newTransfer(0, 1, -2*timeToLive), c.newTransfer(0, 1, timeToLive), c.newTransfer(testChainCount, 1, 0),
	)
	expectedErrors := []error{ErrInvalidSignature, nil, ErrInvalidOperation, ErrExpired, ErrInvalidOperation, ledger.ErrUnknownChain}
	c.waitUntil("results", func() bool { return len(results) == len(expectedErrors) })
	for index, expected := range expectedErrors {
		require.ErrorIs(t, results[index].Err, expected, "operation %d", index)
	}
	require.Zero(t, n.mempool.CountOperations())
	require.Zero(t, n.mempool.CountBytes())
	n.restartProcess()
	require.ErrorIs(t, n.submitOperation(valid).Err, ErrNotReady)
}

func TestBackpressureAppliesToOneChannelUntilItDrains(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	c := launchCluster(t, func(config *Config) { config.Options.MaxChannelBacklog = 1 })
	for _, n := range c.nodes {
		n.faults.Set(fault.Settings{HoldDelivery: true})
	}
	n, sent := c.nodes[0], c.newTransfer(0, 1, 0)
	require.NoError(t, n.submitOperation(sent).Err)
	require.ErrorIs(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err, ErrBackpressure)
	require.True(t, n.submitOperation(sent).Repeated)
	require.NoError(t, n.submitOperation(c.newTransfer(0, 2, 0)).Err)
	for _, n := range c.nodes {
		n.faults.Set(fault.Settings{})
	}
	c.waitUntil("empty outbox", func() bool { return n.Status().Ledger.OutboxMessages == 0 })
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func TestOverloadRefusesNewOperationsAndCompletesAdmittedOnes(t *testing.T) {
	var shortage error
	c := launchCluster(t, func(config *Config) {
		config.Options.MaxPendingOperations, config.CheckResources = 8, func() error { return shortage }
	})
	var operations []*protocol.Operation
	for range 9 {
		operations = append(operations, c.newTransfer(0, 1, 0))
	}
	n := c.nodes[0]
	results := n.startOperations(operations...)
	c.waitUntil("results", func() bool { return len(results) == len(operations) })
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[8].Err, ErrOverloaded)
	shortage = errors.New("disk is nearly full")
	require.ErrorIs(t, n.submitOperation(operations[8]).Err, ErrOverloaded)
	shortage = nil
	retried := n.submitOperation(operations[8])
	require.NoError(t, retried.Err)
	require.False(t, retried.Repeated)
}

func TestBlockedChainLeavesMempoolCapacityForOtherChains(t *testing.T) {
	const limit = 64
	c := launchCluster(t, func(config *Config) { config.Options.MaxPendingOperations = limit })
	c.stopChain(0, c.nodes[:2]...)
	n := c.nodes[2]
	c.waitUntil("blocked chain", func() bool { return n.machine.IsChainBlocked(0) })
	for range limit {
		n.startOperations(c.newTransfer(0, 1, 0))
	}
	require.NoError(t, n.submitOperation(c.newTransfer(2, 3, 0)).Err)
}

func TestRepeatsWithoutQuorumKeepBoundedWaiters(t *testing.T) {
	c := launchCluster(t, nil)
	c.nodes[2].loop.Pause()
	c.nodes[3].loop.Pause()
	repeats := slices.Repeat([]*protocol.Operation{c.newTransfer(0, 1, 0)}, 2*mempool.MaxResultWaiters)
	earlier := c.nodes[0].startOperations(repeats...)
	c.RunFor(100 * time.Millisecond)
	require.Len(t, earlier, mempool.MaxResultWaiters)
	later := c.nodes[0].startOperations(repeats[:mempool.MaxResultWaiters]...)
	c.RunFor(100 * time.Millisecond)
	for index := range repeats {
		require.ErrorIs(t, earlier[index].Err, ErrInterrupted)
	}
	c.nodes[2].loop.Resume()
	c.waitUntil("results", func() bool { return len(later) == mempool.MaxResultWaiters })
	require.NoError(t, later[0].Err)
}
