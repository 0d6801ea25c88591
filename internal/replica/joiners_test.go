package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestLatePivotHasAShortTailAndIsRecent(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	const chainCount = 200
	c := launchCluster(t, func(config *Config) {
		config.Options.StateSync.MinLatePivotBytes, config.Options.StateSync.ServeBytesPerSecond = 1, 1<<20
		config.Options.StateSync.ChunkBytes = 64 << 10
	}, func(c *testCluster) {
		c.committee.Genesis.Parameters = protocol.DefaultParameters()
		c.committee.Genesis.PartitionCount = 1
		for id := protocol.ChainID(testChainCount); id < chainCount; id++ {
			c.accounts = append(c.accounts, genesis.Account{ID: id, Owner: ownerSigner.PublicKey(), Kind: protocol.ChainAccount, Balance: 1000})
		}
		genesis.DistributeRecordBytes(c.accounts, 40<<20, 1)
	})
	source, joiner := c.nodes[0], c.nodes[3]
	var submitTransfer func()
	submitTransfer = func() {
		source.startOperations(c.newTransfer(protocol.ChainID(c.operationCount%chainCount), protocol.ChainID((c.operationCount+7)%chainCount), 0))
		c.Schedule(50*time.Millisecond, submitTransfer)
	}
	submitTransfer()
	measureTail := func(header *protocol.Header) time.Duration {
		first, err := source.ReadBatch(header.ReplayFrom)
		require.NoError(t, err)
		return header.Timestamp.Sub(first.Certificate.Header.Timestamp)
	}
	c.RunFor(40 * time.Second)
	interval := source.network.CheckpointInterval
	require.Greater(t, measureTail(&source.Status().Applied.Header), interval/3)

	restartWithEmptyDisks([]*testNode{joiner})
	c.waitUntil("pivot", func() bool { return joiner.startup.pivot != nil })

	pivot := &joiner.startup.pivot.Header
	require.Less(t, measureTail(pivot), interval/6)
	require.Less(t, c.Now().Sub(pivot.Timestamp.Time()), source.network.SavepointInterval/3)
	c.waitUntilReady()
	require.NoError(t, joiner.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(40 * time.Second)
	require.Greater(t, measureTail(&source.Status().Applied.Header), interval/3, "checkpoints are still expedited")
}

func TestExpeditedCheckpointsYieldToSlowerBatches(t *testing.T) {
	const usual, target = 40 * time.Millisecond, 200 * time.Millisecond
	var e expediter
	recordBatches := func(duration time.Duration, isRequested bool) {
		for range 100 {
			e.recordBatch(duration, target, isRequested)
		}
	}
	recordBatches(usual, false)
	recordBatches(usual*5/4, true)
	require.EqualValues(t, 1, e.share)
	recordBatches(2*usual, true)
	require.Less(t, e.share, 0.01, "the requested work must not become the usual")
	recordBatches(usual, true)
	require.EqualValues(t, 1, e.share)
}
