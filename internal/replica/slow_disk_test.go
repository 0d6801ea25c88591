package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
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

// hungStoreLoop keeps the ledger's writes while isHung is set.
type hungStoreLoop struct {
	eventloop.Loop
	isHung bool
	held   []func()
}

func (l *hungStoreLoop) Offload(work, done func()) {
	if l.isHung {
		l.held = append(l.held, func() { l.Loop.Offload(work, done) })
	} else {
		l.Loop.Offload(work, done)
	}
}

func TestHungStoreBoundsTheBytesOfQueuedSavesAndIsReported(t *testing.T) {
	const recordBytes = 60_000
	c := launchCluster(t, func(config *Config) { config.Options.Ledger.CacheBytes = 1 << 20 })
	n := c.nodes[0]
	hung := &hungStoreLoop{Loop: n.startup.storeLoop.Loop, isHung: true}
	n.startup.storeLoop.Loop = hung
	c.waitUntil("hung write", func() bool { return n.ledger.Status().QueuedSaves > 0 })
	height := n.Status().AppliedHeight
	for index := range 2 * v3.MinSaveBacklogBytes / recordBytes {
		operation := c.newTransfer(0, 1, 0)
		operation.Kind, operation.Legs = protocol.OperationSetRecord, nil
		operation.Key, operation.Value = []byte("key"), bytes.Repeat([]byte{byte(index)}, recordBytes)
		require.NoError(t, c.nodes[1].submitOperation(c.signOperation(*operation)).Err)
	}
	appliedBytes := 0
	for ; height <= n.Status().AppliedHeight; height++ {
		batch, err := n.readDecodedBatch(height)
		require.NoError(t, err)
		appliedBytes += len(batch.Summary.Encoded)
	}
	require.Less(t, appliedBytes, v3.MinSaveBacklogBytes+2*recordBytes)
	c.waitUntil("report", func() bool { return n.Status().Err != nil })
	require.ErrorContains(t, n.Status().Err, "writes to store/")

	hung.isHung = false
	for _, resumeWrite := range hung.held {
		resumeWrite()
	}
	c.waitUntilReady()
	require.NoError(t, n.Status().Err)
}
