package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrivatePivotDoesNotStallARestore(t *testing.T) {
	t.Parallel()
	chosen := drawScenario(0, getVersion())
	chosen.validatorCount, chosen.partitionCount, chosen.hasArchive, chosen.maxNetworkDelay = 4, 1, true, time.Millisecond
	chosen.options.StateSync.ChunkBytes, chosen.options.IdleInterval = 256<<10, 100*time.Millisecond
	s := newSimulation(0, chosen, nil)
	require.NoError(t, s.createNetwork())
	s.waitUntil("launch", s.areNodesReady)
	s.scheduler.RunFor(5 * time.Second)
	joiner := s.nodes[0]
	s.startPivotAdversary(s.nodes[4])
	s.crashNode(joiner)
	s.checker.forgetLocks(joiner)
	joiner.disk, joiner.isRecovering = newDisk(joiner.faults), true
	startTime := s.getElapsed()

	s.startNode(joiner)
	s.waitUntil("restore", s.areNodesReady)

	require.NoError(t, s.checker.violation)
	require.Positive(t, s.counters[eventPrivatePivot])
	require.Less(t, s.getElapsed()-startTime, 5*time.Second)
}
