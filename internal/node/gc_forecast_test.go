package node

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

func TestGCForecastFollowsTheAllocationRate(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 100 << 20
	for name, test := range map[string]struct {
		period, cost, elapsed time.Duration
		expected              consensus.GCForecast
	}{
		"first half of the period":    {8 * time.Second, time.Second, 2 * time.Second, consensus.GCDistant},
		"second half of the period":   {8 * time.Second, time.Second, 5 * time.Second, consensus.GCSoon},
		"end of the period":           {8 * time.Second, time.Second, 7 * time.Second, consensus.GCImminent},
		"collection in progress":      {8 * time.Second, time.Second, 9 * time.Second, consensus.GCImminent},
		"more than a term remains":    {time.Minute, time.Second, 40 * time.Second, consensus.GCDistant},
		"cheap collection":            {8 * time.Second, 20 * time.Millisecond, 7 * time.Second, consensus.GCDistant},
		"heap near the memory limit":  {time.Second, time.Second, time.Second, consensus.GCDistant},
		"heap above the memory limit": {-time.Second, time.Second, time.Second, consensus.GCDistant},
	} {
		var forecaster gcForecaster
		sample := gcSample{time: time.Unix(1, 0), liveBytes: 1 << 30, goalBytes: uint64(1<<30 + test.period.Seconds()*bytesPerSecond)}
		allocateFor := func(duration time.Duration) {
			for range duration / maintenanceInterval {
				sample.time = sample.time.Add(maintenanceInterval)
				sample.allocatedBytes += uint64(bytesPerSecond * maintenanceInterval.Seconds())
				forecaster.recordSample(sample)
			}
		}
		allocateFor(5 * time.Second)
		require.Equal(t, consensus.GCDistant, forecaster.getForecast(), "%s, before the first collection", name)
		sample.cycleCount, sample.cpuTime = 1, test.cost
		allocateFor(test.elapsed)
		require.Equal(t, test.expected, forecaster.getForecast(), name)
	}
}

func TestGCSampleCountsACollection(t *testing.T) {
	t.Parallel()
	before := readGCSample()
	runtime.GC()
	after := readGCSample()
	require.Greater(t, after.cycleCount, before.cycleCount)
	require.Greater(t, after.cpuTime, before.cpuTime)
	require.Greater(t, after.allocatedBytes, after.liveBytes)
}
