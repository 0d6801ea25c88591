package node

import (
	"runtime/metrics"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

const (
	// gcTriggerFraction is the part of the heap's growth after which the runtime starts to mark, with a margin.
	gcTriggerFraction = 0.9
	// imminentGCDelay covers one maintenance interval and the two batches of a handover.
	imminentGCDelay = maintenanceInterval + 100*time.Millisecond
	// A collection that is cheaper than minAvoidedGCCost, or more frequent than
	// minAvoidedGCPeriod, delays payments less than the leader changes that would avoid it.
	minAvoidedGCCost   = 100 * time.Millisecond
	minAvoidedGCPeriod = 2 * time.Second
)

// gcSample holds the runtime's counters at one time.
type gcSample struct {
	time                 time.Time
	cycleCount           uint64
	allocatedBytes       uint64
	liveBytes, goalBytes uint64
	// scanBytes is the part of the heap that can have pointers.
	scanBytes uint64
	// releasedBytes is the free part of the heap that the runtime has returned to the kernel.
	releasedBytes uint64
	cpuTime       time.Duration
}

func readGCSample() gcSample {
	values := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/scan/heap:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(values)
	return gcSample{
		time: time.Now(), cycleCount: values[0].Value.Uint64(), allocatedBytes: values[1].Value.Uint64(), liveBytes: values[2].Value.Uint64(),
		goalBytes: values[3].Value.Uint64(), cpuTime: time.Duration(values[4].Value.Float64() * float64(time.Second)),
		scanBytes: values[5].Value.Uint64(), releasedBytes: values[6].Value.Uint64(),
	}
}

// gcForecaster predicts the next garbage collection, so that the node does not lead
// during it. See docs/internals/consensus.md#whom-a-leader-chooses.
type gcForecaster struct {
	previous gcSample
	// cycleEndBytes estimates allocatedBytes at the end of the latest collection, and cycleCost is its CPU time.
	cycleEndBytes uint64
	cycleCost     time.Duration
	// bytesPerSecond is a moving average of the allocation rate.
	bytesPerSecond float64
}

func (f *gcForecaster) recordSample(sample gcSample) {
	previous := f.previous
	f.previous = sample
	if previous.time.IsZero() {
		return
	}
	allocatedBytes := sample.allocatedBytes - previous.allocatedBytes
	f.bytesPerSecond += cpuSampleWeight * (float64(allocatedBytes)/sample.time.Sub(previous.time).Seconds() - f.bytesPerSecond)
	if cycleCount := sample.cycleCount - previous.cycleCount; cycleCount > 0 {
		f.cycleEndBytes = previous.allocatedBytes + allocatedBytes/2
		f.cycleCost = (sample.cpuTime - previous.cpuTime) / time.Duration(cycleCount)
	}
}

func (f *gcForecaster) getForecast() consensus.GCForecast {
	if f.cycleCost < minAvoidedGCCost || f.bytesPerSecond == 0 {
		return consensus.GCDistant
	}
	latest := &f.previous
	periodSeconds := gcTriggerFraction * (float64(latest.goalBytes) - float64(latest.liveBytes)) / f.bytesPerSecond
	remainingSeconds := periodSeconds - float64(latest.allocatedBytes-f.cycleEndBytes)/f.bytesPerSecond
	switch {
	case periodSeconds < minAvoidedGCPeriod.Seconds():
	case remainingSeconds < imminentGCDelay.Seconds():
		return consensus.GCImminent
	case remainingSeconds < min(periodSeconds/2, protocol.DefaultLeaderTerm.Seconds()):
		return consensus.GCSoon
	}
	return consensus.GCDistant
}
