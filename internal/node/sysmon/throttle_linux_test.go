package sysmon

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func newThrottle(t *testing.T) *Throttle {
	const writerCount = 2
	throttle := &Throttle{ProcessorCount: writerCount + minSpareProcessors, WriterCount: writerCount}
	previousCount := runtime.GOMAXPROCS(throttle.ProcessorCount)
	t.Cleanup(func() {
		throttle.Release()
		runtime.GOMAXPROCS(previousCount)
	})
	return throttle
}

func recordIntervals(throttle *Throttle, intervalCount int, added waitCounts) {
	for range intervalCount {
		throttle.recordWaits(waitCounts{throttle.previous.total + added.total, throttle.previous.late + added.late})
	}
}

func TestProcessorIsHeldOnlyAfterQuietIntervals(t *testing.T) {
	quiet := waitCounts{total: 5 * lateWaitDivisor, late: 5}
	for name, disturbed := range map[string]waitCounts{"late waits": {quiet.total, quiet.late + 1}, "idle": {total: minWaitCount - 1}} {
		t.Run(name, func(t *testing.T) {
			throttle := newThrottle(t)
			for range 2 {
				recordIntervals(throttle, minQuietIntervals-1, quiet)
				require.Equal(t, throttle.ProcessorCount, runtime.GOMAXPROCS(0))
				recordIntervals(throttle, 3, quiet)
				require.Equal(t, throttle.ProcessorCount+1, runtime.GOMAXPROCS(0))
				recordIntervals(throttle, 1, disturbed)
				require.Equal(t, throttle.ProcessorCount, runtime.GOMAXPROCS(0))
			}
		})
	}
}

func TestProcessorIsNotHeldIfWritersCouldBlockTheSpareOnes(t *testing.T) {
	throttle := newThrottle(t)
	throttle.WriterCount++
	recordIntervals(throttle, 2*minQuietIntervals, waitCounts{total: minWaitCount})
	require.Equal(t, throttle.ProcessorCount, runtime.GOMAXPROCS(0))
}

// A holder that does not yield would block these collections for ever.
func TestCollectionsFinishWhileAProcessorIsHeld(t *testing.T) {
	throttle := newThrottle(t)
	recordIntervals(throttle, minQuietIntervals, waitCounts{total: minWaitCount})
	before := readWaitCounts()
	for range 50 {
		runtime.GC()
	}
	require.True(t, throttle.isHolding.Load())
	require.Greater(t, readWaitCounts().total, before.total)
}
