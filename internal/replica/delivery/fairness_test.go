package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// measurePayment returns the virtual time in which a payment between two new chains is credited.
func (c *cluster) measurePayment() time.Duration {
	c.t.Helper()
	recipient, start := c.destination.addChains(1)[0], c.Now()
	c.source.submitTransfer(c.source.addChains(1)[0], recipient)
	c.source.certifyBatch(nil) // The tip must have the manifest with the new chain.
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return c.destination.chains[recipient].State().Balance > initialBalance }))
	return c.Now().Sub(start)
}

func TestPaymentPassesTheBacklogOfAnotherPayer(t *testing.T) {
	const payrollCount, legCount, batchItems = 10, 5000, 256
	for name, isCheckpointed := range map[string]bool{"from the log": false, "from checkpoints": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithDistinctLeaders(t)
			payer, recipients := c.source.addChains(1)[0], c.destination.addChains(50)
			c.source.submitTransfer(payer, recipients...)
			c.requireDelivered(len(recipients), withoutRetry)
			c.destination.maxItems, c.destination.isIsolated = batchItems, isCheckpointed
			for range payrollCount {
				c.source.submitTransfer(payer, slices.Repeat(recipients, legCount/len(recipients))...)
				c.RunFor(batchInterval)
			}
			if isCheckpointed {
				c.source.isCheckpointDue = true
				c.RunFor(withRetries)
				c.destination.isIsolated = false
				require.True(t, c.RunUntil(withRetries, func() bool { return c.destination.countCredits() > len(recipients) }))
			}
			for range 3 {
				require.Less(t, c.measurePayment(), 10*batchInterval)
			}
			require.Less(t, c.destination.countCredits(), payrollCount*legCount/2, "the backlog lasts")
			c.requireDelivered(len(recipients)+payrollCount*legCount+3, payrollCount*legCount/batchItems*batchInterval)
		})
	}
}

func TestBacklogDrainsAlthoughNewPaymentsFillEveryBatch(t *testing.T) {
	const backlogCount, batchItems = 2000, 64
	c := newClusterWithDistinctLeaders(t)
	payer, recipient := c.source.addChains(1)[0], c.destination.addChains(1)
	others, merchant := c.source.addChains(2*batchItems), c.destination.addChains(1)[0]
	c.destination.maxItems = batchItems
	c.source.submitTransfer(payer, slices.Repeat(recipient, backlogCount)...)
	c.certifyPayments(2*backlogCount/batchItems, others, merchant)
	require.Zero(t, c.source.chains[payer].OutboxCount())
}

// buildBacklog returns a cluster whose destination is isolated, and has missed a payment from each of senderCount chains.
func buildBacklog(t testing.TB, senderCount int, retainsLog bool) *cluster {
	const batchPayments = 200
	c := newCluster(t)
	c.destination.isIsolated, c.source.retainsLog = true, retainsLog
	recipients := c.destination.addChains(senderCount / 10)
	for index, payer := range c.source.addChains(senderCount) {
		c.source.submitTransfer(payer, recipients[c.random.IntN(len(recipients))])
		if (index+1)%batchPayments == 0 {
			c.RunFor(batchInterval)
		}
	}
	c.source.isCheckpointDue = true
	c.RunFor(withRetries)
	return c
}

// drainBacklog returns the virtual time from the first credit until the outboxes are empty.
func (c *cluster) drainBacklog() time.Duration {
	c.destination.isIsolated = false
	firstHeight := c.destination.tip.Header.Height + 1
	for deadline := c.Now().Add(time.Minute); c.source.countUndelivered() > 0; c.RunFor(batchInterval) {
		require.True(c.t, c.Now().Before(deadline))
	}
	for len(c.destination.log[firstHeight].Body.Blocks) == 0 {
		firstHeight++
	}
	return c.Now().Sub(c.destination.log[firstHeight].Certificate.Header.Timestamp.Time())
}

func TestBacklogOlderThanTheLogDrainsWithinTwiceTheTime(t *testing.T) {
	measureDrain := func(retainsLog bool) time.Duration {
		c := buildBacklog(t, 20_000, retainsLog)
		c.destination.maxItems = 1024
		duration := c.drainBacklog()
		require.Equal(t, retainsLog, c.source.services[0].Status().CheckpointRetries == 0)
		t.Logf("log retained: %t, %s, %d bytes", retainsLog, duration, c.destination.takeReceivedBytes())
		return duration
	}
	require.Less(t, measureDrain(false), 2*measureDrain(true))
}

// BenchmarkDrainBacklog is the CPU time of one provider, leader and voter, with execution.
func BenchmarkDrainBacklog(b *testing.B) {
	const senderCount = 20_000
	for index, name := range []string{"Log", "Checkpoints"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := buildBacklog(b, senderCount, index == 0)
				b.StartTimer()
				c.drainBacklog()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*senderCount), "us/message")
		})
	}
}

func TestRestoredSenderDeliversAroundAStoppedRecipientWithoutALog(t *testing.T) {
	c := newCluster(t)
	c.destination.isIsolated = true
	merchant, recipients := c.source.addChains(1)[0], c.destination.addChains(900)
	legs := slices.Repeat(recipients, 5)[:4000]
	c.source.submitTransfer(merchant, legs...)
	c.source.isCheckpointDue = true
	c.RunFor(time.Second)
	c.source.restartServices()
	c.destination.isIsolated, c.destination.stoppedChains[recipients[0]] = false, true
	c.RunFor(withRetries)
	otherCount := len(slices.DeleteFunc(legs, func(id protocol.ChainID) bool { return id == recipients[0] }))
	require.Equal(t, otherCount, c.destination.countCredits())
	require.EqualValues(t, 4000-otherCount, c.source.countUndelivered())
	clear(c.destination.stoppedChains)
	c.requireDelivered(4000, withRetries)
}
