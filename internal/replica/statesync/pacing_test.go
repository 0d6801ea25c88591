package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
)

const testBatchInterval = 50 * time.Millisecond

func newBatchTiming(milliseconds, localMilliseconds int, hasSpareVoters bool) BatchTiming {
	return BatchTiming{
		Duration: time.Duration(milliseconds) * time.Millisecond, LocalDuration: time.Duration(localMilliseconds) * time.Millisecond,
		TargetDuration: 200 * time.Millisecond, HasSpareVoters: hasSpareVoters,
	}
}

func TestSourceServesSlowlyOnlyWhileItsBatchesAreLate(t *testing.T) {
	const uploadSlots, lateDuration = 2, 2 * time.Second
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, 10, 64<<20), 1)
	network.options = DefaultOptions()
	network.options.ChunkBytes /= 16
	source := network.addSources(1)[0]
	recordBatches := func(batch BatchTiming, duration time.Duration) {
		for range duration / testBatchInterval {
			source.services[0].RecordBatch(batch)
			network.scheduler.RunFor(testBatchInterval)
		}
	}
	recordBatches(newBatchTiming(150, 100, true), time.Second)
	joiner := network.addJoiner()
	source.bytesPerSecond, joiner.bytesPerSecond = 1<<30, 1<<30

	recordBatches(newBatchTiming(150, 100, true), lateDuration)
	require.InEpsilon(t, lateDuration.Seconds()*uploadSlots*busyServeBytesPerCore, source.sentBytes, 0.25)

	recordBatches(newBatchTiming(40, 20, true), time.Second)
	require.Zero(t, joiner.requireExactCopy())
}

func TestServingRateFallsOnlyOnNodesThatDelayBatches(t *testing.T) {
	const coreCount = 4
	for name, test := range map[string]struct {
		batch        BatchTiming
		spareCores   float64
		expectedRate int
	}{
		"on time":                          {newBatchTiming(40, 30, true), 0, votingServeBytesPerSecond},
		"late because of others":           {newBatchTiming(300, 30, true), 1, votingServeBytesPerSecond},
		"slow validation":                  {newBatchTiming(300, 200, true), 1, coreCount * busyServeBytesPerCore},
		"no spare cores":                   {newBatchTiming(300, 30, true), 0.5, coreCount * busyServeBytesPerCore},
		"no spare voters":                  {newBatchTiming(300, 30, false), 1, coreCount * degradedServeBytesPerCore},
		"no spare voters, idle":            {newBatchTiming(40, 30, false), 3, votingServeBytesPerSecond},
		"no spare voters, late":            {newBatchTiming(150, 100, false), 1, coreCount * busyServeBytesPerCore},
		"no spare voters, beyond a target": {newBatchTiming(300, 200, false), 1, coreCount * minServeBytesPerCore},
	} {
		t.Run(name, func(t *testing.T) {
			pacer, now := servePacer{coreCount: coreCount, getSpareCores: func() float64 { return test.spareCores }}, startTime
			require.Zero(t, pacer.computeRate(now), "no batch yet")
			for range time.Second / testBatchInterval {
				now = now.Add(testBatchInterval)
				pacer.recordBatch(test.batch, now)
			}
			require.InEpsilon(t, test.expectedRate, pacer.computeRate(now), 0.01)
			require.Zero(t, pacer.computeRate(now.Add(votingDuration)), "no quorum")
		})
	}
}

func TestOnlyASlowMemberOfABareQuorumDefersItsOtherWork(t *testing.T) {
	for batch, expected := range map[BatchTiming]bool{
		newBatchTiming(150, 100, false): true,
		newBatchTiming(150, 100, true):  false,
		newBatchTiming(150, 30, false):  false,
		newBatchTiming(40, 30, false):   false,
	} {
		pacer := servePacer{coreCount: 4, getSpareCores: func() float64 { return 1 }}

		pacer.recordBatch(batch, startTime)

		require.Equal(t, expected, pacer.isDelayingQuorum(startTime), "%+v", batch)
		require.False(t, pacer.isDelayingQuorum(startTime.Add(votingDuration)), "%+v", batch)
	}
}

func TestServingRateFallsWithTheFirstLateBatchAndRecoversInASecond(t *testing.T) {
	const coreCount = 4
	pacer, now := servePacer{coreCount: coreCount, getSpareCores: func() float64 { return 0 }}, startTime
	requireRateAfter := func(batch BatchTiming, duration time.Duration, expectedRate int) {
		for range duration / testBatchInterval {
			now = now.Add(testBatchInterval)
			pacer.recordBatch(batch, now)
		}
		require.InEpsilon(t, expectedRate, pacer.computeRate(now), 0.01)
	}
	timely, late := newBatchTiming(40, 20, true), newBatchTiming(150, 100, true)
	requireRateAfter(timely, testBatchInterval, votingServeBytesPerSecond)
	requireRateAfter(late, testBatchInterval, votingServeBytesPerSecond/2)
	requireRateAfter(late, 100*time.Millisecond, coreCount*busyServeBytesPerCore)
	requireRateAfter(timely, time.Second, votingServeBytesPerSecond)
}

// Two thirds of the sources serve at the minimum rate of four cores, and the others at the highest without spare voters.
func TestJoinersServeEachOtherWhileMostSourcesYield(t *testing.T) {
	state := newTestState(t, storage.NewMemoryEngine(nil), 6, 250_000/sizeDivisor, 2_600_000_000/sizeDivisor)
	network := newTestNetwork(state, 1)
	sources := network.addSources(27)
	for index, source := range sources {
		bytesPerCore := minServeBytesPerCore
		if index%3 == 0 {
			bytesPerCore = degradedServeBytesPerCore
		}
		for _, service := range source.services {
			service.config.Options.ServeBytesPerSecond = 4 * bytesPerCore / sizeDivisor
		}
	}
	for range 13 {
		network.addJoiner().bytesPerSecond = 2 * linkBytesPerSecond
	}
	var duration time.Duration
	var sharedBytes, totalBytes int
	for _, joiner := range network.nodes[len(sources):] {
		duration += joiner.requireExactCopy()
	}
	for _, joiner := range network.nodes[len(sources):] {
		sharedBytes, totalBytes = sharedBytes+joiner.sentBytes, totalBytes+joiner.readBytes
	}
	t.Logf("%s, with %d%% of the bytes from joiners", duration, 100*sharedBytes/totalBytes)
	require.Less(t, duration, 20*time.Second, "the sources alone need 29 s")
	require.Greater(t, sharedBytes, totalBytes*2/5)
}
