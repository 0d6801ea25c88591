package node

import (
	"runtime/debug"
	"runtime/metrics"
)

// A rejoin loads the whole live heap within seconds, and on virtual machines the first touch of memory costs more than the
// collections that avoid it. So the headroom is bounded then, and reaches GCPercent slowly once the node votes.
const (
	// The headroom is the larger of these two during a rejoin.
	rejoinGCPercent     = 30
	rejoinHeadroomBytes = 896 << 20
	// headroomStepBytes is added in each maintenanceInterval after that.
	headroomStepBytes = 8 << 20
	gcPercentStep     = 10
)

// heapGrowth chooses the collector's percentage. The zero value is that of a new process.
type heapGrowth struct {
	addedBytes uint64
	gcPercent  int
}

// updateGCPercent calls the runtime only for a new value, because that stops the world.
func (g *heapGrowth) updateGCPercent(isRejoining bool, maxPercent int) {
	if percent := g.advanceGCPercent(measureLiveHeap(), isRejoining, maxPercent); percent != g.gcPercent {
		g.gcPercent = percent
		debug.SetGCPercent(percent)
	}
}

// advanceGCPercent returns the percentage for the next maintenanceInterval.
func (g *heapGrowth) advanceGCPercent(liveBytes uint64, isRejoining bool, maxPercent int) int {
	if !isRejoining {
		g.addedBytes += headroomStepBytes
	}
	percentBytes := max(liveBytes/100, 1)
	headroomBytes := max(rejoinGCPercent*percentBytes, rejoinHeadroomBytes) + g.addedBytes
	return min(int(headroomBytes/percentBytes)/gcPercentStep*gcPercentStep, maxPercent)
}

// measureLiveHeap returns the bytes that the latest collection found reachable.
func measureLiveHeap() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
