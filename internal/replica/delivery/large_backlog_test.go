package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A large backlog takes the repair loop 15 steps to scan.
const largeBacklogPayerCount, largeBacklogLegCount = 30, 8000

func (c *cluster) certifyLargeBacklog(recipient protocol.ChainID) {
	for _, payer := range c.source.addChains(largeBacklogPayerCount) {
		c.source.submitTransfer(payer, slices.Repeat([]protocol.ChainID{recipient}, largeBacklogLegCount)...)
		c.RunFor(batchInterval)
	}
}

// rotateLeaders gives each member one term in the destination.
func (c *cluster) rotateLeaders(term time.Duration) {
	for range memberCount {
		c.destination.setLeader((c.destination.leader + 1) % memberCount)
		c.RunFor(term)
	}
}

func TestEveryTermDeliversPartOfAPrunedBacklog(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.destination.isIsolated = true
	c.certifyLargeBacklog(c.destination.addChains(1)[0])
	c.source.isCheckpointDue = true
	c.RunFor(withRetries)
	c.destination.isIsolated = false
	c.rotateLeaders(2 * batchInterval)
	require.Positive(t, c.destination.countCredits())
}

func TestBacklogOfAStoppedChainCostsLaterTermsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	stopped, recipients := c.destination.addChains(1)[0], c.destination.addChains(1000)
	c.destination.stoppedChains[stopped] = true
	c.certifyLargeBacklog(stopped)
	c.rotateLeaders(time.Second)
	c.source.submitTransfer(c.source.addChains(1)[0], recipients...)
	c.rotateLeaders(2 * batchInterval)
	c.rotateLeaders(2 * batchInterval)
	require.Equal(t, len(recipients), c.destination.countCredits())
}

func TestCheckpointProofPassesASendersBacklogForAStoppedChain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	payer, recipients := c.source.addChains(1)[0], c.destination.addChains(2)
	c.destination.stoppedChains[recipients[0]] = true
	for range largeBacklogPayerCount {
		c.source.submitTransfer(payer, slices.Repeat(recipients[:1], largeBacklogLegCount)...)
		c.RunFor(batchInterval)
	}
	c.rotateLeaders(time.Second)
	c.destination.isIsolated, c.source.isCheckpointDue = true, true
	c.source.submitTransfer(payer, recipients[1])
	c.RunFor(withRetries)
	c.destination.isIsolated = false
	c.rotateLeaders(2 * batchInterval)
	require.Equal(t, 1, c.destination.countCredits())
}
