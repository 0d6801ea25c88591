package delivery_test

import (
	"testing"
	"time"
)

// A pass can pause inside a batch that acks then remove from the index. A repaired
// sender adds that batch again, with fewer messages.
func TestRepairedSenderJoinsAPartlyRetriedBatch(t *testing.T) {
	const payerCount = 20
	for repairDelay := time.Duration(0); repairDelay < 3*time.Second; repairDelay += 50 * time.Millisecond {
		c := newClusterWithDistinctLeaders(t)
		payers, recipients := c.source.addChains(payerCount), c.destination.addChains(payerCount)
		c.destination.isIsolated, c.source.isCheckpointDue = true, true
		for index, payer := range payers {
			c.source.submitTransfer(payer, recipients[index])
		}
		c.RunFor(withoutRetry)
		clear(c.source.log)
		c.source.stoppedChains[payers[0]] = true
		c.source.restartServices()
		c.destination.isIsolated = false
		c.RunFor(repairDelay)
		delete(c.source.stoppedChains, payers[0])
		c.requireDelivered(payerCount, withRetries)
	}
}
