package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

const offerInterval = 100 * time.Millisecond

// offerLoad submits rate payments per second to n for duration, and returns how many it refused.
func (n *testNode) offerLoad(rate int, duration time.Duration) (refusedCount int) {
	for range duration / offerInterval {
		operations := make([]*protocol.Operation, rate/int(time.Second/offerInterval))
		for index := range operations {
			sender := protocol.ChainID(index % testChainCount)
			operations[index] = n.cluster.newTransfer(sender, (sender+1)%testChainCount, 0)
		}
		results := n.startOperations(operations...)
		n.cluster.RunFor(offerInterval)
		for _, result := range results {
			if result.Err != nil {
				require.ErrorIs(n.cluster.t, result.Err, ErrOverloaded)
				refusedCount++
			}
		}
	}
	return refusedCount
}

func limitCapacity(rate int) func(*Config) {
	return func(config *Config) {
		config.Options.MaxBatchOperations = rate / int(time.Second/config.Options.BatchInterval)
	}
}

func TestSustainedOverloadKeepsQueuesShortAndEndsPromptly(t *testing.T) {
	const capacity, measuredSeconds = 200, 4
	n := launchCluster(t, limitCapacity(capacity)).nodes[0]
	n.offerLoad(2*capacity, 8*time.Second)
	require.InEpsilon(t, capacity*measuredSeconds, n.offerLoad(2*capacity, measuredSeconds*time.Second), 0.2)
	require.Less(t, n.mempool.CountOperations(), capacity)
	n.offerLoad(capacity/2, time.Second)
	require.Zero(t, n.offerLoad(capacity/2, time.Second))
}

func TestBacklogIsCheckedAndForwardedOnlyAsItDrains(t *testing.T) {
	const batchLimit, backlogCount = 8, 200
	c := launchCluster(t, func(config *Config) { config.Options.MaxBatchOperations = batchLimit })
	n := c.nodes[0]
	c.nodes[2].loop.Pause()
	c.nodes[3].loop.Pause()
	require.Zero(t, n.offerLoad(backlogCount, time.Second))
	require.Equal(t, mempool.VerifiedWindowBatches*batchLimit, n.mempool.CountVerified())
	c.nodes[2].loop.Resume()
	c.nodes[3].loop.Resume()
	// Chains take turns, so only the last operation of every chain marks the end of the backlog.
	for sender := range protocol.ChainID(testChainCount) {
		require.NoError(t, n.submitOperation(c.newTransfer(sender, (sender+1)%testChainCount, 0)).Err)
	}
	require.Zero(t, n.mempool.CountOperations())
	require.Zero(t, n.mempool.CountUnverified())
}

func TestShortOutageRefusesNothing(t *testing.T) {
	const capacity = 400
	c := launchCluster(t, limitCapacity(capacity))
	n := c.nodes[0]
	require.Zero(t, n.offerLoad(capacity/2, time.Second))
	c.nodes[2].loop.Pause()
	c.nodes[3].loop.Pause()
	require.Zero(t, n.offerLoad(capacity/2, 1200*time.Millisecond))
	c.nodes[2].loop.Resume()
	c.nodes[3].loop.Resume()
	require.Zero(t, n.offerLoad(capacity/2, 3*time.Second))
}

func TestDeliveryBacklogRefusesPaymentsOnlyWhileItDrains(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	requireDrainingBacklog(t, 1)
}

// Version 3 rounds MaxBatchMessages up to a whole delivery, and so drains about 6 messages per batch above. Version 4 does not round.
func TestVersion4DeliveryBacklogRefusesPaymentsOnlyWhileItDrains(t *testing.T) {
	requireDrainingBacklog(t, 6)
}

func requireDrainingBacklog(t *testing.T, maxBatchMessages int) {
	const rate = 120
	c := launchCluster(t, func(config *Config) { config.Options.MaxBatchMessages = maxBatchMessages })
	holdDelivery := func(isHeld bool) {
		for _, n := range c.nodes {
			n.faults.Set(fault.Settings{HoldDelivery: isHeld})
		}
	}
	n := c.nodes[0]
	holdDelivery(true)
	require.Zero(t, n.offerLoad(rate, 12*time.Second), "an outage of the destination refuses nothing")
	holdDelivery(false)
	require.NotZero(t, n.offerLoad(rate, 10*time.Second))
	c.waitUntil("empty outbox", func() bool { return n.Status().Ledger.OutboxMessages == 0 })
	require.Zero(t, n.offerLoad(rate, time.Second))
}
