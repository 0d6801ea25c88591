package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSourceServesSlowlyOnlyWhileItsBatchesAreLate(t *testing.T) {
	const busyBytesPerSecond, uploadSlots, lateSeconds = 64 << 10, 2, 5
	network := newSmallNetwork(t)
	network.options.BusyServeBytesPerSecond = busyBytesPerSecond
	source, joiner := network.addSources(1)[0], network.addJoiner()
	for range 2 * lateSeconds {
		source.services[0].RecordLateBatch()
		network.scheduler.RunFor(time.Second / 2)
	}
	require.InEpsilon(t, lateSeconds*uploadSlots*busyBytesPerSecond, source.sentBytes, 0.25)
	require.Less(t, joiner.requireExactCopy(), busyDuration+4*time.Second)
}
