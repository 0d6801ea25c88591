package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

func TestUnsolicitedResponsesDoNotPostponeFetchTimeout(t *testing.T) {
	c := launchCluster(t, nil)
	lagging := c.nodes[0]
	lagging.loop.Stop()
	c.RunFor(5 * time.Second)
	lagging.restartProcess()
	c.waitUntil("batch request", func() bool { return !lagging.fetcher.Source().IsZero() })
	var sender protocol.PublicKey
	for _, n := range c.nodes[1:] {
		if n.dropsBatches = n.self == lagging.fetcher.Source(); !n.dropsBatches {
			sender = n.self
		}
	}

	missingHeight := lagging.log.NextHeight()
	payload := encodeMessage(kindBatchResponse, &catchup.Response{From: missingHeight, Batches: make([]catchup.Batch, 1)})
	for range 10 {
		lagging.HandleMessage(sender, peer.LaneBatches, payload)
		c.RunFor(lagging.options.FetchTimeout / 2)
	}
	require.Greater(t, lagging.log.NextHeight(), missingHeight)
}

func TestReplayKeepsLogAfterAReadError(t *testing.T) {
	t.Parallel()
	for _, cause := range []syscall.Errno{syscall.EMFILE, syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) {
			c := launchCluster(t, nil)
			n := c.nodes[0]
			require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
			n.restartProcess()
			n.interceptFileCall = func(call errorfs.Op) error {
				if call.Kind != errorfs.OpOpen {
					return nil
				}
				return cause
			}
			for _, other := range c.nodes[1:] {
				other.dropsBatches = true
			}
			c.RunFor(3 * time.Second)
			require.Equal(t, PhaseReplaying, n.Status().Phase)
			n.interceptFileCall = nil
			for _, other := range c.nodes[1:] {
				other.dropsBatches = false
			}
			c.waitUntilReady()
			require.Zero(t, n.Status().Restore.StartTime)
		})
	}
}
