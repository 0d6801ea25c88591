package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungLogWriteBoundsTheQueueAndReplicaCatchesUpAfterwards(t *testing.T) {
	const fetchBytes = 2 << 10
	c := launchCluster(t, func(config *Config) {
		config.Options.FetchBytes, config.Options.IdleInterval = fetchBytes, config.Options.BatchInterval
	})
	n := c.nodes[0]
	c.waitUntil("idle log writer", func() bool { return !n.writer.isWriting })
	n.writer.isWriting = true // A write is in progress and does not return.
	c.RunFor(20 * time.Second)
	certifiedHeight := c.nodes[1].Status().AppliedHeight
	require.Greater(t, certifiedHeight, n.Status().AppliedHeight+50)
	require.Less(t, n.writer.queuedBytes, 2*maxUnwrittenResponses*fetchBytes)

	n.postTask(func() { n.writer.isWriting = false })
	c.waitUntil("current ledger", func() bool { return n.Status().AppliedHeight > certifiedHeight })
	c.waitUntilReady()
}
