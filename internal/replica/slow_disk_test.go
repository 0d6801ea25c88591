package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/eventloop"
)

// holdingLoop keeps offloaded work instead of running it.
type holdingLoop struct {
	eventloop.Loop
	work, done func()
}

func (l *holdingLoop) Offload(work, done func()) { l.work, l.done = work, done }

func TestHungLogWriteBoundsTheQueueAndReplicaCatchesUpAfterwards(t *testing.T) {
	const fetchBytes = 2 << 10
	c := launchCluster(t, func(config *Config) {
		config.Options.FetchBytes, config.Options.IdleInterval = fetchBytes, config.Options.BatchInterval
	})
	n := c.nodes[0]
	c.waitUntil("idle log", func() bool { return n.log.QueuedBytes() == 0 })
	hung := &holdingLoop{Loop: n.gate.Loop}
	n.gate.Loop = hung
	n.rewriteVotingState()
	n.gate.Loop = hung.Loop
	c.RunFor(20 * time.Second)
	certifiedHeight := c.nodes[1].Status().AppliedHeight
	require.Greater(t, certifiedHeight, n.Status().AppliedHeight+50)
	require.Less(t, n.log.QueuedBytes(), 2*maxUnwrittenResponses*fetchBytes)

	n.loop.Offload(hung.work, hung.done)
	c.waitUntil("current ledger", func() bool { return n.Status().AppliedHeight > certifiedHeight })
	c.waitUntilReady()
}
