package delivery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// certifyPayments certifies batchCount source batches, in each of which every payer pays recipient.
func (c *cluster) certifyPayments(batchCount int, payers []protocol.ChainID, recipient protocol.ChainID) {
	for range batchCount {
		for _, payer := range payers {
			c.source.submitTransfer(payer, recipient)
		}
		c.RunFor(batchInterval)
	}
}

func (p *partition) countRetries() (count int) {
	for _, service := range p.services {
		count += int(service.Status().BatchRetries + service.Status().CheckpointRetries)
	}
	return count
}

func TestCheckpointedBacklogIsSentAboutOncePerBatch(t *testing.T) {
	t.Run("long channels", func(t *testing.T) { requireOneRetryPerBatch(t, 20, true) })
	t.Run("many senders", func(t *testing.T) { requireOneRetryPerBatch(t, 10, false) })
}

func requireOneRetryPerBatch(t *testing.T, payerCount int, reusesPayers bool) {
	t.Helper()
	const batchCount = 500
	c := newClusterWithDistinctLeaders(t)
	c.destination.isIsolated = true
	firstHeight := c.source.tip.Header.Height + 1
	merchant, payers := c.destination.addChains(1)[0], c.source.addChains(payerCount)
	for range batchCount {
		c.certifyPayments(1, payers, merchant)
		if !reusesPayers {
			payers = c.source.addChains(payerCount)
		}
	}
	c.source.isCheckpointDue, c.source.retainsLog = true, true
	c.RunFor(time.Second)
	require.Equal(t, firstHeight, c.source.services[0].FindRetentionFloor())

	probeCount := c.source.countRetries()
	c.destination.isIsolated = false
	c.requireDelivered(batchCount*payerCount, withRetries)
	require.Less(t, c.source.countRetries()-probeCount, batchCount*11/10)
	require.Greater(t, c.source.services[0].FindRetentionFloor(), c.source.tip.Header.Height)
}

func TestSlowDestinationGetsNoRetries(t *testing.T) {
	const batchCount = 100
	c := newClusterWithDistinctLeaders(t)
	c.destination.maxItems, c.destination.interval = 1, 5*batchInterval
	c.certifyPayments(batchCount, c.source.addChains(1), c.destination.addChains(1)[0])
	c.requireDelivered(batchCount, batchCount*c.destination.interval)
	require.Zero(t, c.source.countRetries())
}

func TestLostPaymentDoesNotWaitForTheBacklogOfAStoppedChain(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	stopped := c.destination.addChains(1)[0]
	c.destination.stoppedChains[stopped] = true
	c.certifyPayments(1000, c.source.addChains(1), stopped)
	c.destination.isIsolated = true
	c.submitPayment()
	c.RunFor(withRetries)
	c.destination.isIsolated = false
	c.RunFor(withRetries)
	require.Equal(t, 1, c.destination.countCredits())
}

func TestConsecutiveLostBatchesCostLessThanOneRetryInterval(t *testing.T) {
	const lostCount, laterCount = 15, 35
	c := newClusterWithDistinctLeaders(t)
	recipient := c.destination.addChains(1)[0]
	c.destination.isIsolated = true
	c.certifyPayments(lostCount, c.source.addChains(1), recipient)
	c.destination.isIsolated = false
	for range laterCount {
		c.certifyPayments(1, c.source.addChains(1), recipient)
	}
	c.requireDelivered(lostCount+laterCount, withoutRetry)
}

// Each retry of the other members gets one of the sender's lost retries acknowledged.
func TestRetriesLostDuringADrainExpireAlthoughOtherMembersCauseAcks(t *testing.T) {
	t.Run("one channel", func(t *testing.T) { requireDrainDespiteOutage(t, 1) })
	t.Run("many channels", func(t *testing.T) { requireDrainDespiteOutage(t, 150) })
}

func requireDrainDespiteOutage(t *testing.T, channelCount int) {
	t.Helper()
	const batchCount = 150
	for outage := 100 * time.Millisecond; outage < time.Second; outage += 200 * time.Millisecond {
		c := newClusterWithDistinctLeaders(t)
		c.destination.isIsolated = true
		payers, recipients := c.source.addChains(channelCount), c.destination.addChains(channelCount)
		for index := range batchCount {
			c.certifyPayments(1, []protocol.ChainID{payers[index%channelCount]}, recipients[index%channelCount])
		}
		c.RunFor(2 * withRetries) // The first pass ends, so that a probe starts the drain.
		c.destination.isIsolated = false
		require.True(t, c.RunUntil(withRetries, func() bool { return c.destination.countCredits() >= batchCount/5 }))

		c.destination.isIsolated = true
		c.RunFor(outage)
		c.destination.isIsolated = false

		c.requireDelivered(batchCount, withRetries)
	}
}

func TestOutageThatEndsDuringAPassDoesNotDelayItsChannel(t *testing.T) {
	t.Run("silent recipient", func(t *testing.T) { requireChannelDrainAfterOutage(t, false) })
	t.Run("recipient with other payers", func(t *testing.T) { requireChannelDrainAfterOutage(t, true) })
}

func requireChannelDrainAfterOutage(t *testing.T, hasOtherPayers bool) {
	t.Helper()
	for batchCount := 100; batchCount <= 250; batchCount += 25 {
		c := newClusterWithDistinctLeaders(t)
		payers, recipient := c.source.addChains(1), c.destination.addChains(1)[0]
		c.destination.isIsolated = true
		c.certifyPayments(batchCount, payers, recipient)
		c.destination.isIsolated = false
		for range withRetries / withoutRetry {
			if hasOtherPayers {
				c.source.submitTransfer(c.source.addChains(1)[0], recipient)
			}
			c.RunFor(withoutRetry)
		}
		require.Zero(t, c.source.chains[payers[0]].OutboxCount(), "after an outage of %d batches", batchCount)
	}
}

func TestStoppedRecipientDoesNotSlowTheDrainOfItsBatches(t *testing.T) {
	const batchCount = 300
	measureDrain := func(isStopped bool) time.Duration {
		c := newClusterWithDistinctLeaders(t)
		payer, recipients := c.source.addChains(1)[0], c.destination.addChains(2)
		c.destination.isIsolated, c.destination.stoppedChains[recipients[0]] = true, isStopped
		for range batchCount {
			c.source.submitTransfer(payer, recipients...)
			c.RunFor(batchInterval)
		}
		c.destination.isIsolated = false
		start := c.Now()
		require.True(t, c.RunUntil(withRetries, func() bool { return c.destination.chains[recipients[1]].State().Balance == initialBalance+batchCount }))
		return c.Now().Sub(start)
	}
	require.LessOrEqual(t, measureDrain(true), measureDrain(false)+withoutRetry)
}

func TestQueuedCountLeavesOutMessagesOlderThanAnAcknowledgedOne(t *testing.T) {
	c := newCluster(t)
	source, stopped := c.source.services[0], c.destination.addChains(1)[0]
	c.destination.stoppedChains[stopped] = true
	c.certifyPayments(3, c.source.addChains(2), stopped)
	require.Equal(t, 6, source.TakeProgress(c.destination.id).QueuedCount)

	c.source.submitTransfer(c.source.addChains(1)[0], stopped, c.destination.addChains(1)[0])
	c.RunFor(withoutRetry)
	require.Zero(t, source.TakeProgress(c.destination.id).QueuedCount)
	c.certifyPayments(2, c.source.addChains(1), stopped)
	require.Equal(t, 2, source.TakeProgress(c.destination.id).QueuedCount)

	clear(c.destination.stoppedChains)
	c.requireDelivered(10, withRetries)
	require.Zero(t, source.TakeProgress(c.destination.id).QueuedCount)
}
