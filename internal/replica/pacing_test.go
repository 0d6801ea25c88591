package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
)

func launchWithSpareCores(t *testing.T, spareCores *float64) *testCluster {
	return launchCluster(t, func(config *Config) {
		config.Options.BatchInterval, config.HostedPartitionCount = 0, 1
		config.GetSpareCores = func() float64 { return *spareCores }
	}, withLeaderTerm(time.Hour))
}

func TestIdlePartitionCreditsAPaymentWithoutWaitingForAnInterval(t *testing.T) {
	c := launchWithSpareCores(t, new(0.01))
	c.RunFor(2 * time.Second)
	isCredited := false
	c.nodes[0].subscribeDecoded(func(batch *protocol.CertifiedBatch) {
		_, creditCount := countTransfersAndCredits(batch)
		isCredited = isCredited || creditCount > 0
	})
	c.nodes[0].startOperations(c.newTransfer(0, 1, 0))
	require.True(t, c.RunUntil(proposer.ComputeInterval(len(c.nodes), 1, 0.01)/4, func() bool { return isCredited }))
}

func TestBatchesLengthenAsCPUTimeGetsShort(t *testing.T) {
	var spareCores float64
	c := launchWithSpareCores(t, &spareCores)
	submitTransfers := func(duration time.Duration) {
		for range duration / (5 * time.Millisecond) {
			c.nodes[0].startOperations(c.newTransfer(0, 1, 0))
			c.RunFor(5 * time.Millisecond)
		}
	}
	for _, spareCores = range []float64{0.1, 0.02, 0.05} {
		const duration = 2 * time.Second
		submitTransfers(time.Second)
		startHeight := c.nodes[0].ledger.NextHeight()
		submitTransfers(duration)
		expectedCount := duration / proposer.ComputeInterval(len(c.nodes), 1, spareCores)
		require.InEpsilon(t, int(expectedCount), int(c.nodes[0].ledger.NextHeight()-startHeight), 0.1, "%v spare cores", spareCores)
	}
}

func TestAcksAloneWaitForOtherWork(t *testing.T) {
	c := launchWithSpareCores(t, new(4.0))
	var creditTime, ackTime protocol.Timestamp
	c.nodes[0].subscribeDecoded(func(batch *protocol.CertifiedBatch) {
		if _, creditCount := countTransfersAndCredits(batch); creditCount > 0 {
			creditTime = batch.Certificate.Header.Timestamp
		}
		if creditTime != 0 && ackTime == 0 && c.nodes[0].ledger.Status().OutboxMessages == 0 {
			ackTime = batch.Certificate.Header.Timestamp
		}
	})
	c.nodes[0].startOperations(c.newTransfer(0, 1, 0))
	c.waitUntil("ack", func() bool { return ackTime != 0 })
	require.Equal(t, proposer.DeferrableWorkDelay, ackTime.Sub(creditTime))
}
