package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestPacerAllowsOneBurstBeyondItsRate(t *testing.T) {
	const interval = 40 * time.Millisecond
	random, pacer, now := rand.New(rand.NewPCG(1, 0)), batchPacer{}, time.Unix(1e9, 0)
	var times []time.Time
	longestBurst := 0
	for range 1000 {
		if random.IntN(10) == 0 {
			now = now.Add(time.Duration(random.Int64N(int64(10 * interval))))
		}
		now = selectLatest(now, pacer.getNextTokenTime())
		pacer.recordProposal(now, interval)
		times = append(times, now)
		for index, earlier := range times {
			count := len(times) - index
			require.GreaterOrEqual(t, now.Sub(earlier)+time.Microsecond, time.Duration(count-burstBatches)*interval)
			if earlier.Equal(now) {
				longestBurst = max(longestBurst, count)
			}
		}
	}
	require.Equal(t, burstBatches, longestBurst)
}

func TestProposalsWithoutTokensDelayTheNextByOneInterval(t *testing.T) {
	pacer, now := batchPacer{}, time.Unix(1e9, 0)
	for range 100 {
		pacer.recordProposal(now, time.Second)
	}
	require.Equal(t, now.Add(time.Second), pacer.getNextTokenTime())
}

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
	c.nodes[0].Subscribe(func(batch *protocol.CertifiedBatch) {
		_, creditCount := countTransfersAndCredits(batch)
		isCredited = isCredited || creditCount > 0
	})
	c.nodes[0].startOperations(c.newTransfer(0, 1, 0))
	require.True(t, c.RunUntil(maxMeasuredInterval/4, func() bool { return isCredited }))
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
	for _, spareCores = range []float64{0.4, 0.1, 0.2} {
		const duration = 2 * time.Second
		submitTransfers(time.Second)
		startHeight := c.nodes[0].ledger.NextHeight()
		submitTransfers(duration)
		expectedCount := duration / computeBatchInterval(len(c.nodes), 1, spareCores)
		require.InEpsilon(t, int(expectedCount), int(c.nodes[0].ledger.NextHeight()-startHeight), 0.1, "%v spare cores", spareCores)
	}
}

func TestAcksAloneWaitForOtherWork(t *testing.T) {
	c := launchWithSpareCores(t, new(4.0))
	var creditTime, ackTime protocol.Timestamp
	c.nodes[0].Subscribe(func(batch *protocol.CertifiedBatch) {
		if _, creditCount := countTransfersAndCredits(batch); creditCount > 0 {
			creditTime = batch.Certificate.Header.Timestamp
		}
		if len(batch.Body.IncomingAcks) > 0 {
			ackTime = batch.Certificate.Header.Timestamp
		}
	})
	c.nodes[0].startOperations(c.newTransfer(0, 1, 0))
	c.waitUntil("ack", func() bool { return ackTime != 0 })
	require.Equal(t, deferrableWorkDelay, ackTime.Sub(creditTime))
}
