package delivery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

const checkpointReadTime = 10 * time.Millisecond

// slowStoreLoop is a loop that each checkpoint read occupies for checkpointReadTime.
type slowStoreLoop struct {
	eventloop.Loop
	delivery.Ledger
	busyUntil time.Time
	// maxQueueDelay is the longest time for which a new task, such as a proposal, would have waited.
	maxQueueDelay *time.Duration
}

func (l *slowStoreLoop) getQueueDelay() time.Duration { return max(l.busyUntil.Sub(l.Loop.Now()), 0) }

func (l *slowStoreLoop) Now() time.Time { return l.Loop.Now().Add(l.getQueueDelay()) }

func (l *slowStoreLoop) Schedule(delay time.Duration, task func()) (cancel func()) {
	return l.Loop.Schedule(l.getQueueDelay()+delay, task)
}

func (l *slowStoreLoop) ReadCheckpoint(id protocol.ChainID) (*chain.Chain, *protocol.Block, error) {
	l.busyUntil = l.Now().Add(checkpointReadTime)
	*l.maxQueueDelay = max(*l.maxQueueDelay, l.getQueueDelay())
	return l.Ledger.ReadCheckpoint(id)
}

func TestCheckpointProofsFromASlowStoreDoNotOccupyTheLoop(t *testing.T) {
	t.Parallel()
	const payerCount = 700
	c := newCluster(t)
	recipient := c.destination.addChains(1)[0]
	c.destination.isIsolated = true
	for _, payer := range c.source.addChains(payerCount) {
		c.source.submitTransfer(payer, recipient)
	}
	c.RunFor(batchInterval)
	c.source.isCheckpointDue = true
	c.RunFor(withRetries)
	var maxQueueDelay time.Duration
	c.source.adjustConfig = func(config *delivery.Config) {
		loop := &slowStoreLoop{Loop: config.Loop, Ledger: config.Ledger, maxQueueDelay: &maxQueueDelay}
		config.Loop, config.Ledger = loop, loop
	}
	c.source.restartServices()
	c.destination.isIsolated = false

	c.rotateLeaders(time.Second)

	c.requireDelivered(payerCount, 3*payerCount*checkpointReadTime)
	require.Positive(t, maxQueueDelay)
	require.LessOrEqual(t, maxQueueDelay, 100*time.Millisecond)
}
