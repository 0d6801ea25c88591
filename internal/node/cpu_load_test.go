package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestSpareCores(t *testing.T) {
	for name, host := range map[string]struct{ maxCores, processCores, busyCores, totalCores, expected float64 }{
		"dedicated":         {4, 1.5, 1.5, 4, 2.5},
		"saturated":         {4, 4, 4, 4, 0.6},
		"four nodes":        {32, 4, 16, 32, 4},
		"busy neighbours":   {32, 0.1, 24, 32, 0.25},
		"container's quota": {2, 1.5, 1.5, 32, 0.5},
		"half a core":       {0.5, 0.3, 0.3, 32, 0.2},
		"without /proc":     {4, 1, 0, 0, 3},
		"idle":              {4, 0, 0, 4, 1},
	} {
		var meter cpuMeter
		for second := range 50 {
			elapsed := float64(second)
			meter.recordSample(&cairnv1.HostCounters{
				TimeUs: int64(second) * 1e6, ProcessSeconds: elapsed * host.processCores,
				TaskSeconds: elapsed * host.busyCores, IdleSeconds: elapsed * (host.totalCores - host.busyCores),
			}, host.maxCores)
		}
		require.InDelta(t, host.expected, meter.getSpareCores(), 0.01, name)
	}
}

func TestInterruptsDoNotLowerTheProcessShareOfIdleCores(t *testing.T) {
	var meter cpuMeter
	for second := range 50 {
		elapsed := float64(second)
		meter.recordSample(&cairnv1.HostCounters{
			TimeUs: int64(second) * 1e6, ProcessSeconds: 2 * elapsed, TaskSeconds: 2 * elapsed, InterruptSeconds: elapsed, IdleSeconds: elapsed,
		}, 4)
	}
	require.InDelta(t, 1, meter.getSpareCores(), 0.01)
}
