package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpareCores(t *testing.T) {
	for name, host := range map[string]struct{ maxCores, processCores, busyCores, totalCores, expected float64 }{
		"dedicated":         {4, 1.5, 1.5, 4, 2.5},
		"saturated":         {4, 4, 4, 4, 0.6},
		"four nodes":        {32, 4, 16, 32, 4},
		"busy neighbours":   {32, 0.1, 24, 32, 0.25},
		"container's quota": {2, 1.5, 1.5, 32, 0.5},
		"without /proc":     {4, 1, 0, 0, 3},
		"idle":              {4, 0, 0, 4, 1},
	} {
		meter, sample := cpuMeter{}, cpuSample{time: time.Unix(1e9, 0)}
		for range 50 {
			meter.recordSample(sample, host.maxCores)
			sample.time = sample.time.Add(time.Second)
			sample.processTime += time.Duration(host.processCores * float64(time.Second))
			sample.hostBusySeconds += host.busyCores
			sample.hostTotalSeconds += host.totalCores
		}
		require.InDelta(t, host.expected, meter.getSpareCores(), 0.01, name)
	}
}
