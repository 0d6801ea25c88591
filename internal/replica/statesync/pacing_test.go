package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/storage"
)

func TestSourceServesSlowlyOnlyWhileItsBatchesAreLate(t *testing.T) {
	const uploadSlots, lateDuration = 2, 2 * time.Second
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, 10, 64<<20), 1)
	network.options = DefaultOptions()
	network.options.ChunkBytes /= 16
	source, joiner := network.addSources(1)[0], network.addJoiner()
	source.bytesPerSecond, joiner.bytesPerSecond = 1<<30, 1<<30
	for range 4 {
		source.services[0].RecordBatch(true)
		network.scheduler.RunFor(lateDuration / 4)
	}
	require.InEpsilon(t, lateDuration.Seconds()*uploadSlots*minServeBytesPerCore, source.sentBytes, 0.25)
	require.Less(t, joiner.requireExactCopy(), busyDuration)
}

func TestServingRateFollowsSpareCoresAndQuorum(t *testing.T) {
	const coreCount = 4
	var spareCores float64
	pacer := servePacer{coreCount: coreCount, getSpareCores: func() float64 { return spareCores }}
	require.Zero(t, pacer.computeRate(startTime), "no batch yet")
	pacer.recordBatch(true, startTime)
	require.Equal(t, coreCount*minServeBytesPerCore, pacer.computeRate(startTime))
	spareCores = coreCount * (1 - maxUtilization/2)
	require.InEpsilon(t, votingServeBytesPerSecond/2, pacer.computeRate(startTime), 0.01)
	require.Equal(t, votingServeBytesPerSecond, pacer.computeRate(startTime.Add(busyDuration)))
	require.Zero(t, pacer.computeRate(startTime.Add(votingDuration)), "no quorum")
}
