package node

import (
	"runtime/debug"

	"github.com/corvane-pay/cairn/internal/node/host"
	"github.com/corvane-pay/cairn/internal/replica"
)

// A restore loads the whole live heap within seconds, and on virtual machines the first touch of memory costs more than the
// collections that avoid it. So the headroom is bounded then, and reaches GCPercent slowly once the node votes.
// A restart is not bounded: it reuses the memory of the previous process, and the collections made it slower.
const (
	// The headroom is the larger of these two during a rejoin.
	rejoinGCPercent     = 30
	rejoinHeadroomBytes = 896 << 20
	// A collection costs time only for memory with pointers, which rows lack. So the headroom is also at most
	// this multiple of that memory, but at least gcPercentStep and minRejoinHeadroomBytes.
	rejoinScanFactor       = 16
	minRejoinHeadroomBytes = 192 << 20
	// headroomStepBytes is added in each maintenanceInterval after that.
	headroomStepBytes = 8 << 20
	gcPercentStep     = 10
)

// heapGrowth chooses the collector's percentage. The zero value is that of a new process.
type heapGrowth struct {
	hasRestored bool
	addedBytes  uint64
	gcPercent   int
}

// updateGCPercent calls the runtime only for a new value, because that stops the world.
func (g *heapGrowth) updateGCPercent(replicas *host.Host, maxPercent int) {
	for _, hosted := range replicas.ListReplicas() {
		g.hasRestored = g.hasRestored || hosted.Status().Phase == replica.PhaseRestoring
	}
	if !g.hasRestored {
		return
	}
	sample := readGCSample()
	if percent := g.advanceGCPercent(sample.liveBytes, sample.scanBytes, replicas.IsRejoining(), maxPercent); percent != g.gcPercent {
		g.gcPercent = percent
		debug.SetGCPercent(percent)
	}
}

// advanceGCPercent returns the percentage for the next maintenanceInterval.
func (g *heapGrowth) advanceGCPercent(liveBytes, scanBytes uint64, isRejoining bool, maxPercent int) int {
	if !isRejoining {
		g.addedBytes += headroomStepBytes
	}
	percentBytes := max(liveBytes/100, 1)
	headroomBytes := max(rejoinGCPercent*percentBytes, rejoinHeadroomBytes)
	headroomBytes = min(headroomBytes, max(rejoinScanFactor*scanBytes, minRejoinHeadroomBytes)) + g.addedBytes
	return min(max(int(headroomBytes/percentBytes)/gcPercentStep, 1)*gcPercentStep, maxPercent)
}
