package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
)

// launchDistantCluster returns a cluster whose members are a round trip of 80 ms apart.
func launchDistantCluster(t *testing.T, term time.Duration) *testCluster {
	const roundTrip = 80 * time.Millisecond
	c := launchCluster(t, func(config *Config) {
		config.GetRoundTrip = func(protocol.PublicKey) time.Duration { return roundTrip }
	}, withLeaderTerm(term))
	c.oneWayDelay = roundTrip / 2
	return c
}

// listBatchesUnderLoad returns the batches that follow the first second of a steady load.
func (c *testCluster) listBatchesUnderLoad() (batches []*protocol.CertifiedBatch) {
	c.nodes[0].offerLoad(100, time.Second)
	c.nodes[0].subscribeDecoded(func(batch *protocol.CertifiedBatch) { batches = append(batches, batch) })
	c.nodes[0].offerLoad(100, 4*time.Second)
	require.NotEmpty(c.t, batches)
	return batches
}

func countTransfersAndCredits(batch *protocol.CertifiedBatch) (transferCount, creditCount int) {
	for _, block := range batch.Body.Blocks {
		transferCount, creditCount = transferCount+len(block.Operations), creditCount+len(block.Consumed)
	}
	return transferCount, creditCount
}

func TestNoBatchMissesWaitingWorkAcrossLeaderChanges(t *testing.T) {
	batches := launchDistantCluster(t, time.Second).listBatchesUnderLoad()
	for index, batch := range batches[1:] {
		parentTransferCount, _ := countTransfersAndCredits(batches[index])
		transferCount, creditCount := countTransfersAndCredits(batch)
		require.Positive(t, transferCount, "transfers of batch %d", index+1)
		require.Equal(t, parentTransferCount, creditCount, "credits of batch %d", index+1)
	}
}

func TestDistanceCausesNoResignation(t *testing.T) {
	c := launchDistantCluster(t, time.Hour)
	expected := c.nodes[0].machine.HighestCertificate().Header.Leadership.TermStart
	for _, batch := range c.listBatchesUnderLoad() {
		require.Equal(t, expected, batch.Certificate.Header.Leadership.TermStart)
	}
}

func TestIdleDistantCommitteeTakesABurstInOneBatch(t *testing.T) {
	c := launchDistantCluster(t, time.Hour)
	operations := make([]*protocol.Operation, 3*proposer.MinBatchCost/proposer.OperationCost)
	for index := range operations {
		operations[index] = c.newTransfer(0, 1, 0)
	}
	results := c.nodes[0].startOperations(operations...)
	c.waitUntil("results", func() bool { return len(results) == len(operations) })
	require.Equal(t, results[0].Outcome.BatchHeight, results[len(results)-1].Outcome.BatchHeight)
}
